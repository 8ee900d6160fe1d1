#include "bench/report.h"

#include <algorithm>
#include <cmath>

#include "bench/server_stats.h"

namespace moeserve::bench {

namespace {

constexpr size_t kMaxViolationCount = 20;

json::object DescribePercentiles(const Histogram& histogram) {
  return {{"p50", histogram.GetPercentileMs(50)},
          {"p90", histogram.GetPercentileMs(90)},
          {"p99", histogram.GetPercentileMs(99)},
          {"p99.9", histogram.GetPercentileMs(99.9)},
          {"max", histogram.GetPercentileMs(100)}};
}

json::object DescribePhases(const RunTotals& totals) {
  json::object phases;
  for (const auto& [name, histogram] : totals.phases) {
    phases[name] = DescribePercentiles(histogram);
  }
  return phases;
}

json::object DescribeConditions(const RunConditions& conditions) {
  return {{"99_percent_good", conditions.has_enough_good_requests},
          {"p99_gap_within_twice_limit", conditions.is_p99_gap_within_limit},
          {"each_tenant_95_percent_good", conditions.are_all_tenants_served},
          {"measured_60_s", conditions.is_long_enough},
          {"no_violation",
           conditions.are_checks_complete && conditions.violation_count == 0}};
}

json::object DescribeStreams(const RunResult& result) {
  double sum = 0;
  int64_t max = 0;
  int sample_count = 0;
  for (size_t second = 0; second < result.totals.seconds.size(); ++second) {
    if (!result.settings.window.Contains(second)) continue;
    sum += result.totals.seconds[second].stream_count;
    max = std::max(max, result.totals.seconds[second].stream_count);
    ++sample_count;
  }
  return {{"mean", Divide(sum, sample_count)}, {"max", max}};
}

json::object CountViolationsByKind(const RunResult& result) {
  std::map<std::string, int64_t> counts = result.totals.violation_counts;
  counts[GetViolationKindName(ViolationKind::kWrongBill)] +=
      std::ssize(CheckUsageTotals(result));
  json::object kinds;
  for (const char* name : kViolationKindNames) kinds[name] = counts[name];
  return kinds;
}

json::array DescribeErrorCounts(const RunTotals& totals) {
  json::array rows;
  for (const auto& [message, count] : totals.error_counts) {
    rows.push_back(json::object{{"count", count}, {"message", message}});
  }
  return rows;
}

json::object DescribeChecks(const RunResult& result, int64_t violation_count) {
  const RunTotals& totals = result.totals;
  int64_t billed_call_count = 0;
  for (const TenantTotals& tenant : totals.tenants) {
    billed_call_count += tenant.billed.expert_calls;
  }
  return {{"violation_count", violation_count},
          {"tokens_received", totals.received_token_count},
          {"tokens_verified", totals.verified_token_count},
          {"requests_verified", totals.verified_request_count},
          {"resumes", totals.resume_count},
          {"billed_expert_calls", billed_call_count},
          {"executed_expert_calls", result.executed_call_count}};
}

json::array DescribeTenants(const RunResult& result) {
  json::array rows;
  for (size_t index = 0; index < result.totals.tenants.size(); ++index) {
    const RequestTotals& tenant = result.totals.tenants[index].measured;
    if (tenant.request_count == 0) continue;
    rows.push_back(json::object{
        {"tenant", index},
        {"requests", tenant.request_count},
        {"good_fraction", tenant.GetGoodFraction()},
        {"goodput",
         Divide(tenant.good_token_count, result.settings.window.GetSeconds())},
        {"throttled", tenant.GetCount(Verdict::kThrottled)},
        {"overloaded", tenant.GetCount(Verdict::kOverloaded)},
        {"ttft_p99_ms", tenant.first_token.GetPercentileMs(99)},
        {"gap_p99_ms", tenant.gap.GetPercentileMs(99)},
        {"expert_calls", tenant.usage.expert_calls}});
  }
  return rows;
}

json::array DescribeSeconds(const std::vector<SecondTotals>& seconds) {
  json::array rows;
  for (const SecondTotals& second : seconds) {
    rows.push_back(
        json::object{{"time_s", rows.size()},
                     {"arrivals", second.arrival_count},
                     {"good", second.good_count},
                     {"misses", json::value_from(second.miss_counts)},
                     {"stalls", second.gap.CountAbove(kMaxGapSeconds)},
                     {"streams", second.stream_count},
                     {"tokens", second.token_count},
                     {"gap_p50_ms", second.gap.GetPercentileMs(50)},
                     {"gap_p99_ms", second.gap.GetPercentileMs(99)},
                     {"gap_max_ms", second.gap.GetPercentileMs(100)}});
  }
  return rows;
}

}  // namespace

json::object DescribeRequests(const RequestTotals& totals, double seconds) {
  std::map<std::string, int64_t> misses = totals.verdict_counts;
  misses.erase(GetVerdictName(Verdict::kGood));
  return {{"goodput", Divide(totals.good_token_count, seconds)},
          {"requests", totals.request_count},
          {"good_requests", totals.GetCount(Verdict::kGood)},
          {"good_fraction", totals.GetGoodFraction()},
          {"misses", json::value_from(misses)},
          {"mean_prompt_tokens",
           json::object{{"offered", Divide(totals.offered_prompt_token_count,
                                           totals.request_count)},
                        {"admitted", Divide(totals.admitted_prompt_token_count,
                                            totals.admitted_count)}}},
          {"cached_prompt_fraction",
           Divide(totals.usage.cached_tokens, totals.usage.prompt_tokens)},
          {"reused_turn_fraction",
           Divide(totals.reused_token_count, totals.reusable_token_count)},
          {"ttft_ms", DescribePercentiles(totals.first_token)},
          {"gap_ms", DescribePercentiles(totals.gap)},
          {"mean_gap_ms", DescribePercentiles(totals.mean_gap)}};
}

json::object BuildReport(const RunResult& result) {
  const RunConditions conditions = EvaluateConditions(result);
  const RunTotals& totals = result.totals;
  const RequestTotals all = totals.SumTenants();
  const double seconds = result.settings.window.GetSeconds();
  const double throughput = Divide(totals.window_token_count, seconds);
  const auto divide_by_cores = [&](double value) {
    return result.server_cores > 0 ? json::value(value / result.server_cores)
                                   : json::value();
  };
  // Streams that were cut off lack their last tokens. The tokens that earlier
  // arrivals received in the window replace those.
  const double goodput =
      Divide(all.cut_off_count > 0 ? totals.window_good_token_count
                                   : all.good_token_count,
             seconds);
  json::object report = {
      {"passed", conditions.AreAllMet()},
      {"goodput_per_core", divide_by_cores(goodput)},
      {"server_cores", result.server_cores},
      {"throughput", throughput},
      {"throughput_per_core", divide_by_cores(throughput)},
      {"worst_tenant_good_fraction", conditions.worst_tenant_good_fraction}};
  const json::object requests = DescribeRequests(all, seconds);
  report.insert(requests.begin(), requests.end());
  report["goodput"] = goodput;
  if (all.cut_off_count > 0) {
    report["cut_off"] = {
        {"requests", all.cut_off_count},
        {"goodput_per_core_if_completed",
         divide_by_cores(
             Divide(all.good_token_count + all.cut_off_token_count, seconds))}};
  }
  report["concurrent_streams"] = DescribeStreams(result);
  report["conditions"] = DescribeConditions(conditions);
  report["checks"] = DescribeChecks(result, conditions.violation_count);
  report["violation_counts"] = CountViolationsByKind(result);
  report["refusal_ms"] = DescribePercentiles(totals.SumTenants().refusal);
  report["phase_ms"] = DescribePhases(totals);
  report["server"] = result.server;
  report["load_generator"] = {
      {"send_lag_ms", DescribePercentiles(totals.send_lag)},
      {"cpu_us_per_token",
       Divide(result.client_cpu_seconds * 1e6, totals.received_token_count)}};
  report["settings"] = json::value_from(result.settings);

  std::vector<std::string> violations = result.violations;
  for (std::string& violation : CheckUsageTotals(result)) {
    violations.push_back(std::move(violation));
  }
  violations.resize(std::min(violations.size(), kMaxViolationCount));
  report["violations"] = json::value_from(violations);
  report["errors"] = json::value_from(result.errors);
  report["error_counts"] = DescribeErrorCounts(totals);
  report["check_errors"] = json::value_from(result.check_errors);
  report["tenants"] = DescribeTenants(result);
  report["stalls"] = json::value_from(result.stalls);
  report["time_series"] = DescribeSeconds(totals.seconds);
  return report;
}

}  // namespace moeserve::bench
