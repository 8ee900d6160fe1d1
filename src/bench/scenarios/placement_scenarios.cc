#include <fmt/format.h>

#include <array>
#include <cmath>

#include "base/status_macros.h"
#include "bench/scenarios/host_balance.h"
#include "bench/scenarios/replica_tracker.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

constexpr double kLoadFraction = 0.6;
constexpr double kMaxHostImbalance = 1.15;
constexpr double kAdaptationSeconds = 10;
// With fewer hosts, static striping gives each so many hot experts that they
// may average out.
constexpr int kMinSkewedHostCount = 16;

const ClusterSpec kPackingCluster = {.flags = {"--expert-hosts=5"}};
const ClusterSpec kCluster = ClusterSpec::WithHosts(5);

// Traffic that flows for `active_s` at the start of each period.
struct TrafficPattern {
  const char* name;
  double active_s;
  double period_s;
};

struct PlacementVariant {
  const char* name;
  const char* flag;
  bool is_defended = true;
};

constexpr std::array<PlacementVariant, 3> kPlacementVariants = {
    {{"defense off", kStaticPlacementFlag, false},
     {"whole layers", "--controller-flag=--replication=whole-layer"},
     {"hot blocks", "--controller-flag=--replication=hot-blocks"}}};

// Runs `run_case` under `variant`, and checks the balance during `window`.
absl::StatusOr<CaseResult> RunBalanceCase(ScenarioRunner& runner, Case run_case,
                                          const PlacementVariant& variant,
                                          Window window) {
  const std::string name = run_case.name;
  const Deployment* deployment = nullptr;
  HostBalance balance(window);
  run_case.cluster = run_case.cluster.With({variant.flag});
  run_case.prepare = [&](ScenarioCluster& cluster) {
    deployment = &cluster.deployment();
    return absl::OkStatus();
  };
  run_case.on_snapshot =
      [&, on_snapshot = run_case.on_snapshot](const ServerSnapshot& snapshot) {
        balance.AddSnapshot(*deployment, snapshot);
        if (on_snapshot) on_snapshot(snapshot);
      };
  ASSIGN_OR_RETURN(CaseResult result, runner.RunCase(std::move(run_case)));
  runner.AddFigure(
      name,
      json::object{
          {"busiest_host_time_over_mean", balance.GetBusyTimeRatio()},
          {"resident_copies", result.Get("/server/resident_bytes") /
                                  result.Get("/server/model_expert_bytes")},
          {"bytes_per_token", result.Get("/server/bytes_per_token")},
          {"call_messages_per_token",
           result.Get("/server/call_messages_per_token")},
          {"hot_8_percent_share", result.Get("/server/hot_8_percent_share")}});
  for (const auto& [measure, ratio] :
       {std::pair("calls", balance.GetCallRatio()),
        std::pair("CPU time", balance.GetCpuTimeRatio())}) {
    const std::string target =
        fmt::format("{}: busiest host's {} over mean", name, measure);
    if (variant.is_defended) {
      runner.ExpectAtMost(target, ratio, kMaxHostImbalance);
    } else if (balance.GetHostCount() >= kMinSkewedHostCount) {
      runner.ExpectAtLeast(target, ratio, kMaxHostImbalance);
    } else {
      runner.AddFigure(target, ratio);
    }
  }
  return result;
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
          .RunCase(
              {.name = name,
               .cluster = is_defended
                              ? kPackingCluster
                              : kPackingCluster.With(
                                    {"--controller-flag=--scale-down-delay=1"}),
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
    runner.ExpectAtLeast(name + ": moves per block in the second half",
                         moves_per_block, 1);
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

  const ClusterSpec cluster =
      MakeEqualHostCluster(host_count, runner.server_cores().size());
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity(cluster));
  const Window window = runner.GetWindow();
  const Trace trace = runner.GenerateSteadyTrace(
      runner.options().workload, kLoadFraction * capacity, window);
  for (const PlacementVariant& variant : kPlacementVariants) {
    RETURN_IF_ERROR(
        RunBalanceCase(
            runner,
            {.name = fmt::format("{} hosts, {}", host_count, variant.name),
             .cluster = cluster,
             .trace = trace,
             .window = window,
             .snapshot_interval_s = window.GetSeconds()},
            variant, window)
            .status());
  }
  return absl::OkStatus();
}

absl::Status RunCollapseCase(ScenarioRunner& runner, const std::string& name,
                             const ClusterSpec& cluster, double rate,
                             const PlacementVariant& variant) {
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
  ASSIGN_OR_RETURN(
      const CaseResult result,
      RunBalanceCase(runner,
                     {.name = name,
                      .cluster = cluster,
                      .trace = std::move(trace),
                      .window = window,
                      .on_snapshot =
                          [&](const ServerSnapshot& snapshot) {
                            tracker.AddSnapshot(snapshot);
                          },
                      .snapshot_interval_s = 0.5},
                     variant, {adapted_s, adapted_s + kAdaptationSeconds}));
  if (!variant.is_defended) return absl::OkStatus();
  runner.ExpectAtMost(
      fmt::format("{}: replicas that took calls while loading", name),
      tracker.stats().premature_replica_count, 0);
  runner.ExpectAtLeast(fmt::format("{}: good fraction", name),
                       result.Get("/good_fraction"), 0.95);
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
  for (const int host_count : {5, kMinSkewedHostCount}) {
    if (!runner.IsSelected(fmt::format("{} hosts", host_count))) continue;
    const ClusterSpec cluster =
        MakeEqualHostCluster(host_count, runner.server_cores().size());
    ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity(cluster));
    for (const PlacementVariant& variant : kPlacementVariants) {
      RETURN_IF_ERROR(RunCollapseCase(
          runner, fmt::format("{} hosts, {}", host_count, variant.name),
          cluster, kLoadFraction * capacity, variant));
    }
  }
  return absl::OkStatus();
}

}  // namespace moeserve::bench
