#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <tuple>
#include <utility>

#include "base/status_macros.h"
#include "bench/scenarios/block_stampede.h"
#include "bench/scenarios/replica_tracker.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

constexpr int kStampedeRequestCount = 50;
constexpr int kStampedePromptLength = 100;

// A block of `large` then holds 302 MB, and takes 2 s to load.
constexpr int kLoadBytesPerSecond = 150'000'000;
const ClusterSpec kSlowLoadCluster = {
    .block_size = 64,
    .flags = {fmt::format("--expert-host-flag=--fault-load-bandwidth={}",
                          kLoadBytesPerSecond)}};

// Less than the 5 MB of 5,000 tokens of `large`.
constexpr int kSmallQueueBytes = 4'000'000;
constexpr double kMaxWarmLatencyRiseMs = 10;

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

double GetFirstTokenSeconds(const RequestRecord& record) {
  return record.token_times_s.empty()
             ? INFINITY
             : record.token_times_s.front() - record.request.arrival_s;
}

struct BlockStampedeOutput {
  BlockStampedeResult calls;
  double drain_s = 0;
  double loads_per_copy = 0;
  int max_copy_count = 0;
  double max_queued_bytes = 0;
};

absl::StatusOr<BlockStampedeOutput> RunBlockStampedeCase(
    ScenarioRunner& runner, const std::string& name,
    const std::vector<std::string>& flags, bool is_defended) {
  BlockStampedeOutput output;
  absl::StatusOr<BlockStampedeResult> calls;
  std::atomic<bool> has_started = false;
  ReplicaTracker tracker;
  // Only one block is to be cold, so the others are not prefetched.
  const ExpertClientOptions options{.enable_load_awareness = is_defended,
                                    .enable_cold_prefetch = false};
  const auto send_calls = [&](const Deployment& deployment,
                              const std::stop_token& stop) {
    while (!has_started && !stop.stop_requested())
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    calls = RunBlockStampede(deployment, options,
                             runner.options().run.settings.seed);
  };
  const auto on_snapshot = [&](const ServerSnapshot& snapshot) {
    has_started = true;
    tracker.AddSnapshot(snapshot);
    output.max_queued_bytes =
        std::max(output.max_queued_bytes,
                 SumNodeField(snapshot, "/expert_host/queued_bytes"));
  };
  ASSIGN_OR_RETURN(
      const CaseResult result,
      runner.RunCase(
          {.name = name,
           .cluster = kSlowLoadCluster.With({"--expert-hosts=4"}).With(flags),
           .window = {0, 15},
           .run_in_background = send_calls,
           .on_snapshot = on_snapshot,
           .snapshot_interval_s = 0.125}));
  ASSIGN_OR_RETURN(output.calls, std::move(calls));
  const double block_bytes =
      result.Get("/server/model_expert_bytes") / tracker.stats().block_count;
  // No load ends sooner than this, and no copy is released within the case.
  output.drain_s = output.calls.duration_s - block_bytes / kLoadBytesPerSecond;
  output.loads_per_copy =
      Divide(result.Get("/server/block_loads"), tracker.stats().copy_count);
  output.max_copy_count = tracker.stats().max_copy_count;

  const Histogram& before = output.calls.warm_latency_before;
  const Histogram& during = output.calls.warm_latency_during;
  runner.AddFigure(
      name, json::object{{"most_copies", output.max_copy_count},
                         {"hedges", output.calls.hedge_count},
                         {"drain_s", output.drain_s},
                         {"most_queued_bytes", output.max_queued_bytes},
                         {"warm_p50_before_ms", before.GetPercentileMs(50)},
                         {"warm_p50_ms", during.GetPercentileMs(50)},
                         {"warm_p99_before_ms", before.GetPercentileMs(99)},
                         {"warm_p99_ms", during.GetPercentileMs(99)}});
  runner.ExpectAtMost(name + ": wrong rows", output.calls.wrong_row_count, 0);
  return output;
}

absl::Status RunColdBlockCases(ScenarioRunner& runner) {
  if (!runner.IsSelected("one block")) return absl::OkStatus();
  ASSIGN_OR_RETURN(const BlockStampedeOutput undefended,
                   RunBlockStampedeCase(runner, "one block, defense off", {},
                                        /*is_defended=*/false));
  runner.ExpectAtLeast("one block, defense off: most copies",
                       undefended.max_copy_count, 3);

  ASSIGN_OR_RETURN(const BlockStampedeOutput output,
                   RunBlockStampedeCase(runner, "one block, defense on", {},
                                        /*is_defended=*/true));
  runner.ExpectAtMost("one block: loads per replica", output.loads_per_copy, 1);
  runner.ExpectAtMost("one block: most copies", output.max_copy_count, 2);
  runner.ExpectAtMost("one block: hedges", output.calls.hedge_count, 0);
  runner.ExpectAtMost("one block: queue drained after the load, s",
                      output.drain_s, 1);
  runner.ExpectAtMost("one block: rise of the p99 of warm calls, ms",
                      output.calls.warm_latency_during.GetPercentileMs(99) -
                          output.calls.warm_latency_before.GetPercentileMs(99),
                      kMaxWarmLatencyRiseMs);

  ASSIGN_OR_RETURN(
      const BlockStampedeOutput limited,
      RunBlockStampedeCase(runner, "one block, small queue",
                           {fmt::format("--expert-host-flag=--queue-memory={}",
                                        kSmallQueueBytes)},
                           /*is_defended=*/true));
  runner.ExpectAtMost("one block: queued bytes over --queue-memory",
                      limited.max_queued_bytes / kSmallQueueBytes, 1);
  return absl::OkStatus();
}

