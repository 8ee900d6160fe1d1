#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <utility>

#include "base/mapped_memory.h"
#include "base/status_macros.h"
#include "gateway/admin_routes.h"
#include "gateway/cors_policy.h"
#include "gateway/dashboard/dashboard.h"
#include "gateway/http_responses.h"
#include "gateway/model_routes.h"
#include "gateway/quota_responses.h"
#include "gateway/record_routes.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

constexpr Duration kGaugeUpdateInterval = std::chrono::milliseconds(500);
constexpr Duration kReadinessPollInterval = std::chrono::milliseconds(20);
// After this, an unhealthy gateway opens the shared port too, so that clients
// get an explicit error and /admin/status during an outage.
constexpr Duration kReadinessTimeout = std::chrono::seconds(5);
// Leaving the shared port delays some connections by 1 s, which a shorter
// starvation does not repay.
constexpr Duration kSheddingDelay = std::chrono::seconds(2);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(20);
// The OpenAI SDKs reuse a connection that has been idle for up to 5 s.
constexpr Duration kDrainIdleTimeout = std::chrono::seconds(6);
// For the settlements of the streams that a drain interrupts.
constexpr Duration kDrainSettlementTimeout = std::chrono::seconds(6);
// Their clients wait less, so that they get the error before the process exits.
constexpr Duration kDrainResponseTimeout = std::chrono::seconds(4);
// One in this many connections is kept for /health and the other short calls.
constexpr size_t kConnectionsPerReservedConnection = 32;

ApiError MakeDrainError() {
  return MakeUnavailableError("gateway_draining",
                              "the gateway is shutting down");
}

// A request's creation time selects its billing period and its retention.
std::optional<ApiError> CheckClockSkew(const Ledger& ledger) {
  constexpr int64_t kMaxSkewSeconds = 3600;
  const int64_t skew_seconds = ledger.GetClockSkewSeconds();
  if (std::abs(skew_seconds) <= kMaxSkewSeconds) return std::nullopt;
  return MakeUnavailableError(
      "unavailable",
      fmt::format(
          "the gateway's clock must be within {} s of the ledger's; it is {}",
          kMaxSkewSeconds, skew_seconds > 0 ? "ahead" : "behind"));
}

ApiError MakeProtocolError(int status, const std::string& message) {
  if (status == 503) return MakeUnavailableError("overloaded", message);
  return {
      .http_status = status, .message = message, .retryable = status == 408};
}

}  // namespace

absl::StatusOr<std::unique_ptr<Gateway>> Gateway::Create(
    NodeRuntime& runtime, const ModelConfig& config, const Tokenizer& tokenizer,
    GatewayOptions options) {
  options.generation.vocabulary_size = config.vocabulary_size;
  if (options.peer_listen.host.empty()) {
    options.peer_listen.host = runtime.options().listen.host;
  }
  std::unique_ptr<Gateway> gateway(new Gateway(runtime, std::move(options)));
  RETURN_IF_ERROR(gateway->CreateRequestServices(config, tokenizer));
  RETURN_IF_ERROR(gateway->StartListening());
  return gateway;
}

