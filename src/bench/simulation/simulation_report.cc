#include "bench/simulation/simulation_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "bench/server_stats.h"

namespace moeserve::simulation {
namespace {

using bench::Divide;

constexpr size_t kMaxListedViolationCount = 10;

std::string FormatVerdicts(const bench::RequestTotals& totals) {
  std::string text =
      fmt::format("good_fraction={:.4f} admitted_good_fraction={:.4f} count={}",
                  totals.GetGoodFraction(), totals.GetAdmittedGoodFraction(),
                  totals.request_count);
  for (const auto& [verdict, count] : totals.verdict_counts)
    text += fmt::format(" {}={}", verdict, count);
  return text + "\n";
}

std::string FormatPercentiles(const bench::Histogram& histogram) {
  return fmt::format(
      "p50={:.1f} p90={:.1f} p99={:.1f} p99.5={:.1f} max={:.1f}\n",
      histogram.GetPercentileMs(50), histogram.GetPercentileMs(90),
      histogram.GetPercentileMs(99), histogram.GetPercentileMs(99.5),
      histogram.GetPercentileMs(100));
}

std::string FormatCounters(const SimulationResult& result) {
  const ClusterCounters& counters = result.window_counters;
  const double seconds = result.run.settings.window.GetSeconds();
  const double core_seconds = seconds * result.run.server_cores;
  return fmt::format(
      "cpu: busy_fraction={:.3f} attention={:.3f} experts={:.3f} "
      "us_per_token={:.0f} controller_cores={:.2f} gateway_cores={:.2f} "
      "prefilled_tokens={}\n"
      "experts: rows_per_run={:.1f} call_messages_per_s={:.0f} hedges={} "
      "block_loads={} same_machine_calls={} resident_copies={:.1f}\n",
      counters.cpu_seconds / core_seconds,
      counters.attention_seconds / core_seconds,
      counters.expert_seconds / core_seconds,
      Divide(1e6 * counters.cpu_seconds, result.run.totals.window_token_count),
      counters.controller_cpu_seconds / seconds,
      counters.gateway_cpu_seconds / seconds, counters.prefilled_token_count,
      Divide(counters.expert_call_count, counters.expert_invocation_count),
      counters.call_message_count / seconds, counters.hedge_count,
      counters.block_load_count, counters.same_machine_call_count,
      counters.resident_copy_seconds / seconds);
}

std::string FormatCapacity(const SimulationResult& result) {
  const bench::Window window = result.run.settings.window;
  const size_t end_index = std::ceil(window.end_s);
  double worker_seconds = 0;
  for (size_t index = window.start_s; index < end_index; ++index) {
    worker_seconds += CountRunningWorkers(result.second_capacities[index]);
  }
  const wire::CapacityStatus& last = result.second_capacities[end_index - 1];
  return fmt::format(
      "workers: final_load={:.2f} final_needed={} mean_running={:.2f} "
      "starts={} stops={}\n",
      last.worker_load(), last.needed_worker_count(),
      worker_seconds / window.GetSeconds(), last.worker_starts_total(),
      last.worker_stops_total());
}

std::string FormatFailovers(const SimulationResult& result) {
  bench::Histogram max_gaps;
  int stream_count = 0;
  for (const bench::RequestRecord& record : result.records) {
    if (record.resume_count == 0) continue;
    ++stream_count;
    max_gaps.Record(bench::GetMaxGapSeconds(record));
  }
  if (stream_count == 0) return "";
  return fmt::format("moved_streams: count={} max_gap_ms: {}", stream_count,
                     FormatPercentiles(max_gaps));
}

std::string FormatErrors(const SimulationResult& result) {
  std::map<std::string, int> error_counts;
  for (const bench::RequestRecord& record : result.records) {
    if (record.error.empty() ||
        !result.run.settings.window.Contains(record.request.arrival_s))
      continue;
    // Errors that differ only in their numbers count together.
    ++error_counts[record.error.substr(
        0, record.error.find_first_of("0123456789"))];
  }
  std::string text;
  for (const auto& [error, count] : error_counts)
    text += fmt::format("error: count={} {}\n", count, error);
  const std::vector<std::string>& violations = result.run.violations;
  for (size_t index = 0;
       index < std::min(violations.size(), kMaxListedViolationCount); ++index) {
    text += fmt::format("violation {} of {}: {}\n", index + 1,
                        violations.size(), violations[index]);
  }
  return text;
}

}  // namespace

int CountRunningWorkers(const wire::CapacityStatus& capacity) {
  return std::ranges::count_if(
      capacity.workers(), [](const wire::WorkerStatus& worker) {
        return worker.state() != "stopped" && worker.state() != "unknown";
      });
}

MeanPromptLengths GetMeanPromptLengths(const SimulationResult& result) {
  int64_t offered_token_count = 0;
  for (const bench::RequestRecord& record : result.records) {
    if (result.run.settings.window.Contains(record.request.arrival_s))
      offered_token_count += std::ssize(record.request.prompt);
  }
  const bench::RequestTotals all = result.run.totals.SumTenants();
  return {Divide(offered_token_count, all.request_count),
          Divide(all.usage.prompt_tokens, all.usage.requests)};
}

int64_t CountComputedTokens(const SimulationResult& result, int tenant) {
  const auto usage = result.run.totals.SumTenants(tenant, tenant + 1).usage;
  return usage.prompt_tokens - usage.cached_tokens + usage.completion_tokens;
}

std::string FormatSummary(const Scenario& scenario,
                          const SimulationResult& result) {
  const bench::RunTotals& totals = result.run.totals;
  const int tenant_count = scenario.traffic.workload.tenant_count;
  const bench::RequestTotals workload = totals.SumTenants(0, tenant_count);
  std::string text = "requests: " + FormatVerdicts(workload);
  if (!scenario.traffic.floods.empty())
    text += "flood_requests: " +
            FormatVerdicts(totals.SumTenants(
                tenant_count, tenant_count + scenario.traffic.floods.size()));
  int tenant = tenant_count + scenario.traffic.floods.size();
  for (const WeightedTenant& weighted : scenario.traffic.weighted_tenants) {
    text += fmt::format("weighted_tenant: weight={} computed_tokens={}\n",
                        weighted.weight, CountComputedTokens(result, tenant++));
  }
  const MeanPromptLengths lengths = GetMeanPromptLengths(result);
  text += fmt::format(
      "per_core: goodput={:.1f} throughput={:.1f}\n"
      "prompts: mean_offered={:.0f} mean_admitted={:.0f} "
      "cached_fraction={:.3f} reused_turn_fraction={:.3f}\n"
      "tenants: worst_good_fraction={:.4f}\n",
      result.GetGoodputPerCore(),
      totals.window_token_count / scenario.window.GetSeconds() /
          result.run.server_cores,
      lengths.offered, lengths.admitted,
      Divide(workload.usage.cached_tokens, workload.usage.prompt_tokens),
      Divide(workload.reused_token_count, workload.reusable_token_count),
      EvaluateConditions(result.run).worst_tenant_good_fraction);
  text += "first_token_ms: " + FormatPercentiles(workload.first_token);
  text += "gap_ms: " + FormatPercentiles(workload.gap);
  text += "mean_gap_ms: " + FormatPercentiles(workload.mean_gap);
  return text + FormatFailovers(result) + FormatCounters(result) +
         FormatCapacity(result) + FormatErrors(result);
}

std::string FormatTimeline(const SimulationResult& result) {
  const std::vector<bench::SecondTotals>& seconds = result.run.totals.seconds;
  std::vector<int> refusal_counts(seconds.size());
  for (const bench::RequestRecord& record : result.records) {
    refusal_counts[static_cast<size_t>(record.request.arrival_s)] +=
        record.outcome == bench::Outcome::kOverloaded;
  }
  std::string text =
      "second arrivals  good refused streams  tokens prefilled gap_p50 gap_p99 "
      "  cpu rows_per_run block_loads   load needed workers\n";
  for (size_t index = 0;
       index < std::min(seconds.size(), result.second_counters.size());
       ++index) {
    const bench::SecondTotals& second = seconds[index];
    const ClusterCounters& counters = result.second_counters[index];
    const wire::CapacityStatus& capacity = result.second_capacities[index];
    text += fmt::format(
        "{:6} {:8} {:5} {:7} {:7} {:7} {:9} {:7.1f} {:7.1f} {:5.2f} {:12.1f} "
        "{:11} {:6.2f} {:6} {:7}\n",
        index, second.arrival_count, second.good_count, refusal_counts[index],
        second.stream_count, second.token_count, counters.prefilled_token_count,
        second.gap.GetPercentileMs(50), second.gap.GetPercentileMs(99),
        counters.cpu_seconds / result.run.server_cores,
        Divide(counters.expert_call_count, counters.expert_invocation_count),
        counters.block_load_count, capacity.worker_load(),
        capacity.needed_worker_count(), CountRunningWorkers(capacity));
  }
  return text;
}

}  // namespace moeserve::simulation
