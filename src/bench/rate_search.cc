#include "bench/rate_search.h"

#include <algorithm>
#include <cmath>

#include "base/status_macros.h"
#include "bench/progress.h"
#include "bench/report.h"

namespace moeserve::bench {

namespace {

constexpr double kFirstBracketFactor = 1.25;
constexpr double kMaxBracketFactor = 2;
constexpr double kResolution = 1.06;
constexpr double kFirstBackoffFactor = 1.04;
constexpr double kMinRate = 0.05;
constexpr double kMaxProbeSeconds = 20;
// Only a starting point: a poor estimate costs steps, not accuracy.
constexpr double kEstimatedTokensPerCore = 450;

absl::Status CheckRate(double rate) {
  if (rate >= kMinRate) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("no rate down to {} requests/s passes", kMinRate));
}

json::object DescribeStep(const RunResult& result, RunMode mode,
                          bool has_passed) {
  const RequestTotals all = result.totals.SumTenants();
  return {{"step", mode == RunMode::kProbe ? "probe" : "confirmation"},
          {"rate", result.settings.rate},
          {"passed", has_passed},
          {"stopped_early", result.was_stopped_early},
          {"good_fraction", all.GetGoodFraction()},
          {"ttft_p99_ms", all.first_token.GetPercentileMs(99)},
          {"mean_gap_p99_ms", all.mean_gap.GetPercentileMs(99)},
          {"gap_p99_ms", all.gap.GetPercentileMs(99)}};
}

}  // namespace

absl::StatusOr<double> FindHighestRate(double initial_rate,
                                       const SearchStep& run_step) {
  double passing_rate = 0;
  double failing_rate = INFINITY;
  double factor = kFirstBracketFactor;
  for (double rate = initial_rate; failing_rate > passing_rate * kResolution;) {
    RETURN_IF_ERROR(CheckRate(rate));
    ASSIGN_OR_RETURN(const bool has_passed, run_step(rate, RunMode::kProbe));
    (has_passed ? passing_rate : failing_rate) = rate;
    if (passing_rate > 0 && std::isfinite(failing_rate)) {
      rate = std::sqrt(passing_rate * failing_rate);
    } else {
      rate = has_passed ? rate * factor : rate / factor;
      factor = std::min(factor * factor, kMaxBracketFactor);
    }
  }
  factor = kFirstBackoffFactor;
  for (double rate = passing_rate;;
       rate /= factor, factor = std::pow(factor, 1.5)) {
    RETURN_IF_ERROR(CheckRate(rate));
    ASSIGN_OR_RETURN(const bool has_passed,
                     run_step(rate, RunMode::kConfirmation));
    if (has_passed) return rate;
  }
}

absl::StatusOr<SearchOutput> SearchRate(const Deployment& deployment,
                                        const WorkloadOptions& workload_options,
                                        const RunOptions& options) {
  SearchOutput search;
  const auto run_step = [&](double rate, RunMode mode) -> absl::StatusOr<bool> {
    RunOptions step = options;
    step.mode = mode;
    step.settings.rate = rate;
    step.settings.seed += search.steps.size();
    if (mode == RunMode::kProbe) {
      Window& window = step.settings.window;
      const double seconds = std::min(window.GetSeconds(), kMaxProbeSeconds);
      window.start_s = std::min(window.start_s, kMaxProbeSeconds);
      window.end_s = window.start_s + seconds;
    }
    PrintProgress("search step {}: {:.4g} requests/s", search.steps.size() + 1,
                  rate);
    ASSIGN_OR_RETURN(RunOutput output,
                     RunWorkload(deployment, workload_options, step));
    search.result = std::move(output.result);
    const RunConditions conditions = EvaluateConditions(search.result);
    const bool has_passed = conditions.AreServiceLevelsMet();
    search.steps.push_back(DescribeStep(search.result, mode, has_passed));
    PrintProgress("search step {} {}; misses: {}", search.steps.size(),
                  has_passed ? "passed" : "failed",
                  json::serialize(BuildReport(search.result)["misses"]));
    if (conditions.violation_count > 0) return absl::AbortedError("violation");
    return has_passed;
  };
  const double cores = std::max<double>(options.server_cores > 0
                                            ? options.server_cores
                                            : GetServerCores(deployment).size(),
                                        1);
  const auto rate = FindHighestRate(
      options.settings.rate > 0
          ? options.settings.rate
          : cores * kEstimatedTokensPerCore / workload_options.output_mean,
      run_step);
  if (!rate.ok() && !absl::IsAborted(rate.status())) return rate.status();
  return search;
}

}  // namespace moeserve::bench
