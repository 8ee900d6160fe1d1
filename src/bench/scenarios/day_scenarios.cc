#include <fmt/format.h>

#include <array>
#include <cmath>

#include "base/status_macros.h"
#include "bench/scenarios/memory_tracker.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

constexpr double kNightPeriodSeconds = 20;
constexpr double kSecondsPerHour = 60;
// The day's peak, relative to the cluster's capacity.
constexpr double kPeakLoadFraction = 0.8;

// The load in each hour, relative to the peak; 0 is the quiet night. The mean
// is 0.405.
constexpr std::array<double, 24> kHourlyLoads = {
    0,   0,   0, 0, 0,   0.03, 0.03, 0.2,  0.5,  0.8,  0.9,  0.9,
    0.6, 0.8, 1, 1, 0.9, 0.7,  0.5,  0.35, 0.25, 0.15, 0.08, 0.03};

// Two tenants alternate, each on its own topic and with no token off it.
Trace GenerateNightTrace(const ScenarioRunner& runner, double duration_s) {
  WorkloadOptions options = runner.options().workload;
  options.tenant_count = options.topic_count = 2;
  options.off_topic_fraction = 0;
  const Workload workload = runner.CreateWorkload(options);
  const double interval_s = runner.Scale(kNightPeriodSeconds) / 2;
  Trace trace;
  for (int i = 0; i < std::lround(duration_s / interval_s); ++i) {
    trace.push_back(workload.GenerateTenantRequest(i % 2, i));
    trace.back().arrival_s = i * interval_s;
  }
  return trace;
}

Trace GenerateDayTrace(const ScenarioRunner& runner, double peak_rate) {
  const double hour_s = runner.Scale(kSecondsPerHour);
  const Workload workload = runner.CreateWorkload(runner.options().workload);
  Trace trace =
      GenerateNightTrace(runner, std::ranges::count(kHourlyLoads, 0) * hour_s);
  for (int hour = 0; hour < std::ssize(kHourlyLoads); ++hour) {
    if (kHourlyLoads[hour] == 0) continue;
    MergeTraces(
        trace,
        workload.GenerateTrace(kHourlyLoads[hour] * peak_rate, hour_s, hour),
        hour * hour_s);
  }
  return trace;
}

// Returns the mean resident experts, in copies of the model.
double GetMeanCopyCount(const CaseResult& result) {
  return result.Get("/server/expert_gb_seconds") * 1e9 /
         result.Get("/server/model_expert_bytes") /
         result.output.result.settings.window.GetSeconds();
}

absl::Status RunDayCase(ScenarioRunner& runner, const Trace& trace,
                        bool has_locality) {
  const std::string name = has_locality ? "with locality" : "without locality";
  if (!runner.IsSelected(name)) return absl::OkStatus();

  const Window window = {0,
                         runner.Scale(kSecondsPerHour) * kHourlyLoads.size()};
  MemoryTracker tracker(runner.GetIdleTimeout());
  ASSIGN_OR_RETURN(
      const CaseResult result,
      runner.RunCase({.name = name,
                      .cluster = {.has_locality = has_locality,
                                  .flags = {"--expert-hosts=4"}},
                      .trace = trace,
                      .window = window,
                      .on_snapshot = [&](const ServerSnapshot& snapshot) {
                        tracker.AddSnapshot(snapshot);
                      }}));
  // No deployment survives a host failure with less than two resident copies.
  const double always_resident =
      2 * result.Get("/server/model_expert_bytes") / 1e9 * window.GetSeconds();
  const double expert_gb_seconds = result.Get("/server/expert_gb_seconds");
  const MemoryTotals& totals = tracker.totals();
  runner.AddFigure(
      name,
      json::object{
          {"expert_gb_seconds", expert_gb_seconds},
          {"always_resident_gb_seconds", always_resident},
          {"over_always_resident", expert_gb_seconds / always_resident},
          {"oracle_gb_seconds", totals.oracle_gb_seconds},
          {"over_oracle", Divide(expert_gb_seconds, totals.oracle_gb_seconds)},
          {"timeout_oracle_gb_seconds", totals.timeout_oracle_gb_seconds},
          {"all_processes_gb_seconds", totals.process_gb_seconds}});
  if (!has_locality) return absl::OkStatus();
  runner.ExpectAtMost("expert GB-seconds over always resident",
                      expert_gb_seconds / always_resident, 0.6);
  runner.ExpectAtLeast("good fraction", result.Get("/good_fraction"),
                       kMinGoodFraction);
  return absl::OkStatus();
}

}  // namespace

Case BuildQuietNightCase(const ScenarioRunner& runner, const std::string& name,
                         const ClusterSpec& cluster) {
  const Window window = {0, runner.Scale(300)};
  return {name, cluster, GenerateNightTrace(runner, window.end_s), window};
}

absl::Status RunQuietNight(ScenarioRunner& runner) {
  std::vector<std::pair<std::string, ClusterSpec>> variants = {
      {"default", {}},
      {"idle timeout / 12", {.idle_timeout_s = runner.GetIdleTimeout() / 12}}};
  for (const int block_size : runner.options().block_sizes) {
    variants.push_back(
        {fmt::format("block size {}", block_size), {.block_size = block_size}});
  }
  json::array rows;
  for (const auto& [name, cluster] : variants) {
    if (!runner.IsSelected(name)) continue;
    ASSIGN_OR_RETURN(
        const CaseResult result,
        runner.RunCase(BuildQuietNightCase(runner, name, cluster)));
    if (name == variants.front().first) {
      runner.ExpectAtMost("mean resident copies of the experts",
                          GetMeanCopyCount(result), 0.5);
      runner.ExpectAtLeast("good fraction", result.Get("/good_fraction"), 1);
    }
    rows.push_back(json::object{
        {"case", name},
        {"mean_resident_copies", GetMeanCopyCount(result)},
        {"final_resident_copies", result.Get("/server/resident_bytes") /
                                      result.Get("/server/model_expert_bytes")},
        {"block_loads", result.Get("/server/block_loads")}});
  }
  runner.AddFigure("residency", rows);
  return absl::OkStatus();
}

absl::Status RunOfficeDay(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity,
                   runner.GetCapacity({.flags = {"--expert-hosts=4"}}));
  const Trace trace = GenerateDayTrace(runner, kPeakLoadFraction * capacity);
  RETURN_IF_ERROR(RunDayCase(runner, trace, /*has_locality=*/true));
  return RunDayCase(runner, trace, /*has_locality=*/false);
}

}  // namespace moeserve::bench
