#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/tenant_cases.h"

namespace moeserve::bench {
namespace {

constexpr double kRecoverySeconds = 10;

// Returns the mean prompt length of the admitted requests in `window`, divided
// by that of all its requests.
double GetAdmittedPromptRatio(const std::vector<RequestRecord>& records,
                              Window window) {
  const auto get_mean_length = [&](bool includes_refused) {
    double token_count = 0;
    int request_count = 0;
    for (const RequestRecord& record : records) {
      if (!window.Contains(record.request.arrival_s)) continue;
      if (record.outcome == Outcome::kOverloaded && !includes_refused) continue;
      token_count += record.request.prompt.size();
      ++request_count;
    }
    return Divide(token_count, request_count);
  };
  return Divide(get_mean_length(false), get_mean_length(true));
}

// Adds the case's goodput to `goodput_by_name`.
absl::Status RunOverloadCase(ScenarioRunner& runner, double capacity,
                             double multiple,
                             std::map<std::string, double>& goodput_by_name) {
  const WorkloadOptions& options = runner.options().workload;
  const Window overload = runner.GetWindow();
  const Window recovered = {
      overload.end_s + kRecoverySeconds,
      overload.end_s + kRecoverySeconds + runner.Scale(20)};
  const std::string name = fmt::format("at {:g}x capacity", multiple);
  if (!runner.IsSelected(name)) return absl::OkStatus();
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

  const RequestTotals totals = result.Summarize(overload).SumTenants();
  const auto has_bad_hint = [](const RequestRecord& record) {
    return record.outcome == Outcome::kOverloaded &&
           (record.retry_after_s < 0 || record.retry_after_s > 60);
  };
  runner.ExpectAtLeast(name + ": good fraction of admitted",
                       totals.GetAdmittedGoodFraction(), kMinGoodFraction);
  goodput_by_name[name] = totals.good_token_count / overload.GetSeconds();
  const double prompt_ratio =
      GetAdmittedPromptRatio(result.output.records, overload);
  runner.ExpectAtLeast(name + ": mean prompt, admitted over offered",
                       prompt_ratio, 0.9);
  runner.ExpectAtMost(name + ": mean prompt, admitted over offered",
                      prompt_ratio, 1.1);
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
  std::map<std::string, double> goodput_by_name;
  for (const double multiple : {1.2, 2.0, 5.0}) {
    RETURN_IF_ERROR(
        RunOverloadCase(runner, capacity, multiple, goodput_by_name));
  }
  if (goodput_by_name.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const RequestCost cost,
                   EstimateCost(runner, runner.options().workload));
  // A --rate below the true capacity must not lower the target.
  double peak_goodput = capacity * cost.output_tokens;
  for (const auto& [name, goodput] : goodput_by_name) {
    peak_goodput = std::max(peak_goodput, goodput);
  }
  for (const auto& [name, goodput] : goodput_by_name) {
    runner.ExpectAtLeast(name + ": goodput over peak", goodput / peak_goodput,
                         0.95);
  }
  return absl::OkStatus();
}

}  // namespace moeserve::bench
