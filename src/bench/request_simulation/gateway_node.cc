#include "bench/request_simulation/gateway_node.h"

#include <algorithm>
#include <utility>

#include "bench/request_simulation/reference_model.h"
#include "gateway/generation_endpoints.h"
#include "gateway/quota/quota_gossip.h"
#include "gateway/quota_responses.h"
#include "gateway/record_routes.h"
#include "gateway/request_errors.h"

namespace moeserve::request_simulation {
namespace {

// A gateway's knowledge of acknowledgements is at most this old.
constexpr Duration kMaxEvidenceAge = 1s;

ApiError MakeShutdownError() {
  return MakeUnavailableError("gateway_draining",
                              "the gateway is shutting down");
}

}  // namespace

Host::Host(Environment& environment, Network& network, const std::string& name)
    : machine(environment.events(), name, /*core_count=*/1, /*speed=*/1),
      process(environment.events(), machine, {},
              {.listen = {name, 1}, .machine = name, .network = &network}) {}

// Connects the classes as Gateway does.
struct GatewayNode::Services {
  Services(GatewayDependencies& dependencies, NodeRuntime& runtime,
           in_memory::SpoolDirectory& spool, in_memory::Transport transport)
      : metrics(registry),
        orchestrators(runtime.event_loop(), runtime.connection_options()),
        ledger(runtime.event_loop(), dependencies.store, spool,
               {.timeout = kLedgerTimeout,
                .settlement_timeout = 6s,
                .lease_duration = 5s},
               std::move(transport),
               {.on_owner_notice =
                    [this](const Ownership& ownership, OwnerNotice notice) {
                      DeliverOwnerNotice(context, ownership, notice);
                    },
                .on_tenants_changed = [this] { HandleTenants(); }}),
        context{runtime.event_loop(),
                GetModelConfig(),
                GetTokenizer(),
                ledger,
                orchestrators,
                quotas,
                metrics,
                {.vocabulary_size = GetModelConfig().vocabulary_size,
                 .recovery_timeout = 4s}},
        worker(runtime.event_loop()),
        peers(PeerMesh::Listen(runtime.event_loop(), runtime.options().listen,
                               runtime.connection_options())
                  .value()),
        gossip(*peers, quotas, runtime.options().listen.ToString()) {
    context.draw_seed = [&environment = dependencies.environment] {
      return uint64_t{1} * environment.DrawInteger(1, 1 << 30) << 32;
    };
    endpoints.AddRoutes(router);
    AddRecordRoutes(router, ledger, worker);
    // A compilation would run on another thread, outside simulated time.
    for (TenantId tenant_id = 1; tenant_id <= kMaxTenantCount; ++tenant_id) {
      GrammarLookup lookup{.tenant_id = tenant_id, .may_compile = true};
      CompileSchema(std::bind_front(&GrammarCache::GetGrammar,
                                    &endpoints.grammar_cache(),
                                    std::ref(lookup)));
    }
    HandleTenants();
    const std::string address = runtime.options().listen.ToString();
    orchestrators.SetMembers(dependencies.table, address);
    peers->SetMembers(dependencies.table, address);
  }

  void HandleTenants() {
    for (const Tenant& tenant : ledger.tenants()->tenants())
      quotas.SetLimits(tenant.id, GetQuotaLimits(tenant), Clock::now());
    responders.InterruptUnauthorized();
  }

  std::optional<ApiError> CheckAvailability() const {
    if (is_draining) return MakeShutdownError();
    if (!ledger.IsAvailable()) return MakeLedgerUnavailableError();
    return std::nullopt;
  }

