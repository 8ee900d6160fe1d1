#include <csignal>
#include <thread>

#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

constexpr double kTailLoadFraction = 0.5;
constexpr std::chrono::milliseconds kStall(100);

const ClusterSpec kTailCluster = ClusterSpec::WithHosts(4);

double GetStalledFraction(const CaseResult& result) {
  const Histogram gaps = result.output.result.totals.SumTenants().gap;
  return Divide(gaps.CountAbove(ToSeconds(kStall)), gaps.GetCount());
}

struct FaultResults {
  CaseResult defense_off;
  CaseResult defense_on;
};

// Runs one trace without the fault of `faulty`, then with it and the defenses
// off and on.
absl::StatusOr<FaultResults> CompareDefenses(ScenarioRunner& runner,
                                             Case faulty) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity(kTailCluster));
  faulty.window = runner.GetWindow();
  faulty.trace = runner.GenerateSteadyTrace(
      runner.options().workload, kTailLoadFraction * capacity, faulty.window);
  ASSIGN_OR_RETURN(
      const CaseResult healthy,
      runner.RunCase({"no fault", kTailCluster, faulty.trace, faulty.window}));

  FaultResults results;
  Case undefended = faulty;
  undefended.name = "defense off";
  undefended.cluster =
      faulty.cluster.With({"--orchestrator-flag=--no-hedging",
                           "--orchestrator-flag=--no-latency-routing"});
  ASSIGN_OR_RETURN(results.defense_off, runner.RunCase(std::move(undefended)));
  faulty.name = "defense on";
  ASSIGN_OR_RETURN(results.defense_on, runner.RunCase(std::move(faulty)));

  const CaseResult& defended = results.defense_on;
  runner.AddFigure("stalled tokens, no fault", GetStalledFraction(healthy));
  runner.AddFigure("stalled tokens, defense off",
                   GetStalledFraction(results.defense_off));
  // An overloaded baseline would make the rise of the gap look small.
  runner.ExpectAtLeast("good fraction, no fault", healthy.Get("/good_fraction"),
                       kMinGoodFraction);
  runner.ExpectAtMost("stalled tokens", GetStalledFraction(defended), 0.005);
  runner.ExpectAtMost("rise of p99 gap, ms",
                      defended.Get("/gap_ms/p99") - healthy.Get("/gap_ms/p99"),
                      10);
  runner.ExpectAtMost("extra call messages",
                      defended.Get("/server/hedge_fraction"), 0.05);
  runner.ExpectAtMost("extra expert calls",
                      defended.Get("/checks/executed_expert_calls") /
                              defended.Get("/checks/billed_expert_calls") -
                          1,
                      0.05);
  runner.ExpectAtLeast("good fraction", defended.Get("/good_fraction"),
                       kMinGoodFraction);
  return results;
}

void FreezeFirstHost(std::chrono::milliseconds period,
                     const Deployment& deployment,
                     const std::stop_token& stop) {
  const pid_t pid = deployment.FindProcess("expert-host").pid;
  while (!stop.stop_requested()) {
    kill(pid, SIGSTOP);
    std::this_thread::sleep_for(kStall);
    kill(pid, SIGCONT);
    std::this_thread::sleep_for(period - kStall);
  }
}

}  // namespace

absl::Status RunTailLatency(ScenarioRunner& runner) {
  const ClusterSpec cluster =
      kTailCluster.With({"--expert-host-flag=--fault-delay-fraction=0.01",
                         "--expert-host-flag=--fault-delay=0.1"});
  ASSIGN_OR_RETURN(const FaultResults results,
                   CompareDefenses(runner, {.cluster = cluster}));
  runner.ExpectAtLeast("stalled tokens, defense off",
                       GetStalledFraction(results.defense_off), 0.21);
  return absl::OkStatus();
}

absl::Status RunSlowHost(ScenarioRunner& runner) {
  const auto slow_down = [](ScenarioCluster& cluster) {
    return cluster.RestartProcess("expert-host", "--fault-slowdown=10");
  };
  return CompareDefenses(runner,
                         {.cluster = kTailCluster, .prepare = slow_down})
      .status();
}

absl::Status RunFreezingHost(ScenarioRunner& runner) {
  return CompareDefenses(runner,
                         {.cluster = kTailCluster,
                          .run_in_background = std::bind_front(
                              FreezeFirstHost, std::chrono::seconds(1))})
      .status();
}

absl::Status RunStallingHost(ScenarioRunner& runner) {
  constexpr int kStreamCount = 64;
  const Workload workload = runner.CreateWorkload(
      {.tenant_count = runner.options().workload.tenant_count,
       .prompt_mean = 20,
       .prompt_sigma = 0,
       .output_mean = 1000,
       .output_sigma = 0});
  // All streams start within the first second.
  Case run_case{.name = "64 streams",
                .cluster = {.flags = {"--expert-hosts=4"}},
                .window = {0, 1},
                .run_in_background = std::bind_front(
                    FreezeFirstHost, std::chrono::milliseconds(500))};
  for (int index = 0; index < kStreamCount; ++index) {
    run_case.trace.push_back(workload.GenerateRequest(index));
    run_case.trace.back().arrival_s = 1.0 * index / kStreamCount;
  }
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase(std::move(run_case)));
  const Histogram gaps = result.output.result.totals.SumTenants().gap;
  runner.ExpectAtLeast("completed requests", result.CountCompletedRequests(),
                       kStreamCount);
  runner.ExpectAtMost("gaps of 90 ms",
                      Divide(gaps.CountAbove(0.09), gaps.GetCount()), 0.005);
  return absl::OkStatus();
}

}  // namespace moeserve::bench
