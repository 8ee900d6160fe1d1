#include <fmt/format.h>

#include <cmath>
#include <optional>

#include "base/status_macros.h"
#include "scenarios/replica_tracker.h"
#include "scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

constexpr double kLoadFraction = 0.6;
constexpr double kMaxHostImbalance = 1.15;
constexpr double kAdaptationSeconds = 10;

const ClusterSpec kPackingCluster = {.flags = {"--expert-hosts=5"}};
const ClusterSpec kCluster = ClusterSpec::WithHosts(5);

// Traffic that flows for `active_s` at the start of each period.
struct TrafficPattern {
  const char* name;
  double active_s;
  double period_s;
};

void ExpectBalance(ScenarioRunner& runner, const std::string& name,
                   const json::value& server) {
  for (const char* measure : {"calls", "time"}) {
    runner.ExpectAtMost(
        fmt::format("{}: busiest host's {} over mean", name, measure),
        GetJsonNumber(server,
                      fmt::format("/busiest_host_{}_over_mean", measure)),
        kMaxHostImbalance);
  }
}

absl::Status RunStabilityCase(ScenarioRunner& runner, double rate,
                              const TrafficPattern& pattern, bool is_defended) {
  const std::string name =
      fmt::format("{}, defense {}", pattern.name, is_defended ? "on" : "off");
  if (!runner.IsSelected(name)) return absl::OkStatus();

  const Window window = {0, runner.Scale(600)};
  Trace trace = runner.CreateWorkload(runner.options().workload)
                    .GenerateTrace(rate, window.end_s);
  std::erase_if(trace, [&](const TraceRequest& request) {
    return std::fmod(request.arrival_s, runner.Scale(pattern.period_s)) >=
           runner.Scale(pattern.active_s);
  });
  ReplicaTracker tracker;
  RETURN_IF_ERROR(
      runner
          .RunCase({.name = name,
                    .cluster =
                        is_defended
                            ? kPackingCluster
                            : kPackingCluster.With(
                                  {"--controller-flag=--scale-down-delay=0.1"}),
                    .trace = std::move(trace),
                    .window = window,
                    .on_snapshot =
                        [&](const ServerSnapshot& snapshot) {
                          tracker.AddSnapshot(snapshot);
                        }})
          .status());
  const ReplicaStats& stats = tracker.stats();
  double late_change_count = 0;
  for (const auto& [time_s, count] : stats.placement_change_counts) {
    if (time_s >= window.end_s / 2) late_change_count += count;
  }
  const double moves_per_block = Divide(late_change_count, stats.block_count);
  if (!is_defended) {
    runner.AddFigure(name + ": moves per block", moves_per_block);
    return absl::OkStatus();
  }
  runner.ExpectAtMost(
      fmt::format("{}: moves per block in the second half", pattern.name),
      moves_per_block, 1);
  // Each load is seen up to one snapshot interval late.
  runner.ExpectAtLeast(
      fmt::format("{}: shortest reload interval, s", pattern.name),
      stats.min_reload_interval_s, runner.GetIdleTimeout() - 1);
  return absl::OkStatus();
}

absl::Status RunSkewCases(ScenarioRunner& runner, int host_count) {
  if (!runner.IsSelected(fmt::format("{} hosts", host_count)))
    return absl::OkStatus();

  const ClusterSpec cluster = ClusterSpec::WithHosts(host_count);
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity(cluster));
  const Window window = runner.GetWindow();
  const Trace trace = runner.GenerateSteadyTrace(
      runner.options().workload, kLoadFraction * capacity, window);
  const std::vector<std::pair<std::string, ClusterSpec>> variants = {
      {"defense off", cluster.With({kStaticPlacementFlag})},
      {"whole layers",
       cluster.With({"--controller-flag=--replication=whole-layer"})},
      {"hot blocks",
       cluster.With({"--controller-flag=--replication=hot-blocks"})}};
  for (const auto& [variant, variant_cluster] : variants) {
    const std::string name = fmt::format("{} hosts, {}", host_count, variant);
    ASSIGN_OR_RETURN(const CaseResult result,
                     runner.RunCase({name, variant_cluster, trace, window}));
    const double imbalance = result.Get("/server/busiest_host_time_over_mean");
    runner.AddFigure(
        name, json::object{{"busiest_host_time_over_mean", imbalance},
                           {"busiest_host_calls_over_mean",
                            result.Get("/server/busiest_host_calls_over_mean")},
                           {"call_messages_per_token",
                            result.Get("/server/call_messages_per_token")},
                           {"hot_8_percent_share",
                            result.Get("/server/hot_8_percent_share")}});
    if (variant == variants.front().first) continue;
    ExpectBalance(runner, name, result.report.at("server"));
  }
  return absl::OkStatus();
}