  prometheus::Registry registry;
  GatewayMetrics metrics;
  OrchestratorPool orchestrators;
  QuotaTracker quotas{2s};
  in_memory::InMemoryRequestLog ledger;
  RequestContext context;
  ResponderSet responders{context};
  BodyWorker worker;
  GenerationEndpoints endpoints{context, worker, responders, [this](TenantId) {
                                  return CheckAvailability();
                                }};
  Router router{ledger, "admin-key"};
  std::unique_ptr<PeerMesh> peers;
  QuotaGossip gossip;
  bool is_draining = false;
};

GatewayNode::GatewayNode(GatewayDependencies& dependencies, int index)
    : dependencies_(dependencies),
      environment_(dependencies.environment),
      index_(index),
      name_(GetName(index)) {
  Start();
}

GatewayNode::~GatewayNode() = default;

void GatewayNode::Start() {
  host_ = &dependencies_.hosts.emplace_back(environment_, dependencies_.network,
                                            name_);
  simulation::Process& process = host_->process;
  lifetime_ = std::make_shared<bool>();
  services_ = std::make_unique<Services>(
      dependencies_, process.runtime(), spool_,
      dependencies_.ledger_network.MakeTransport(index_, process, lifetime_));
}

void GatewayNode::SendRequest(HttpRequest request,
                              ClientConnection& connection) {
  environment_.Schedule(
      connection.one_way_delay(),
      [this, request = std::move(request), &connection]() mutable {
        if (!services_) return connection.Reset();
        connections_.push_back(&connection);
        simulation::Process& process = host_->process;
        process.Post([this, request = std::move(request), &connection,
                      &process]() mutable {
          services_->router.Dispatch(std::move(request),
                                     connection.Accept(process));
        });
      });
}

void GatewayNode::Kill(Duration duration, bool loses_disk) {
  if (!services_) return;
  const TimePoint now = Clock::now();
  host_->process.Pause();
  if (loses_disk) host_->machine.condition().partition_end_time = now + 1000s;
  exits_.push_back(
      {now, now < freeze_end_time_ + kMaxEvidenceAge ? freeze_start_time_ : now,
       services_->ledger.lease_id(), services_->ledger.HasOpenClaims()});
  lifetime_.reset();
  services_.reset();
  for (ClientConnection* connection : std::exchange(connections_, {}))
    connection->Reset();
  if (loses_disk) {
    spool_ = {};
    disk_loss_time_ = now;
  }
  environment_.Schedule(duration, [this] {
    environment_.Trace("{} starts", name_);
    Start();
  });
}

void GatewayNode::Drain(Duration duration) {
  if (!services_) return;
  host_->process.Post([this, duration] {
    services_->is_draining = true;
    services_->responders.InterruptAll(MakeShutdownError(),
                                       services_->ledger.IsAvailable());
    environment_.Schedule(environment_.DrawDuration(0s, 1s), [this, duration] {
      environment_.Trace("{} exits", name_);
      Kill(duration, /*loses_disk=*/false);
    });
  });
}

void GatewayNode::Freeze(Duration duration) {
  if (!services_) return;
  if (Clock::now() >= freeze_end_time_ + kMaxEvidenceAge)
    freeze_start_time_ = Clock::now();
  freeze_end_time_ = std::max(freeze_end_time_, Clock::now() + duration);
  simulation::Process& process = host_->process;
  process.Pause();
  environment_.Schedule(duration, [&process] { process.Resume(); });
}

void GatewayNode::Partition(Duration duration) {
  if (!services_) return;
  TimePoint& end_time = host_->machine.condition().partition_end_time;
  end_time = std::max(end_time, Clock::now() + duration);
  dependencies_.ledger_network.StartOutage(
      {.end_time = end_time, .gateway_index = index_});
}

bool GatewayNode::HasExitedAt(TimePoint time) const {
  return std::ranges::count(exits_, time, &Exit::time) > 0;
}

bool GatewayNode::MayHaveLostGrant(in_memory::LeaseId lease_id) const {
  const auto exit = std::ranges::find(exits_, lease_id, &Exit::lease_id);
  return exit != exits_.end() &&
         (exit->had_open_claims || disk_loss_time_ >= exit->time);
}

std::optional<TimePoint> GatewayNode::GetEvidenceTime(
    const ClientConnection& connection, TimePoint send_time) const {
  if (disk_loss_time_ >= send_time) return std::nullopt;
  const auto exit =
      std::ranges::find(exits_, connection.release_time(), &Exit::time);
  if (exit == exits_.end()) return connection.release_time();
  return exit->last_running_time - kMaxEvidenceAge;
}

std::optional<std::string> GatewayNode::FindBusyResource() {
  if (!services_ || services_->is_draining) return "its process, which is down";
  if (services_->responders.size() > 0) return "a responder";
  if (services_->ledger.HasOwnerships()) return "an ownership";
  if (services_->ledger.HasPendingWrites()) return "a write to the ledger";
  if (!spool_.empty()) return "a spool record";
  if (services_->metrics.streams.Value() != 0) return "a runner";
  for (const Tenant& tenant : services_->ledger.tenants()->tenants()) {
    const QuotaState state =
        services_->quotas.GetState(tenant.id, 0, Clock::now(), RequestHash());
    if (tenant.max_streams != kUnlimited &&
        state.remaining_streams != tenant.max_streams) {
      return "a stream slot of " + tenant.name;
    }
  }
  if (!services_->quotas.ListStreamCounts().empty()) return "a stream slot";
  return std::nullopt;
}

}  // namespace moeserve::request_simulation
