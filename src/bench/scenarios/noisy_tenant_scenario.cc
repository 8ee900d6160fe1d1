#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/tenant_cases.h"

namespace moeserve::bench {
namespace {

// Each pair runs one trace with the noisy tenant at and over its quota. The p99
// of a single run rests on about five requests, so the pairs are pooled.
constexpr int kNoisyPairCount = 4;

// A tenant beside the ordinary load of 60% of `capacity`.
struct NoisyTenant {
  double capacity = 0;  // Of the cluster, in requests/s.
  WorkloadOptions workload;
  double quota = 0;  // In expert calls per second.
  double rate = 0;   // Offered, in requests/s.
  bool is_quota_enforced = true;
};

struct NoisyPairTotals {
  RequestTotals baseline;  // Of the other tenants, without the flood.
  RequestTotals others;    // Of the other tenants, during the flood.
  RequestTotals flooding;  // Of the flooding tenant.
};

int GetNoisyTenantIndex(const ScenarioRunner& runner) {
  return runner.options().workload.tenant_count;
}

double GetP99Ratio(const Histogram& measured, const Histogram& baseline) {
  return measured.GetPercentileMs(99) / baseline.GetPercentileMs(99);
}

Case BuildNoisyCase(const ScenarioRunner& runner, const std::string& name,
                    const NoisyTenant& noisy_tenant, int trace_index) {
  const int tenant = GetNoisyTenantIndex(runner);
  Case noisy = BuildSteadyCase(runner, name, {.extra_tenant_count = 1},
                               0.6 * noisy_tenant.capacity, trace_index);
  AddTenant(runner, noisy_tenant.workload, tenant, noisy_tenant.rate, noisy,
            trace_index);
  if (noisy_tenant.is_quota_enforced) {
    noisy.prepare = [tenant,
                     quota = noisy_tenant.quota](ScenarioCluster& cluster) {
      return UpdateTenant(cluster.deployment(), tenant,
                          {{"expert_calls_per_second", quota}});
    };
  }
  return noisy;
}

void ReportNoisyCase(ScenarioRunner& runner, const std::string& name,
                     const RunTotals& totals, double quota) {
  const int tenant = GetNoisyTenantIndex(runner);
  const RequestTotals others = totals.SumTenants(0, tenant);
  const RequestTotals noisy = totals.SumTenants(tenant);
  runner.AddFigure(
      name,
      json::object{
          {"received_over_quota",
           noisy.usage.expert_calls / runner.GetWindow().GetSeconds() / quota},
          {"others_good_fraction", others.GetGoodFraction()},
          {"others_ttft_p99_ms", others.first_token.GetPercentileMs(99)},
          {"others_gap_p99_ms", others.gap.GetPercentileMs(99)},
          {"refusal_p99_ms", noisy.refusal.GetPercentileMs(99)},
          {"send_lag_p99_ms", totals.send_lag.GetPercentileMs(99)}});
}

// Runs both cases at the same time, so that a change of the machine's speed
// affects them equally.
absl::StatusOr<NoisyPairTotals> RunNoisyPair(ScenarioRunner& runner,
                                             const std::string& name,
                                             const NoisyTenant& compliant,
                                             const NoisyTenant& flooding,
                                             int trace_index) {
  const std::string baseline_name = name + ", at quota";
  const std::string flood_name = name + ", defense on";
  // Alternating cancels a difference between the two halves of the cores.
  const int baseline_index = trace_index % 2;
  const int flood_index = 1 - baseline_index;
  std::vector<Case> cases(2);
  cases[baseline_index] =
      BuildNoisyCase(runner, baseline_name, compliant, trace_index);
  cases[flood_index] =
      BuildNoisyCase(runner, flood_name, flooding, trace_index);
  ASSIGN_OR_RETURN(const std::vector<CaseResult> results,
                   runner.RunConcurrentCases(std::move(cases)));

  const RunTotals& baseline = results[baseline_index].output.result.totals;
  const RunTotals& flood = results[flood_index].output.result.totals;
  ReportNoisyCase(runner, baseline_name, baseline, compliant.quota);
  ReportNoisyCase(runner, flood_name, flood, flooding.quota);
  const int tenant = GetNoisyTenantIndex(runner);
  NoisyPairTotals pair{.baseline = baseline.SumTenants(0, tenant),
                       .others = flood.SumTenants(0, tenant),
                       .flooding = flood.SumTenants(tenant)};
  runner.AddFigure(
      name + ", ratios",
      json::object{
          {"others_ttft_p99",
           ToJsonIfFinite(GetP99Ratio(pair.others.first_token,
                                      pair.baseline.first_token))},
          {"others_gap_p99",
           ToJsonIfFinite(GetP99Ratio(pair.others.gap, pair.baseline.gap))}});
  return pair;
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
  flooding.rate = 100 * compliant.rate;

  RequestTotals baseline;
  RequestTotals others;
  double max_refusal_p99_ms = 0;
  double min_received_calls = std::numeric_limits<double>::infinity();
  for (int index = 0; index < kNoisyPairCount; ++index) {
    const std::string pair_name = fmt::format("{}, trace {}", name, index + 1);
    if (!runner.IsSelected(pair_name)) continue;
    ASSIGN_OR_RETURN(
        const NoisyPairTotals pair,
        RunNoisyPair(runner, pair_name, compliant, flooding, index));
    AddTotals(baseline, pair.baseline);
    AddTotals(others, pair.others);
    max_refusal_p99_ms =
        std::max(max_refusal_p99_ms, pair.flooding.refusal.GetPercentileMs(99));
    min_received_calls =
        std::min<double>(min_received_calls, pair.flooding.usage.expert_calls);
  }
  if (const std::string off_name = name + ", defense off";
      runner.IsSelected(off_name)) {
    flooding.is_quota_enforced = false;
    ASSIGN_OR_RETURN(
        const CaseResult result,
        runner.RunCase(BuildNoisyCase(runner, off_name, flooding, 0)));
    ReportNoisyCase(runner, off_name, result.output.result.totals, quota);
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
                      GetP99Ratio(others.first_token, baseline.first_token),
                      1.1);
  runner.ExpectAtMost(name + ": others' p99 gap ratio",
                      GetP99Ratio(others.gap, baseline.gap), 1.1);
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

}  // namespace moeserve::bench