Gateway::Gateway(NodeRuntime& runtime, GatewayOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      metrics_(runtime.metrics()),
      orchestrators_(runtime.event_loop(), runtime.connection_options(),
                     std::bind_front(&Gateway::HandleOrchestratorFrame, this)),
      reload_signals_(runtime.event_loop()),
      quotas_(options_.quota_burst),
      worker_(runtime.event_loop()),
      gauge_timer_(
          runtime.event_loop(), kGaugeUpdateInterval,
          [this] {
            UpdateLagTimer();
            UpdateShedding();
            UpdateGauges();
          },
          PeriodicTimer::Phase::kAligned) {}

absl::Status Gateway::CreateRequestServices(const ModelConfig& config,
                                            const Tokenizer& tokenizer) {
  Ledger::Listener listener{
      .on_owner_notice =
          [this](const Ownership& ownership, OwnerNotice notice) {
            DeliverOwnerNotice(*context_, ownership, notice);
          },
      .on_tenants_changed =
          [this] {
            UpdateQuotaLimits();
            responders_->InterruptUnauthorized();
          },
      .relay =
          [this](const wire::OwnerCall& call, LedgerRelay::Callback callback) {
            ledger_relay_->Send(call, std::move(callback));
          }};
  ASSIGN_OR_RETURN(ledger_,
                   Ledger::Create(runtime_.event_loop(), options_.ledger,
                                  runtime_.metrics(), std::move(listener)));
  spool_replicator_.emplace(
      runtime_.event_loop(),
      SpoolReplicator::Dependencies{
          .change_log = ledger_->spool_change_log(),
          .is_commit_stalled = [this] { return ledger_->IsCommitStalled(); },
          .adopt_records =
              std::bind_front(&Ledger::AdoptSpoolRecords, ledger_.get()),
          .list_orchestrators =
              [this] { return orchestrators_.ListGroupConnections(); }});
  UpdateQuotaLimits();
  context_.emplace(RequestContext{runtime_.event_loop(), config, tokenizer,
                                  *ledger_, orchestrators_, quotas_, metrics_,
                                  options_.generation});
  context_->generation_options.events = &metrics_.stream_events;
  responders_.emplace(*context_);
  generation_endpoints_.emplace(
      *context_, worker_, *responders_,
      std::bind_front(&Gateway::CheckAvailability, this));
  router_.emplace(*ledger_, options_.admin_key);
  generation_endpoints_->AddRoutes(*router_);
  AddRecordRoutes(*router_, *ledger_, worker_);
  AddModelRoutes(*router_, config, tokenizer, worker_);
  AddTenantAdminRoutes(*router_, *ledger_, worker_);
  AddNodeRoutes();
  return absl::OkStatus();
}

void Gateway::AddNodeRoutes() {
  // The dashboard's files hold no data; its script asks for the admin key.
  for (const auto& file : MakeDashboardResponses()) {
    router_->AddRoute("GET", file.first, Router::Access::kPublic,
                      [response = file.second](HttpCall& call) {
                        call.exchange->SendResponse(response);
                        return absl::OkStatus();
                      });
  }
  for (const char* method : {"GET", "HEAD"}) {
    router_->AddRoute(method, "/health", Router::Access::kPublic,
                      [this](HttpCall& call) {
                        const std::optional<ApiError> error = CheckHealth();
                        call.exchange->SendResponse(
                            error ? MakeErrorResponse(*error)
                                  : HttpResponse{.content_type = "text/plain"});
                        return absl::OkStatus();
                      });
  }
  const auto send_status = [this](wire::StatusView view,
                                  HttpCall& call) -> absl::Status {
    RETURN_IF_ERROR(call.RejectOtherParameters({}));
    agent_->FetchStatus(
        view, [exchange = call.exchange](absl::StatusOr<std::string> json) {
          exchange->SendResponse(MakeJsonResponse(std::move(json)));
        });
    return absl::OkStatus();
  };
  router_->AddRoute("GET", "/admin/status", Router::Access::kAdmin,
                    std::bind_front(send_status, wire::STATUS_VIEW_FULL));
  router_->AddRoute("GET", "/admin/summary", Router::Access::kAdmin,
                    std::bind_front(send_status, wire::STATUS_VIEW_SUMMARY));
}

void Gateway::FillHealthReport(wire::GatewayReport& report) const {
  report.set_is_ledger_available(ledger_->IsHealthy());
  if (const std::optional<ApiError> error = CheckDependencies()) {
    report.set_dependency_error(error->message);
  }
}

absl::Status Gateway::StartListening() {
  TlsContext tls_context;
  if (!options_.tls_certificate_path.empty()) {
    ASSIGN_OR_RETURN(tls_context, LoadTlsContext(options_.tls_certificate_path,
                                                 options_.tls_key_path));
    metrics_.certificate_expiry_time.Set(GetCertificateExpiryTime(tls_context));
    reload_signals_.add(SIGHUP);
    ReloadCertificateOnSignal();
  }
  const CorsPolicy cors(options_.cors_origins);
  HttpHandlers handlers{
      .on_request =
          [this, cors](HttpRequest request,
                       std::shared_ptr<HttpExchange> exchange) {
            if (const auto response = cors.AnswerPreflight(request)) {
              exchange->SendResponse(*response);
            } else {
              router_->Dispatch(std::move(request), std::move(exchange));
            }
          },
      .make_error_response =
          [](int status, const std::string& message) {
            return MakeErrorResponse(MakeProtocolError(status, message));
          },
      .make_common_headers = std::bind_front(&CorsPolicy::MakeHeaders, cors)};
  ASSIGN_OR_RETURN(
      server_,
      HttpServer::Listen(runtime_.event_loop(), runtime_.options().listen,
                         options_.http, tls_context, std::move(handlers)));
  if (!options_.shared_listen.host.empty()) RETURN_IF_ERROR(BindSharedPort());
  ASSIGN_OR_RETURN(peers_,
                   PeerMesh::Listen(runtime_.event_loop(), options_.peer_listen,
                                    runtime_.connection_options()));
  ledger_relay_.emplace(
      *peers_, [this] { return orchestrators_.ListConnections(); },
      std::bind_front(&Ledger::ServeRelayedCall, ledger_.get()));
  peer_address_ = runtime_.GetAdvertisedAddress(peers_->GetPort());
  ledger_->SetPeerAddress(peer_address_);
  gossip_.emplace(*peers_, quotas_, peer_address_, kQuotaSyncTimeout,
                  std::bind_front(&Ledger::ListPeerLeases, ledger_.get()));
  capacity_gossip_.emplace(*peers_, peer_address_);
  address_ = runtime_.GetAdvertisedAddress(GetPort());
  agent_.emplace(
      runtime_,
      ClusterAgent::Identity{.role = wire::ROLE_GATEWAY,
                             .address = address_,
                             .peer_address = peer_address_},
      ClusterAgent::Handlers{
          .fill_heartbeat =
              [this](wire::Heartbeat& heartbeat) {
                FillHealthReport(*heartbeat.mutable_gateway());
                metrics_.FillReport(*heartbeat.mutable_gateway());
                orchestrators_.FillReport(*heartbeat.mutable_gateway());
              },
          .add_changes =
              [this](uint64_t version, wire::Heartbeat& heartbeat) {
                return metrics_.tenants().AddChanges(
                    version, *heartbeat.mutable_gateway());
              },
          .on_table = [this](const auto& table) { HandleTable(*table); }});
  spdlog::info("listening on {}://{}", tls_context ? "https" : "http",
               address_);
  return absl::OkStatus();
}

absl::Status Gateway::BindSharedPort() {
  ASSIGN_OR_RETURN(
      shared_listener_,
      server_->BindSharedPort(runtime_.event_loop(), options_.shared_listen));
  readiness_timer_.emplace(runtime_.event_loop(), kReadinessPollInterval,
                           [this, deadline = Clock::now() + kReadinessTimeout] {
                             if (CheckDependencies() && Clock::now() < deadline)
                               return;
                             exit_status_ = shared_listener_->Start();
                             if (!exit_status_.ok()) return runtime_.Stop();
                             spdlog::info("sharing {}",
                                          options_.shared_listen.ToString());
                             readiness_timer_.reset();
                           });
  return absl::OkStatus();
}

void Gateway::ReloadCertificateOnSignal() {
  reload_signals_.async_wait([this](boost::system::error_code error,
                                    int /*signal*/) {
    if (error) return;
    ReloadCertificateOnSignal();
    absl::StatusOr<TlsContext> context =
        LoadTlsContext(options_.tls_certificate_path, options_.tls_key_path);
    if (!context.ok()) {
      return spdlog::error("{}; keeping the previous certificate",
                           std::string(context.status().message()));
    }
    metrics_.certificate_expiry_time.Set(GetCertificateExpiryTime(*context));
    server_->SetTlsContext(*std::move(context));
    spdlog::info("reloaded {}", options_.tls_certificate_path.string());
  });
}

absl::Status Gateway::HandleOrchestratorFrame(Connection& connection,
                                              const Frame& frame) {
  RETURN_IF_ERROR(
      spool_replicator_->HandleOrchestratorFrame(connection, frame));
  return ledger_relay_->HandleOrchestratorFrame(connection, frame);
}

void Gateway::HandleTable(const wire::ClusterTable& table) {
  orchestrators_.SetMembers(table, address_);
  peers_->SetMembers(table, peer_address_);
  has_expert_host_ = std::ranges::count(table.members(), wire::ROLE_EXPERT_HOST,
                                        &wire::Member::role) > 0;
}

void Gateway::UpdateQuotaLimits() {
  const std::shared_ptr<const TenantDirectory> directory = ledger_->tenants();
  if (!directory) return;
  const TimePoint now = Clock::now();
  for (const Tenant& tenant : directory->tenants()) {
    quotas_.SetLimits(tenant.id, GetQuotaLimits(tenant), now);
  }
}

void Gateway::UpdateGauges() {
  metrics_.connections.Set(server_->connection_count());
  metrics_.buffered_bytes.Set(server_->buffered_byte_count());
  metrics_.health.Set(CheckHealth() ? 0 : 1);
  metrics_.starvation.Set(context_->is_starved ? 1 : 0);
}

void Gateway::UpdateLagTimer() {
  if (!context_->is_starved &&
      responders_->size() < StarvationDetector::kMinStreamCount) {
    return lag_timer_.reset();
  }
  if (lag_timer_) return;
  lag_timer_.emplace(
      runtime_.event_loop(), StarvationDetector::kProbeInterval,
      [this, detector = StarvationDetector(), time = Clock::now()]() mutable {
        const TimePoint now = Clock::now();
        detector.RecordLag(
            now - std::exchange(time, now) - StarvationDetector::kProbeInterval,
            now);
        // A draining peer leaves the shared port within one gauge interval.
        if (shedding_start_time_) UpdateShedding();
        if (detector.is_starved() == context_->is_starved) return;
        context_->is_starved = detector.is_starved();
        spdlog::info(
            "{} with {} streams",
            context_->is_starved ? "starved of CPU time" : "no longer starved",
            responders_->size());
        starvation_start_time_ = now;
        capacity_gossip_->SetState(!CheckHealth(), context_->is_starved);
      });
}

void Gateway::UpdateShedding() {
  capacity_gossip_->SetState(!CheckHealth(), context_->is_starved);
  if (drain_timer_ || readiness_timer_) return;
  const TimePoint now = Clock::now();
  const bool should_shed = now >= starvation_start_time_ + kSheddingDelay &&
                           capacity_gossip_->CanShedLoad();
  if (should_shed != shedding_start_time_.has_value()) {
    spdlog::info(should_shed ? "leaving new connections to other gateways"
                             : "taking new connections again");
    shedding_start_time_ = should_shed ? std::optional(now) : std::nullopt;
    server_->SetKeepAliveAllowed(!should_shed);
  }
  if (!shared_listener_) return;
  if (!should_shed) {
    if (!shared_listener_->is_open()) RejoinSharedPort();
  } else if (now >= *shedding_start_time_ + options_.min_drain_time) {
    shared_listener_->StartClose();
  }
}

void Gateway::RejoinSharedPort() {
  const absl::StatusOr<std::shared_ptr<Listener>> listener =
      server_->BindSharedPort(runtime_.event_loop(), options_.shared_listen);
  const absl::Status status =
      listener.ok() ? (*listener)->Start() : listener.status();
  if (!status.ok()) return spdlog::error("{}", std::string(status.message()));
  shared_listener_ = *listener;
}

std::optional<ApiError> Gateway::CheckAvailability(TenantId tenant_id) const {
  if (drain_timer_ && (!shared_listener_ || Clock::now() >= drain_deadline_))
    return MakeDrainError();
  if (!ledger_->IsAvailable()) return MakeLedgerUnavailableError();
  if (auto error = CheckClockSkew(*ledger_)) return error;
  const size_t connection_limit = server_->connection_limit();
  // The rest of the spool is for settlements that outlast their responses.
  const size_t stream_limit = std::min<size_t>(
      connection_limit -
          DivideRoundingUp(connection_limit, kConnectionsPerReservedConnection),
      options_.ledger.spool_slot_count / 2);
  if (!responders_->HasCapacity(tenant_id, stream_limit)) {
    return MakeUnavailableError(
        "overloaded",
        fmt::format(
            "the tenant has its share of the gateway's limit of {} streams",
            stream_limit));
  }
  return std::nullopt;
}

std::optional<ApiError> Gateway::CheckDependencies() const {
  if (!ledger_->IsHealthy() || !ledger_->tenants()) {
    return MakeLedgerUnavailableError();
  }
  if (auto error = CheckClockSkew(*ledger_)) return error;
  if (has_expert_host_ && orchestrators_.HasAvailableLink())
    return std::nullopt;
  return MakeUnavailableError("unavailable",
                              has_expert_host_ ? orchestrators_.DescribeOutage()
                                               : kNoExpertHostMessage);
}

std::optional<ApiError> Gateway::CheckHealth() const {
  if (drain_timer_) return MakeDrainError();
  if (auto error = CheckDependencies()) return error;
  if (shedding_start_time_) {
    return MakeUnavailableError(
        "overloaded", "the gateway lacks CPU time, and others have capacity");
  }
  if (!readiness_timer_ &&
      !(shared_listener_ && shared_listener_->is_closing()))
    return std::nullopt;
  return MakeUnavailableError("unavailable", "the shared port is not open yet");
}

void Gateway::StartDrain() {
  spdlog::info("draining {} streams", responders_->size());
  const TimePoint now = Clock::now();
  drain_deadline_ = now + options_.drain_timeout;
  readiness_timer_.reset();
  server_->SetKeepAliveAllowed(false);
  agent_->StartDrain(options_.drain_timeout, [] {});
  drain_timer_.emplace(runtime_.event_loop(), kDrainPollInterval,
                       [this, now] { ContinueDrain(now); });
  UpdateShedding();
}

void Gateway::ExpireDrainTimeout() {
  drain_deadline_ = std::min(drain_deadline_, Clock::now());
}

void Gateway::ContinueDrain(TimePoint start_time) {
  const TimePoint now = Clock::now();
  if (now >= drain_deadline_) {
    if (!interruption_time_) interruption_time_ = now;
    responders_->InterruptAll(
        MakeDrainError(),
        /*should_wait_for_ledger=*/ledger_->IsAvailable() &&
            now < *interruption_time_ + kDrainResponseTimeout);
  }
  if (now < start_time + options_.min_drain_time) return;
  if (shared_listener_) shared_listener_->StartClose();
  const bool is_busy = responders_->size() > 0 ||
                       server_->HasRequestInProgress() ||
                       (shared_listener_ && shared_listener_->is_open());
  if (is_busy) last_busy_time_ = now;
  // Closing an idle connection would fail a request that is on its way.
  const bool is_request_expected =
      shared_listener_ && server_->connection_count() > 0 &&
      now < std::min(drain_deadline_, last_busy_time_ + kDrainIdleTimeout);
  if ((!is_busy && !is_request_expected && !ledger_->HasPendingWrites()) ||
      (interruption_time_ &&
       now >= *interruption_time_ + kDrainSettlementTimeout)) {
    runtime_.Stop();
  }
}

}  // namespace moeserve
