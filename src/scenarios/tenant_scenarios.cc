#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <thread>

#include "base/status_macros.h"
#include "model/generation_request.h"
#include "model_generator/presets.h"
#include "scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

// What one load generator process offers beside the ordinary load.
constexpr double kMaxNoisyTenantRate = 5000;
constexpr double kRecoverySeconds = 10;
// Each pair runs one trace with the noisy tenant at and over its quota. The p99
// of a single run rests on about five requests, so the pairs are pooled.
constexpr int kNoisyPairCount = 4;

struct RequestCost {
  double output_tokens = 0;
  double expert_calls = 0;
};

// Returns the means of a sample, with every shared prefix cached.
absl::StatusOr<RequestCost> EstimateCost(const ScenarioRunner& runner,
                                         const WorkloadOptions& options) {
  constexpr int kSampleSize = 4000;
  ASSIGN_OR_RETURN(const ModelConfig config,
                   GetPresetConfig(runner.options().preset));
  const Workload workload = runner.CreateWorkload(options);
  RequestCost sum;
  for (int i = 0; i < kSampleSize; ++i) {
    const TraceRequest request = workload.GenerateRequest(i);
    const int64_t length = std::ssize(request.prompt);
    sum.output_tokens += request.max_tokens;
    sum.expert_calls += CountExpertCalls(
        config.layer_count, length,
        (length - 1) * options.shared_prefix_fraction, request.max_tokens);
  }
  return RequestCost{sum.output_tokens / kSampleSize,
                     sum.expert_calls / kSampleSize};
}

// Adds the traffic of a tenant beyond those of the workload.
void AddTenant(const ScenarioRunner& runner, WorkloadOptions options,
               int tenant, double rate, Case& run_case, int trace_index = 0) {
  options.tenant_count = 1;
  Trace trace =
      Workload(options, runner.options().run.settings.seed + tenant)
          .GenerateTrace(rate, run_case.trace.back().arrival_s, trace_index);
  for (TraceRequest& request : trace) request.tenant = tenant;
  MergeTraces(run_case.trace, std::move(trace), 0);
}

absl::Status UpdateTenant(const Deployment& deployment, int tenant,
                          const json::object& settings) {
  RETURN_IF_ERROR(
      deployment
          .Fetch(http::verb::put,
                 "/admin/tenants/" + deployment.tenants[tenant].name,
                 deployment.admin_key, json::serialize(settings))
          .status());
  std::this_thread::sleep_for(
      std::chrono::seconds(1));  // Until all gateways have it.
  return absl::OkStatus();
}

Case BuildSteadyCase(const ScenarioRunner& runner, const std::string& name,
                     const ClusterSpec& cluster, double rate,
                     int trace_index = 0) {
  const WorkloadOptions& options = runner.options().workload;
  const Window window = runner.GetWindow();
  const double duration_s =
      runner.GenerateSteadyTrace(options, rate, window).back().arrival_s;
  return {name, cluster,
          runner.CreateWorkload(options).GenerateTrace(rate, duration_s,
                                                       trace_index),
          window};
}

// A tenant beside the ordinary load of 60% of `capacity`.
struct NoisyTenant {
  double capacity = 0;  // Of the cluster, in requests/s.
  WorkloadOptions workload;
  double quota = 0;  // In expert calls per second.
  double rate = 0;   // Offered, in requests/s.
  bool is_quota_enforced = true;
};

absl::StatusOr<RunTotals> RunNoisyCase(ScenarioRunner& runner,
                                       const std::string& name,
                                       const NoisyTenant& noisy_tenant,
                                       int trace_index) {
  const int tenant = runner.options().workload.tenant_count;
  Case noisy = BuildSteadyCase(runner, name, {.extra_tenant_count = 1},
                               0.6 * noisy_tenant.capacity, trace_index);
  AddTenant(runner, noisy_tenant.workload, tenant, noisy_tenant.rate, noisy,
            trace_index);
  if (noisy_tenant.is_quota_enforced) {
    noisy.prepare = [&](ScenarioCluster& cluster) {
      return UpdateTenant(cluster.deployment(), tenant,
                          {{"expert_calls_per_second", noisy_tenant.quota}});
    };
  }
  ASSIGN_OR_RETURN(const CaseResult result, runner.RunCase(std::move(noisy)));
  const RunTotals& totals = result.output.result.totals;
  const RequestTotals others = totals.SumTenants(0, tenant);
  runner.AddFigure(
      name, json::object{
                {"received_over_quota",
                 totals.SumTenants(tenant).usage.expert_calls /
                     runner.GetWindow().GetSeconds() / noisy_tenant.quota},
                {"others_good_fraction", others.GetGoodFraction()},
                {"others_ttft_p99_ms", others.first_token.GetPercentileMs(99)},
                {"others_gap_p99_ms", others.gap.GetPercentileMs(99)}});
  return totals;
}

