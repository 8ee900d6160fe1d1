#include "bench/request_simulation/scenario.h"

#include <algorithm>

namespace moeserve::request_simulation {
namespace {

constexpr int kMaxCap = 25000;  // About the calls of a scenario.

// A promise whose edge cases a seed makes likely.
enum class Focus { kStreamLimit, kCap, kAccess, kNone };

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

TenantUpdate DrawTenant(Environment& environment, Focus focus, int index) {
  return {.name = fmt::format("tenant-{}", index + 1),
          .max_streams = focus == Focus::kStreamLimit
                             ? environment.DrawInteger(1, 2)
                             : DrawLimit(environment, 0.3, 1, 4),
          .expert_calls_per_second = DrawLimit(environment, 0.15, 4000, 20000),
          .monthly_expert_calls =
              focus == Focus::kCap
                  ? DrawLimit(environment, 0.9, 500, kMaxCap / 2)
                  : DrawLimit(environment, 0.3, 500, kMaxCap)};
}

RequestPlan DrawRequest(Environment& environment, const Scenario& scenario,
                        double stream_probability) {
  RequestPlan plan{
      .start_time = environment.DrawDuration(0s, kActiveDuration),
      .tenant_id = environment.DrawInteger(1, scenario.tenants.size()),
      .is_stream = environment.DrawBool(stream_probability),
      .has_idempotency_key = environment.DrawBool(0.5),
      .has_logprobs = environment.DrawBool(0.15),
      .first_prompt_token_count =
          environment.DrawInteger(1, scenario.has_long_prompts ? 70 : 20),
      .max_tokens =
          environment.DrawInteger(1, environment.DrawBool(0.2) ? 4 : 40)};
  if (!scenario.requests.empty() && environment.DrawBool(0.4))  // A burst.
    plan.start_time = scenario.requests.back().start_time;
  const int64_t limit =
      scenario.tenants[plan.tenant_id - 1].max_streams.value_or(kUnlimited);
  if (!plan.is_stream && environment.DrawBool(0.5)) {
    plan.prompt_count = environment.DrawInteger(2, 3);
    if (limit != kUnlimited)
      plan.prompt_count = std::min<int>(plan.prompt_count, limit);
  }
  plan.has_schema = environment.DrawBool(0.1);
  if (environment.DrawBool(0.2)) {
    plan.choice_count = environment.DrawInteger(2, kSeedStep);
    if (limit != kUnlimited)
      plan.choice_count =
          std::min<int>(plan.choice_count, limit / plan.prompt_count);
    plan.max_tokens = (plan.max_tokens + 1) / 2;
  }
  if (environment.DrawBool(0.15)) {
    plan.has_echo = true;
    plan.has_logprobs = environment.DrawBool(0.7);
    if (environment.DrawBool(0.5)) plan.max_tokens = 0;
  }
  plan.omits_seed = plan.has_idempotency_key &&
                    plan.prompt_count * plan.choice_count == 1 &&
                    environment.DrawBool(0.7);
  return plan;
}

// Half of the times meet a claim in progress.
Duration DrawEventTime(Environment& environment, const Scenario& scenario) {
  if (environment.DrawBool(0.5))
    return environment.DrawDuration(0s, kActiveDuration);
  const Duration start_time =
      environment.DrawElement(scenario.requests).start_time;
  return start_time + environment.DrawDuration(0ms, 150ms);
}

void DrawFaults(Environment& environment, Scenario& scenario) {
  if (environment.DrawBool(0.4)) scenario.slow_transaction_probability = 0.1;
  for (int count = environment.DrawInteger(1, 4); count > 0; --count) {
    scenario.faults.push_back(
        {static_cast<FaultKind>(environment.DrawInteger(
             0, static_cast<int>(FaultKind::kOrchestratorRestart))),
         DrawEventTime(environment, scenario),
         environment.DrawDuration(500ms, environment.DrawBool(0.3) ? 9s : 3s)});
  }
}

void DrawTenantChanges(Environment& environment, Focus focus,
                       Scenario& scenario) {
  while (environment.DrawBool(focus == Focus::kAccess ? 0.7 : 0.1)) {
    scenario.tenant_changes.push_back(
        {environment.DrawBool(0.6) ? TenantChangeKind::kKeyRotation
                                   : TenantChangeKind::kSuspension,
         environment.DrawInteger(1, scenario.tenants.size()),
         DrawEventTime(environment, scenario),
         environment.DrawDuration(100ms, 3s)});
  }
  if (environment.DrawBool(focus == Focus::kCap ? 0.3 : 0.1)) {
    scenario.tenant_changes.push_back(
        {.kind = TenantChangeKind::kCapChange,
         .tenant_id = 1,
         .start_time = DrawEventTime(environment, scenario),
         .monthly_expert_calls =
             DrawLimit(environment, 0.8, 0,
                       environment.DrawBool(0.5) ? kMaxCap / 10 : kMaxCap)});
  }
}

}  // namespace

Scenario DrawScenario(Environment& environment) {
  const auto focus = static_cast<Focus>(
      std::min(environment.DrawInteger(0, 5), static_cast<int>(Focus::kNone)));
  const bool has_contention =
      focus == Focus::kStreamLimit || focus == Focus::kAccess;
  Scenario scenario{
      .has_month_end = environment.DrawBool(0.3),
      .has_long_prompts = environment.DrawBool(0.2),
      .gateway_count =
          environment.DrawInteger(1, focus == Focus::kStreamLimit ? 2 : 3),
      .token_interval = environment.DrawDuration(20ms, 100ms),
      .ledger_latency = environment.DrawDuration(1ms, 20ms),
      .session_fault_probability = DrawProbability(environment, 0.01),
      .connection_fault_probability = DrawProbability(environment, 0.4),
      .concurrency_probability =
          has_contention ? 0.7 : DrawProbability(environment, 0.5),
      .cancel_probability = DrawProbability(environment, 0.25),
      .budget_lock_probability = DrawProbability(environment, 0.15)};
  scenario.start_time =
      kMonthStartTime + (scenario.has_month_end
                             ? -environment.DrawDuration(1s, kActiveDuration)
                             : std::chrono::days(10));
  for (int count = environment.DrawInteger(1, kMaxTenantCount); count > 0;
       --count) {
    scenario.tenants.push_back(
        DrawTenant(environment, focus, scenario.tenants.size()));
  }
  const double stream_probability = environment.DrawInteger(2, 5) / 5.0;
  for (int count = environment.DrawInteger(2, 10); count > 0; --count)
    scenario.requests.push_back(
        DrawRequest(environment, scenario, stream_probability));
  if (environment.DrawBool(focus == Focus::kStreamLimit ? 0.2 : 0.7))
    DrawFaults(environment, scenario);
  DrawTenantChanges(environment, focus, scenario);
  return scenario;
}

Scenario DrawUndoScenario(Environment& environment) {
  Scenario scenario{.start_time = kMonthStartTime + std::chrono::days(10),
                    .gateway_count = 2,
                    .token_interval = 5ms,
                    .ledger_latency = environment.DrawDuration(10ms, 200ms),
                    .slow_transaction_probability = 0.5,
                    .session_fault_probability = 0.1,
                    .concurrency_probability = 0.8,
                    .tenants = {{.name = "tenant-1",
                                 .max_streams = kUnlimited,
                                 .expert_calls_per_second = kUnlimited,
                                 .monthly_expert_calls = kUnlimited}}};
  for (int count = 0; count < 10; ++count) {
    scenario.requests.push_back(
        {.start_time = environment.DrawDuration(0s, kActiveDuration),
         .tenant_id = 1,
         .is_stream = environment.DrawBool(0.5),
         .has_idempotency_key = true,
         .omits_seed = true,
         .first_prompt_token_count = 3,
         .max_tokens = 3});
  }
  return scenario;
}

}  // namespace moeserve::request_simulation
