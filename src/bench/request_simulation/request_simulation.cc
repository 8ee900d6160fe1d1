#include "bench/request_simulation/request_simulation.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "bench/request_simulation/clients.h"
#include "bench/request_simulation/fault_injector.h"
#include "bench/request_simulation/ledger_checker.h"
#include "bench/simulation/cpu_time.h"
#include "bench/simulation/simulated_network.h"

namespace moeserve::request_simulation {
namespace {

constexpr Duration kConnectTime = 50ms;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kMaxPhaseDuration = 150s;
// A session can overlap its successor by the delay of a notice. With a full KV
// page, it then waits for its publication.
constexpr Duration kMaxNoticeDelay = 300ms;
constexpr Duration kMaxPublicationDelay = 600ms;
constexpr const char* kOrchestratorName = "orchestrator";

thread_local Environment* current_environment = nullptr;

class ViolationSink final
    : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (current_environment == nullptr) return;
    current_environment->Require(false, "logged_error", "{}", message.payload);
  }
  void flush_() override {}
};

void InstallViolationSink() {
  const auto logger = std::make_shared<spdlog::logger>(
      "simulation", std::make_shared<ViolationSink>());
  logger->set_level(spdlog::level::err);
  spdlog::set_default_logger(logger);
}

std::string FormatLimit(std::optional<int64_t> limit) {
  return limit == kUnlimited ? "none" : std::to_string(limit.value_or(0));
}

class RequestSimulation {
 public:
  RequestSimulation(Environment& environment, const Scenario& scenario)
      : environment_(environment),
        scenario_(scenario),
        network_(environment.events(), {}),
        ledger_network_(environment, scenario, [this] { HandleCommit(); }),
        orchestrator_host_(environment, network_, kOrchestratorName),
        orchestrator_(environment, scenario, orchestrator_host_.process,
                      std::bind_front(&LedgerChecker::CheckPublication,
                                      &ledger_checker_)) {}

  void Run() {
    CreateTenants();
    StartGateways();
    environment_.events().RunUntil(Clock::now() + kConnectTime);
    clients_.ScheduleRequests();
    TraceScenario();
    fault_injector_.ScheduleFaults();
    if (!RunUntilIdle()) return;
    CheckIdleState();
    environment_.Trace("the final resumes start");
    clients_.ResumeFailedRequests();
    if (RunUntilIdle()) CheckIdleState();
  }

 private:
  void HandleCommit() {
    ledger_checker_.CheckRows();
    store_.set_is_budget_locked(
        environment_.DrawBool(scenario_.budget_lock_probability));
  }

  void CreateTenants() {
    for (const TenantUpdate& update : scenario_.tenants) {
      const PutTenantResult created = store_.PutTenant(update);
      const int64_t cap =
          ConvertCapToBound(created.tenant.monthly_expert_calls);
      history_.tenants.push_back({.keys = {{created.api_key.value_or("")}},
                                  .min_cap = cap,
                                  .max_cap = cap});
    }
  }

  void StartGateways() {
    wire::Member& member = *dependencies_.table.add_members();
    member.set_role(wire::ROLE_ORCHESTRATOR);
    member.set_address(Host::GetAddress(kOrchestratorName));
    for (int index = 0; index < scenario_.gateway_count; ++index) {
      wire::Member& gateway = *dependencies_.table.add_members();
      gateway.set_role(wire::ROLE_GATEWAY);
      gateway.set_address(Host::GetAddress(GatewayNode::GetName(index)));
      gateway.set_peer_address(gateway.address());
    }
    for (int index = 0; index < scenario_.gateway_count; ++index)
      gateways_.emplace_back(dependencies_, index);
  }

  void TraceScenario() {
    environment_.Trace("gateway_count={}", scenario_.gateway_count);
    for (const TenantUpdate& tenant : scenario_.tenants) {
      environment_.Trace(
          "{} max_streams={} expert_calls_per_second={} "
          "monthly_expert_calls={}",
          tenant.name, FormatLimit(tenant.max_streams),
          FormatLimit(tenant.expert_calls_per_second),
          FormatLimit(tenant.monthly_expert_calls));
    }
    for (const RequestHistory& request : history_.requests) {
      const RequestPlan& plan = request.plan;
      for (const PromptHistory& prompt : request.prompts) {
        environment_.Trace("{} tenant-{} {}{}{} max_tokens={} output_tokens={}",
                           prompt.name, plan.tenant_id,
                           plan.is_stream ? "stream" : "body",
                           plan.has_idempotency_key ? " keyed" : "",
                           plan.has_logprobs ? " logprobs" : "",
                           plan.max_tokens, prompt.expected.tokens.size());
      }
    }
  }

