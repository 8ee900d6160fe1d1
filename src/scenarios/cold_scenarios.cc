#include "base/status_macros.h"
#include "scenarios/replica_tracker.h"
#include "scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

constexpr int kStampedeRequestCount = 50;
constexpr int kStampedePromptLength = 100;

// A block of `large` then holds 302 MB, and takes 2 s to load.
const ClusterSpec kSlowLoadCluster = {
    .block_size = 64,
    .flags = {"--expert-host-flag=--fault-load-bandwidth=150MB"}};

// Returns requests of different tenants that all arrive at time zero.
Trace GenerateBurst(const ScenarioRunner& runner, int request_count,
                    double prompt_length) {
  WorkloadOptions options = runner.options().workload;
  options.prompt_mean = prompt_length;
  options.output_mean = 8;
  options.prompt_sigma = options.output_sigma = 0;
  const Workload workload = runner.CreateWorkload(options);
  Trace trace;
  for (int i = 0; i < request_count; ++i) {
    trace.push_back(
        workload.GenerateTenantRequest(i % options.tenant_count, i));
  }
  return trace;
}

double GetFirstTokenSeconds(const CaseResult& result) {
  const RequestRecord& record = result.output.records.front();
  return record.token_times_s.empty() ? INFINITY : record.token_times_s.front();
}

absl::Status RunStampedeCase(ScenarioRunner& runner, bool is_defended) {
  // Admission would otherwise refuse most of the burst.
  ClusterSpec cluster =
      kSlowLoadCluster.With({"--orchestrators=3", "--expert-hosts=4",
                             "--orchestrator-flag=--first-token-limit=1000"});
  if (!is_defended) {
    cluster = cluster.With({"--orchestrator-flag=--no-load-awareness"});
  }
  const std::string name = is_defended ? "defense on" : "defense off";
  ReplicaTracker tracker;
  ASSIGN_OR_RETURN(
      const CaseResult result,
      runner.RunCase({.name = name,
                      .cluster = cluster,
                      .trace = GenerateBurst(runner, kStampedeRequestCount,
                                             kStampedePromptLength),
                      .window = {0, 20},
                      .on_snapshot =
                          [&](const ServerSnapshot& snapshot) {
                            tracker.AddSnapshot(snapshot);
                          },
                      .snapshot_interval_s = 0.25}));
  const double loads_per_block =
      Divide(result.Get("/server/block_loads"), tracker.stats().block_count);
  runner.AddFigure(name,
                   json::object{{"loads_per_block", loads_per_block},
                                {"most_copies", tracker.stats().max_copy_count},
                                {"hedges", result.Get("/server/hedges")},
                                {"last_ttft_ms", result.Get("/ttft_ms/max")}});
  if (!is_defended) return absl::OkStatus();
  runner.ExpectAtMost("loads per block", loads_per_block, 2);
  runner.ExpectAtMost("most copies of a block", tracker.stats().max_copy_count,
                      2);
  runner.ExpectAtMost("hedges", result.Get("/server/hedges"), 0);
  runner.ExpectAtMost("retries", result.Get("/server/retries"), 0);
  runner.ExpectAtLeast("completed requests", result.CountCompletedRequests(),
                       kStampedeRequestCount);
  return absl::OkStatus();
}

}  // namespace

Case BuildColdStartCase(const ScenarioRunner& runner, const std::string& name,
                        const ClusterSpec& cluster) {
  return {name, cluster, GenerateBurst(runner, 1, 1000), {0, 1}};
}

absl::Status RunColdStampede(ScenarioRunner& runner) {
  RETURN_IF_ERROR(RunStampedeCase(runner, /*is_defended=*/false));
  return RunStampedeCase(runner, /*is_defended=*/true);
}

absl::Status RunColdStart(ScenarioRunner& runner) {
  const std::vector<std::tuple<std::string, ClusterSpec, double>> variants = {
      {"standard", {.preset = "standard"}, 1},
      {"slow loads, defense off",
       kSlowLoadCluster.With({"--orchestrator-flag=--no-cold-prefetch"}), 5},
      {"slow loads, defense on", kSlowLoadCluster, 5}};
  for (const auto& [name, cluster, limit_s] : variants) {
    if (!runner.IsSelected(name)) continue;
    ASSIGN_OR_RETURN(const CaseResult result,
                     runner.RunCase(BuildColdStartCase(runner, name, cluster)));
    const std::string target = name + ": first token, s";
    if (name.ends_with("off")) {
      runner.ExpectAtLeast(target, GetFirstTokenSeconds(result), limit_s);
    } else {
      runner.ExpectAtMost(target, GetFirstTokenSeconds(result), limit_s);
    }
  }
  return absl::OkStatus();
}

}  // namespace moeserve::bench