absl::Status RunCollapseCase(ScenarioRunner& runner, double rate,
                             bool is_defended) {
  const Window window = runner.GetWindow();  // Starts with the collapse.
  WorkloadOptions one_topic = runner.options().workload;
  one_topic.topic_count = 1;
  Trace trace = runner.CreateWorkload(runner.options().workload)
                    .GenerateTrace(rate, window.start_s, /*trace_index=*/1);
  MergeTraces(
      trace,
      runner.GenerateSteadyTrace(one_topic, rate, {0, window.GetSeconds()}),
      window.start_s);

  // Balance is measured over the 10 s that follow the time to adapt.
  const double adapted_s =
      window.start_s + std::min(kAdaptationSeconds, window.GetSeconds() / 2);
  ReplicaTracker tracker;
  std::optional<ServerSnapshot> adapted;
  json::value balance;
  const auto on_snapshot = [&](const ServerSnapshot& snapshot) {
    tracker.AddSnapshot(snapshot);
    if (snapshot.time_s < adapted_s) return;
    if (!adapted) adapted = snapshot;
    if (snapshot.time_s <= adapted_s + kAdaptationSeconds) {
      balance = SummarizeServer(*adapted, snapshot);
    }
  };
  ASSIGN_OR_RETURN(
      const CaseResult result,
      runner.RunCase({.name = is_defended ? "defense on" : "defense off",
                      .cluster = is_defended
                                     ? kCluster
                                     : kCluster.With({kStaticPlacementFlag}),
                      .trace = std::move(trace),
                      .window = window,
                      .on_snapshot = on_snapshot,
                      .snapshot_interval_s = 0.5}));
  const double imbalance =
      GetJsonNumber(balance, "/busiest_host_time_over_mean");
  if (!is_defended) {
    runner.AddFigure("busiest host, defense off", imbalance);
    return absl::OkStatus();
  }
  ExpectBalance(runner, "after 10 s", balance);
  runner.ExpectAtMost("replicas that took calls while loading",
                      tracker.stats().premature_replica_count, 0);
  runner.ExpectAtLeast("good fraction", result.Get("/good_fraction"), 0.95);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunReplicaStability(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity(kCluster));
  const double rate = kLoadFraction * capacity;
  const TrafficPattern on_off = {"on and off", 30, 60};
  RETURN_IF_ERROR(
      RunStabilityCase(runner, rate, on_off, /*is_defended=*/false));
  for (const TrafficPattern& pattern :
       {on_off, {"steady", 600, 600}, {"every 65 s", 2, 65}}) {
    RETURN_IF_ERROR(
        RunStabilityCase(runner, rate, pattern, /*is_defended=*/true));
  }
  return absl::OkStatus();
}

absl::Status RunSkew(ScenarioRunner& runner) {
  // Fewer hosts than the 24 layers, and more. Neither count divides them
  // evenly.
  RETURN_IF_ERROR(RunSkewCases(runner, 7));
  return RunSkewCases(runner, 30);
}

absl::Status RunTopicCollapse(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity(kCluster));
  RETURN_IF_ERROR(RunCollapseCase(runner, kLoadFraction * capacity, false));
  return RunCollapseCase(runner, kLoadFraction * capacity, true);
}

}  // namespace moeserve::bench