absl::Status RunNoisyCases(ScenarioRunner& runner, double capacity,
                           const std::string& name,
                           const WorkloadOptions& workload) {
  ASSIGN_OR_RETURN(const RequestCost ordinary_cost,
                   EstimateCost(runner, runner.options().workload));
  ASSIGN_OR_RETURN(const RequestCost cost, EstimateCost(runner, workload));
  const double quota = std::ceil(0.1 * capacity * ordinary_cost.expert_calls);
  const NoisyTenant compliant{capacity, workload, quota,
                              quota / cost.expert_calls};
  NoisyTenant flooding = compliant;
  flooding.rate = std::min(100 * compliant.rate, kMaxNoisyTenantRate);

  const int tenant = runner.options().workload.tenant_count;
  RequestTotals baseline;
  RequestTotals others;
  double max_refusal_p99_ms = 0;
  double min_received_calls = std::numeric_limits<double>::infinity();
  for (int index = 0; index < 2 * kNoisyPairCount; ++index) {
    // The order A B B A cancels a linear drift of the machine's speed.
    const bool is_flooding = index % 4 == 1 || index % 4 == 2;
    const std::string pair_name =
        fmt::format("{}, trace {}", name, index / 2 + 1);
    if (!runner.IsSelected(pair_name)) continue;
    ASSIGN_OR_RETURN(
        const RunTotals totals,
        RunNoisyCase(runner,
                     pair_name + (is_flooding ? ", defense on" : ", at quota"),
                     is_flooding ? flooding : compliant, index / 2));
    AddTotals(is_flooding ? others : baseline, totals.SumTenants(0, tenant));
    if (!is_flooding) continue;
    const RequestTotals excess = totals.SumTenants(tenant);
    max_refusal_p99_ms =
        std::max(max_refusal_p99_ms, excess.refusal.GetPercentileMs(99));
    min_received_calls =
        std::min<double>(min_received_calls, excess.usage.expert_calls);
  }
  if (const std::string off_name = name + ", defense off";
      runner.IsSelected(off_name)) {
    flooding.is_quota_enforced = false;
    RETURN_IF_ERROR(RunNoisyCase(runner, off_name, flooding, 0).status());
  }
  if (others.request_count == 0) return absl::OkStatus();

  runner.AddFigure(
      name + ": pooled",
      json::object{
          {"offered_over_quota", flooding.rate / compliant.rate},
          {"others_requests", others.request_count},
          {"baseline_ttft_p99_ms", baseline.first_token.GetPercentileMs(99)},
          {"baseline_gap_p99_ms", baseline.gap.GetPercentileMs(99)}});
  runner.ExpectAtMost(name + ": others' p99 TTFT ratio",
                      others.first_token.GetPercentileMs(99) /
                          baseline.first_token.GetPercentileMs(99),
                      1.1);
  runner.ExpectAtMost(
      name + ": others' p99 gap ratio",
      others.gap.GetPercentileMs(99) / baseline.gap.GetPercentileMs(99), 1.1);
  // A refused request has no latency, so refusals would lower both ratios.
  runner.ExpectAtLeast(name + ": others' good fraction",
                       others.GetGoodFraction(), kMinGoodFraction);
  runner.ExpectAtMost(name + ": highest p99 time to refusal, ms",
                      max_refusal_p99_ms, 100);
  runner.ExpectAtLeast(
      name + ": lowest received over quota",
      min_received_calls / runner.GetWindow().GetSeconds() / quota, 0.9);
  return absl::OkStatus();
}

