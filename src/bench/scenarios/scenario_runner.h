#ifndef MOESERVE_BENCH_SCENARIOS_SCENARIO_RUNNER_H_
#define MOESERVE_BENCH_SCENARIOS_SCENARIO_RUNNER_H_

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "bench/run.h"
#include "bench/scenarios/core_partition.h"
#include "bench/scenarios/scenario_cluster.h"

namespace moeserve::bench {

struct ScenarioOptions {
  std::string name;
  std::string preset;     // Empty selects the scenario's own.
  std::string selection;  // Empty selects all parts.
  std::vector<std::string> up_flags;
  std::filesystem::path work_directory;  // Empty selects a temporary one.
  // Multiplies all durations and the idle timeout, for a short trial run.
  double time_scale = 1;
  std::vector<int> block_sizes = {1, 2, 4, 8, 16, 32, 64};
  int max_worker_count = 0;  // 0 is one for each server core.
  WorkloadOptions workload;
  // `settings.rate` is the capacity, which is searched for if it is 0.
  RunOptions run;
};

// One run on a cluster of its own.
struct Case {
  std::string name;
  ClusterSpec cluster;
  Trace trace;
  Window window;
  double disconnect_time_s = INFINITY;  // See RunOptions.
  // Runs once the cluster is ready, before the load.
  std::function<absl::Status(ScenarioCluster&)> prepare;
  // Runs on its own thread until the load has been sent and checked.
  std::function<void(const Deployment&, const std::stop_token&)>
      run_in_background;
  std::function<void(const ServerSnapshot&)> on_snapshot;
  double snapshot_interval_s = 1;
  // Runs after the checks, while the cluster is still up.
  std::function<absl::Status(const Deployment&)> inspect;
};

struct CaseResult {
  // Returns the number at a JSON Pointer into the report.
  double Get(std::string_view path) const {
    return GetJsonNumber(report, path);
  }

  int64_t CountCompletedRequests() const {
    return std::ranges::count(output.records, Outcome::kCompleted,
                              &RequestRecord::outcome);
  }

  RunTotals Summarize(Window window) const {
    return SummarizeRecords(output.records, window,
                            output.result.settings.gap_limit_ms / 1e3);
  }

  RunOutput output;
  json::value report;
};

// Returns null for an infinity or NaN, which JSON cannot represent.
json::value ToJsonIfFinite(double number);

// Starts clusters, runs cases on them, and collects a scenario's report.
class ScenarioRunner {
 public:
  // `options.preset` and `options.work_directory` must be set. The cores are
  // divided into `partition_count` equal partitions, and every case gets one of
  // them, with at most `max_server_core_count` cores for its cluster.
  ScenarioRunner(ScenarioOptions options, int partition_count,
                 size_t max_server_core_count);

  const ScenarioOptions& options() const { return options_; }
  const CoreSet& server_cores() const {
    return partitions_.front().server_cores;
  }
  const CoreSet& client_cores() const {
    return partitions_.front().client_cores;
  }

  // Returns whether to run a part of the scenario that others do not need.
  bool IsSelected(const std::string& part_name) const {
    return part_name.find(options_.selection) != std::string::npos;
  }

  double Scale(double seconds) const { return seconds * options_.time_scale; }
  double GetIdleTimeout() const { return Scale(60); }
  // Returns 30 s of warm-up and then `seconds`, both scaled.
  Window GetWindow(double seconds = kMinMeasuredSeconds) const {
    return {Scale(30), Scale(30 + seconds)};
  }

  // Returns a workload with the scenario's seed.
  Workload CreateWorkload(const WorkloadOptions& workload) const {
    return {workload, options_.run.settings.seed};
  }

  // Returns a trace that lasts until the requests of `window` have ended.
  Trace GenerateSteadyTrace(const WorkloadOptions& workload, double rate,
                            Window window) const;

  absl::StatusOr<CaseResult> RunCase(Case run_case);

  // Runs each case on the partition with its index. All traces start at the
  // same time.
  absl::StatusOr<std::vector<CaseResult>> RunConcurrentCases(
      std::vector<Case> cases);

  // Searches for the highest passing rate, starting at `initial_rate` unless
  // that is 0, and reports the final run as a case.
  absl::StatusOr<json::value> SearchCase(const std::string& name,
                                         const ClusterSpec& spec,
                                         double initial_rate);

  // Returns the requests/s that `cluster` sustains.
  absl::StatusOr<double> GetCapacity(const ClusterSpec& cluster);

  void ExpectAtLeast(const std::string& name, double measured, double limit);
  void ExpectAtMost(const std::string& name, double measured, double limit);
  // Reports a figure that has no target.
  void AddFigure(const std::string& name, json::value value);

  json::object BuildReport() const;

 private:
  absl::StatusOr<std::unique_ptr<ScenarioCluster>> StartCluster(
      const std::string& case_name, ClusterSpec spec,
      int partition_index) const;
  RunOptions GetRunOptions(int partition_index) const;
  // Consumes `run_case.trace`. Thread-safe for different partitions.
  absl::StatusOr<CaseResult> ExecuteCase(
      Case& run_case, int partition_index,
      std::function<absl::Status()> wait_for_start) const;
  void AddCase(const std::string& name, const json::value& report);
  void AddTarget(const std::string& name, double measured,
                 const std::string& limit, bool is_met);

  ScenarioOptions options_;
  std::vector<CorePartition> partitions_;
  json::array targets_;
  json::object figures_;
  json::array cases_;
  json::object reports_;
  bool are_targets_met_ = true;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_SCENARIO_RUNNER_H_
