#include "bench/request_simulation/scenario.h"

#include <algorithm>

namespace moeserve::request_simulation {
namespace {

constexpr int kMaxCap = 25000;  // About the calls of a scenario.

// Returns 0 or `probability`, for a whole seed.
double DrawProbability(Environment& environment, double probability) {
  return environment.DrawBool(0.6) ? probability : 0;
}

int64_t DrawLimit(Environment& environment, double probability, int minimum,
                  int maximum) {
  return environment.DrawBool(probability)
             ? environment.DrawInteger(minimum, maximum)
             : kUnlimited;
}

TenantUpdate DrawTenant(Environment& environment, int index) {
  return {.name = fmt::format("tenant-{}", index + 1),
          .max_streams = DrawLimit(environment, 0.4, 1, 4),
          .expert_calls_per_second = DrawLimit(environment, 0.15, 4000, 20000),
          .monthly_expert_calls = DrawLimit(environment, 0.4, 500, kMaxCap)};
}

RequestPlan DrawRequest(Environment& environment, const Scenario& scenario) {
  RequestPlan plan{
      .start_time = environment.DrawDuration(0s, kActiveDuration),
      .tenant_id = environment.DrawInteger(1, scenario.tenants.size()),
      .is_stream = environment.DrawBool(0.6),
      .has_idempotency_key = environment.DrawBool(0.5),
      .has_logprobs = environment.DrawBool(0.15),
      .first_prompt_token_count = environment.DrawInteger(1, 20),
      .max_tokens =
          environment.DrawInteger(1, environment.DrawBool(0.3) ? 4 : 40)};
  if (!scenario.requests.empty() && environment.DrawBool(0.4))  // A burst.
    plan.start_time = scenario.requests.back().start_time;
  if (!plan.is_stream && environment.DrawBool(0.5)) {
    const int64_t limit = *scenario.tenants[plan.tenant_id - 1].max_streams;
    plan.prompt_count = environment.DrawInteger(2, 3);
    if (limit != kUnlimited)
      plan.prompt_count = std::min<int>(plan.prompt_count, limit);
  }
  return plan;
}

}  // namespace

Scenario DrawScenario(Environment& environment) {
  Scenario scenario{
      .has_month_end = environment.DrawBool(0.3),
      .gateway_count = environment.DrawInteger(1, 3),
      .token_interval = environment.DrawDuration(20ms, 100ms),
      .ledger_latency = environment.DrawDuration(1ms, 20ms),
      .session_fault_probability = DrawProbability(environment, 0.01),
      .connection_fault_probability = DrawProbability(environment, 0.4),
      .concurrency_probability = DrawProbability(environment, 0.5),
      .cancel_probability = DrawProbability(environment, 0.25)};
  scenario.start_time =
      kMonthStartTime + (scenario.has_month_end
                             ? -environment.DrawDuration(1s, kActiveDuration)
                             : std::chrono::days(10));
  for (int count = environment.DrawInteger(1, 2); count > 0; --count) {
    scenario.tenants.push_back(
        DrawTenant(environment, scenario.tenants.size()));
  }
  for (int count = environment.DrawInteger(2, 10); count > 0; --count)
    scenario.requests.push_back(DrawRequest(environment, scenario));
  if (environment.DrawBool(0.7)) {
    if (environment.DrawBool(0.4)) scenario.slow_transaction_probability = 0.1;
    for (int count = environment.DrawInteger(1, 4); count > 0; --count) {
      // Half of the faults meet a claim in progress.
      const Duration start_time =
          environment.DrawBool(0.5)
              ? environment.DrawDuration(0s, kActiveDuration)
              : environment.DrawElement(scenario.requests).start_time +
                    environment.DrawDuration(0ms, 150ms);
      scenario.faults.push_back(
          {static_cast<FaultKind>(environment.DrawInteger(
               0, static_cast<int>(FaultKind::kOrchestratorRestart))),
           start_time,
           environment.DrawDuration(500ms,
                                    environment.DrawBool(0.3) ? 9s : 3s)});
    }
  }
  while (environment.DrawBool(0.25)) {
    scenario.tenant_changes.push_back(
        {environment.DrawBool(0.6) ? TenantChangeKind::kKeyRotation
                                   : TenantChangeKind::kSuspension,
         environment.DrawInteger(1, scenario.tenants.size()),
         environment.DrawDuration(0s, kActiveDuration),
         environment.DrawDuration(100ms, 3s)});
  }
  if (environment.DrawBool(0.2)) {
    scenario.tenant_changes.push_back(
        {.kind = TenantChangeKind::kCapChange,
         .tenant_id = 1,
         .start_time = environment.DrawDuration(0s, kActiveDuration),
         .monthly_expert_calls = DrawLimit(environment, 0.8, 0, kMaxCap)});
  }
  return scenario;
}

}  // namespace moeserve::request_simulation