absl::Status RunColdClusterCase(ScenarioRunner& runner, bool is_defended) {
  const std::string name =
      is_defended ? "all blocks, defense on" : "all blocks, defense off";
  if (!runner.IsSelected(name)) return absl::OkStatus();
  // Admission would otherwise refuse most of the burst.
  ClusterSpec cluster =
      kSlowLoadCluster.With({"--orchestrators=3", "--expert-hosts=4",
                             "--orchestrator-flag=--first-token-limit=1000"});
  if (!is_defended) {
    // Every host would otherwise load the whole model, which is 30 GB in all.
    cluster = cluster.With({"--orchestrator-flag=--no-load-awareness",
                            "--expert-host-flag=--memory-budget=5GB"});
  }
  ReplicaTracker tracker;
  // Up to the snapshot after the last one in which calls wait for a load.
  double waiting_hedge_count = 0;
  bool was_waiting = false;
  const auto on_snapshot = [&](const ServerSnapshot& snapshot) {
    tracker.AddSnapshot(snapshot);
    const bool is_waiting = tracker.stats().loading_server_count > 0;
    if (std::exchange(was_waiting, is_waiting) || is_waiting) {
      waiting_hedge_count =
          SumNodeField(snapshot, "/orchestrator/hedges_total");
    }
  };
  ASSIGN_OR_RETURN(
      const CaseResult result,
      runner.RunCase({.name = name,
                      .cluster = cluster,
                      .trace = GenerateBurst(runner, kStampedeRequestCount,
                                             kStampedePromptLength),
                      .window = {0, 20},
                      .on_snapshot = on_snapshot,
                      .snapshot_interval_s = 0.25}));
  const double loads_per_block =
      Divide(result.Get("/server/block_loads"), tracker.stats().block_count);
  runner.AddFigure(name,
                   json::object{{"loads_per_block", loads_per_block},
                                {"most_copies", tracker.stats().max_copy_count},
                                {"hedges", result.Get("/server/hedges")},
                                {"hedges_during_loads", waiting_hedge_count},
                                {"last_ttft_ms", result.Get("/ttft_ms/max")}});
  if (!is_defended) return absl::OkStatus();
  runner.ExpectAtMost("all blocks: loads per block", loads_per_block, 2);
  runner.ExpectAtMost("all blocks: most copies of a block",
                      tracker.stats().max_copy_count, 2);
  runner.ExpectAtMost("all blocks: hedges during loads", waiting_hedge_count,
                      0);
  runner.ExpectAtMost("all blocks: retries", result.Get("/server/retries"), 0);
  runner.ExpectAtLeast("all blocks: completed requests",
                       result.CountCompletedRequests(), kStampedeRequestCount);
  return absl::OkStatus();
}

}  // namespace

Case BuildColdStartCase(const ScenarioRunner& runner, const std::string& name,
                        const ClusterSpec& cluster) {
  return {name, cluster, GenerateBurst(runner, 1, 1000), {0, 1}};
}

absl::Status RunColdStampede(ScenarioRunner& runner) {
  RETURN_IF_ERROR(RunColdBlockCases(runner));
  RETURN_IF_ERROR(RunColdClusterCase(runner, /*is_defended=*/false));
  return RunColdClusterCase(runner, /*is_defended=*/true);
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
      runner.ExpectAtLeast(
          target, GetFirstTokenSeconds(result.output.records.front()), limit_s);
    } else {
      runner.ExpectAtMost(
          target, GetFirstTokenSeconds(result.output.records.front()), limit_s);
    }
  }
  return absl::OkStatus();
}

absl::Status RunMemoryBudget(ScenarioRunner& runner) {
  constexpr int kPromptCount = 10;
  // Leaves each prompt several times the time that it needs.
  const double interval_s = runner.Scale(5);
  Case run_case{
      .name = "300 MiB",
      .cluster = {.flags = {"--expert-hosts=1",
                            "--expert-host-flag=--memory-budget=300MiB"}},
      .trace = GenerateBurst(runner, kPromptCount, /*prompt_length=*/2000),
      .window = {0, kPromptCount * interval_s}};
  for (int index = 0; index < kPromptCount; ++index)
    run_case.trace[index].arrival_s = index * interval_s;
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase(std::move(run_case)));
  json::array first_token_seconds;
  for (const RequestRecord& record : result.output.records) {
    first_token_seconds.push_back(ToJsonIfFinite(GetFirstTokenSeconds(record)));
  }
  runner.AddFigure("first tokens, s", std::move(first_token_seconds));
  runner.ExpectAtLeast("completed requests", result.CountCompletedRequests(),
                       kPromptCount);
  // Prompts of different topics need different numbers of loads.
  runner.ExpectAtMost("first token of the tenth prompt over that of the first",
                      GetFirstTokenSeconds(result.output.records.back()) /
                          GetFirstTokenSeconds(result.output.records.front()),
                      1.25);
  return absl::OkStatus();
}

}  // namespace moeserve::bench