  // Returns false after a violation.
  bool RunUntilIdle() {
    const TimePoint deadline = Clock::now() + kMaxPhaseDuration;
    while (!environment_.result().violation) {
      environment_.events().RunUntil(Clock::now() + kSampleInterval);
      CheckStreamLimits();
      const std::optional<Violation> activity = FindActivity();
      if (!activity) return true;
      environment_.Require(Clock::now() < deadline, activity->rule.c_str(),
                           "{}", activity->message);
    }
    return false;
  }

  // Returns what would be a violation if it never ended.
  std::optional<Violation> FindActivity() {
    if (!fault_injector_.IsIdle() || !clients_.IsIdle())
      return Violation{"no_outcome", "a client still waits or retries"};
    for (const Attempt& attempt : history_.attempts) {
      if (attempt.connection->has_exchange())
        return Violation{"leak", "a gateway still holds " + attempt.name};
    }
    if (!std::ranges::all_of(store_.requests(),
                             &in_memory::RequestRow::has_ended)) {
      return Violation{"no_outcome", "a request is still running"};
    }
    for (GatewayNode& gateway : gateways_) {
      if (const auto resource = gateway.FindBusyResource())
        return Violation{"leak", gateway.name() + " still holds " + *resource};
    }
    if (orchestrator_.HasSessions())
      return Violation{"leak", "the orchestrator still holds a session"};
    return std::nullopt;
  }

  void CheckIdleState() {
    ledger_checker_.CheckFinalBills();
    for (const in_memory::RequestRow& row : store_.requests()) {
      for (const auto& [epoch, grant] : row.grants) {
        if (grant.token_count == 0) continue;
        const auto may_have_lost =
            [lease_id = grant.claim_id.lease_id](const GatewayNode& gateway) {
              return gateway.MayHaveLostGrant(lease_id);
            };
        environment_.Count("ledger: grant of a lost owner");
        environment_.Require(std::ranges::any_of(gateways_, may_have_lost),
                             "leak", "epoch {} of r{} still has a grant", epoch,
                             row.request.seed);
        history_.tenants[row.request.tenant_id - 1].has_lost_grant = true;
      }
    }
  }

  // Each further gateway can admit one more request. Faults allow more.
  void CheckStreamLimits() {
    if (Clock::now() >= history_.first_fault_time) return;
    const Duration max_overlap =
        kMaxNoticeDelay +
        (scenario_.has_long_prompts ? kMaxPublicationDelay : 0s);
    for (const Tenant& tenant : store_.tenants().directory()->tenants()) {
      if (tenant.max_streams == kUnlimited) continue;
      int max_stream_count = 1;
      for (const RequestPlan& plan : scenario_.requests) {
        if (plan.tenant_id == tenant.id)
          max_stream_count =
              std::max(max_stream_count, plan.choice_count * plan.prompt_count);
      }
      const int session_count =
          orchestrator_.CountSessions(tenant.id, Clock::now() - max_overlap);
      environment_.Require(
          session_count <= tenant.max_streams +
                               (scenario_.gateway_count - 1) * max_stream_count,
          "max_streams",
          "{} has generated {} streams for {} s; max_streams is {}",
          tenant.name, session_count, ToSeconds(max_overlap),
          tenant.max_streams);
    }
  }

  Environment& environment_;
  const Scenario& scenario_;
  History history_;
  in_memory::Store store_;
  LedgerChecker ledger_checker_{environment_, history_, store_};
  simulation::SimulatedNetwork network_;
  LedgerNetwork ledger_network_;
  std::deque<Host> gateway_hosts_;
  Host orchestrator_host_;
  PacedOrchestrator orchestrator_;
  GatewayDependencies dependencies_{environment_, network_, ledger_network_,
                                    store_, gateway_hosts_};
  Clients clients_{environment_, scenario_, history_, store_, gateways_};
  std::deque<GatewayNode> gateways_;
  FaultInjector fault_injector_{environment_, scenario_,       history_,
                                store_,       ledger_network_, orchestrator_,
                                gateways_};
};

}  // namespace

SeedResult SimulateSeed(uint64_t seed) {
  static std::once_flag sink_flag;
  std::call_once(sink_flag, InstallViolationSink);
  simulation::TakeChargedCpuSeconds();  // Of the previous seed.
  Environment environment(seed);
  const Scenario scenario = seed < kFirstUndoSeed
                                ? DrawScenario(environment)
                                : DrawUndoScenario(environment);
  environment.Start(scenario.start_time);
  RequestSimulation simulation(environment, scenario);
  current_environment = &environment;
  try {
    simulation.Run();
  } catch (const std::exception& exception) {
    environment.Require(false, "exception", "{}", exception.what());
  }
  current_environment = nullptr;
  return environment.result();
}

}  // namespace moeserve::request_simulation