absl::Status RunOverloadCase(ScenarioRunner& runner, double capacity,
                             int multiple) {
  const WorkloadOptions& options = runner.options().workload;
  const Window overload = runner.GetWindow();
  const Window recovered = {
      overload.end_s + kRecoverySeconds,
      overload.end_s + kRecoverySeconds + runner.Scale(20)};
  const std::string name = fmt::format("{}x capacity", multiple);
  // The excess runs from time zero, so that `overload` is a steady state.
  Case overloaded{
      .name = name,
      .trace = runner.GenerateSteadyTrace(options, 0.7 * capacity, recovered),
      .window = {overload.start_s, recovered.end_s}};
  MergeTraces(overloaded.trace,
              runner.CreateWorkload(options).GenerateTrace(
                  (multiple - 0.7) * capacity, overload.end_s, 1),
              0);
  int failed_health_check_count = 0;
  overloaded.run_in_background = [&](const Deployment& deployment,
                                     const std::stop_token& stop) {
    for (; !stop.stop_requested();
         std::this_thread::sleep_for(std::chrono::milliseconds(500))) {
      failed_health_check_count +=
          !deployment.Fetch(http::verb::get, "/health", "").ok();
    }
  };
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase(std::move(overloaded)));

  ASSIGN_OR_RETURN(const RequestCost cost, EstimateCost(runner, options));
  const RequestTotals totals = result.Summarize(overload).SumTenants();
  const auto has_bad_hint = [](const RequestRecord& record) {
    return record.outcome == Outcome::kOverloaded &&
           (record.retry_after_s < 0 || record.retry_after_s > 60);
  };
  runner.ExpectAtLeast(name + ": good fraction of admitted",
                       totals.GetAdmittedGoodFraction(), kMinGoodFraction);
  runner.ExpectAtLeast(name + ": goodput over peak",
                       totals.good_token_count / overload.GetSeconds() /
                           (capacity * cost.output_tokens),
                       0.9);
  runner.ExpectAtLeast(
      name + ": good fraction 10 s later",
      result.Summarize(recovered).SumTenants().GetGoodFraction(),
      kMinGoodFraction);
  runner.ExpectAtMost(
      name + ": 503s without a hint of at most 60 s",
      std::ranges::count_if(result.output.records, has_bad_hint), 0);
  runner.ExpectAtMost(name + ": failed health checks",
                      failed_health_check_count, 0);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunNoisyTenant(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity({}));
  RETURN_IF_ERROR(
      RunNoisyCases(runner, capacity, "ordinary", runner.options().workload));
  WorkloadOptions full_context = GetNamedWorkloads().at("long-prompt");
  full_context.shared_prefix_fraction = 0;
  RETURN_IF_ERROR(
      RunNoisyCases(runner, capacity, "full context", full_context));
  return RunNoisyCases(runner, capacity, "tiny",
                       GetNamedWorkloads().at("short"));
}

absl::Status RunFairness(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity({}));
  const int light = runner.options().workload.tenant_count;  // Weight 1.
  const int heavy = light + 1;                               // Weight 3.
  Case competing = BuildSteadyCase(runner, "weights 1 and 3",
                                   {.extra_tenant_count = 2}, 0.2 * capacity);
  for (const int tenant : {light, heavy}) {
    AddTenant(runner, runner.options().workload, tenant, 1.5 * capacity,
              competing);
  }
  competing.prepare = [&](ScenarioCluster& cluster) {
    return UpdateTenant(cluster.deployment(), heavy, {{"weight", 3}});
  };
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase(std::move(competing)));

  const RunTotals& totals = result.output.result.totals;
  const double work_ratio =
      Divide(totals.SumTenants(heavy).usage.expert_calls,
             totals.SumTenants(light, heavy).usage.expert_calls);
  runner.ExpectAtLeast("good fraction of small tenants",
                       totals.SumTenants(0, light).GetGoodFraction(),
                       kMinGoodFraction);
  runner.ExpectAtLeast("expert calls, weight 3 over weight 1", work_ratio, 2.4);
  runner.ExpectAtMost("expert calls, weight 3 over weight 1", work_ratio, 3.6);
  return absl::OkStatus();
}

absl::Status RunOverload(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity({}));
  RETURN_IF_ERROR(RunOverloadCase(runner, capacity, 2));
  return RunOverloadCase(runner, capacity, 5);
}

}  // namespace moeserve::bench
