// Runs the real control plane against a simulated cluster. See
// journal/design/manual.md for the meaning of the counters.

#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include "bench/office_load.h"
#include "bench/simulation/cluster_simulator.h"
#include "bench/simulation/fleet_simulator.h"
#include "bench/simulation/office_day.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;

constexpr double kMaxImbalance = 1.15;

// Returns the simulated seconds until all live hosts carry a balanced load.
double RunUntilBalanced(ClusterSimulator& simulator, const Traffic& traffic) {
  const TimePoint start_time = simulator.now();
  do {
    simulator.Run(ClusterSimulator::kStep, traffic);
  } while (simulator.GetImbalance(/*only_used_hosts=*/true) > kMaxImbalance &&
           simulator.now() - start_time < 60s);
  return ToSeconds(simulator.now() - start_time);
}

// Returns the simulated seconds until the last change of the placement.
double RunUntilSettled(ClusterSimulator& simulator, const Traffic& traffic) {
  const TimePoint start_time = simulator.now();
  TimePoint change_time = start_time;
  while (simulator.now() - change_time < 10s &&
         simulator.now() - start_time < 300s) {
    const int change_count = simulator.stats().placement_change_count;
    simulator.Run(ClusterSimulator::kStep, traffic);
    if (simulator.stats().placement_change_count != change_count) {
      change_time = simulator.now();
    }
  }
  return ToSeconds(change_time - start_time);
}

// 500 machines: a cold start at 100,000 streams, a minute of steady load, and
// the loss of an expert host.
void SimulateLargeCluster(benchmark::State& state) {
  SimulationOptions options{.host_count = 160,
                            .orchestrator_count = 318,
                            .gateway_count = 20,
                            .controller_count = 2,
                            .tenant_count = 400};
  options.host.thread_count = 8;
  options.placement.replication = static_cast<Replication>(state.range(0));
  const Traffic traffic{.stream_count = 100'000};
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    ClusterSimulator simulator(options);
    auto& counters = state.counters;
    simulator.Run(1s, {});
    counters["cold_start_settle_s"] = RunUntilSettled(simulator, traffic);
    counters["cold_start_sent_MB"] =
        simulator.stats().controller_sent_bytes / 1e6;

    const SimulationStats before = simulator.stats();
    simulator.Run(60s, traffic);
    const SimulationStats after = simulator.stats();
    counters["serving_hosts"] = simulator.CountServingHosts();
    counters["imbalance"] = simulator.GetImbalance(/*only_used_hosts=*/true);
    counters["copies"] = simulator.GetResidentCopies();
    counters["steady_changes"] =
        after.placement_change_count - before.placement_change_count;
    counters["heartbeat_MB_per_s"] =
        (after.heartbeat_bytes - before.heartbeat_bytes) / 60e6;
    counters["controller_cores"] =
        ToSeconds(after.controller_time - before.controller_time) / 60;
    counters["table_kB"] = simulator.controller(0).table().ByteSizeLong() / 1e3;

    simulator.KillNode(simulator.GetRoutedPlacement()[0][0].host);
    counters["host_loss_settle_s"] = RunUntilSettled(simulator, traffic);
    counters["host_loss_sent_MB"] = (simulator.stats().controller_sent_bytes -
                                     after.controller_sent_bytes) /
                                    1e6;
    counters["max_update_ms"] =
        ToMilliseconds(simulator.stats().max_update_time);
    counters["connections_per_controller"] = simulator.nodes().size();
    counters["connections_per_host"] =
        options.orchestrator_count + options.controller_count;
  }
}
BENCHMARK(SimulateLargeCluster)
    ->ArgName("replication")
    ->DenseRange(0, 1)
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// Balance and memory under skew, and the reaction to a topic collapse.
void SimulateSkew(benchmark::State& state) {
  SimulationOptions options{.host_count = static_cast<int>(state.range(0))};
  options.placement.replication = static_cast<Replication>(state.range(1));
  options.placement.layout.block_size = state.range(2);
  options.placement.autoscaler.min_host_count = options.host_count;
  const double stream_count = 100.0 * options.host_count;
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    ClusterSimulator simulator(options);
    simulator.Run(70s, {stream_count});
    simulator.Run(10s, {stream_count});
    state.counters["imbalance"] = simulator.GetImbalance();
    state.counters["copies"] = simulator.GetResidentCopies();
    state.counters["collapse_balanced_s"] =
        RunUntilBalanced(simulator, {stream_count, /*topic_count=*/1});
  }
}
BENCHMARK(SimulateSkew)
    ->ArgNames({"hosts", "replication", "block_size"})
    ->ArgsProduct({{5, 16, 30, 61}, {0, 1, 2}, {1, 4}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

void SimulateOfficeDay(benchmark::State& state) {
  SimulationOptions options{.host_count = static_cast<int>(state.range(0))};
  options.placement.autoscaler.spare_policy =
      static_cast<SparePolicy>(state.range(1));
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    ClusterSimulator simulator(options);
    state.counters["mean_copies"] =
        RunOfficeDay(simulator, 150.0 * options.host_count);
    state.counters["changes"] = simulator.stats().placement_change_count;
    state.counters["repeated_loads"] = simulator.CountRepeatedLoads();
  }
}
BENCHMARK(SimulateOfficeDay)
    ->ArgNames({"hosts", "spares"})
    ->ArgsProduct({{4, 16}, {1, 2}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// See docs/autoscaling.md.
void SimulateAutoscaledDay(benchmark::State& state) {
  spdlog::set_level(spdlog::level::off);
  const double peak_rate = state.range(0);
  const int seconds_per_hour = state.range(1);
  const double seconds = bench::kHoursPerDay * seconds_per_hour;
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    const int static_count = FindStaticWorkerCount(peak_rate, /*seed=*/1);
    FleetSimulator simulator(static_count * 3 / 2, 2 + static_count / 25,
                             /*should_autoscale=*/true, /*seed=*/1);
    const auto [totals, ramp_good_fraction] =
        RunFleetDay(simulator, peak_rate, seconds_per_hour);
    auto& counters = state.counters;
    counters["static_workers"] = static_count;
    counters["over_static"] = totals.worker_seconds / seconds / static_count;
    counters["good"] = 1 - totals.refused_count / totals.request_count;
    counters["ramp_good"] = ramp_good_fraction;
    counters["broken_streams"] = totals.broken_stream_count;
    counters["mean_copies"] = totals.copy_seconds / seconds;
    counters["peak_copies"] = totals.peak_copy_count;
    counters["starts_and_stops"] = totals.operation_count;
  }
}
BENCHMARK(SimulateAutoscaledDay)
    ->ArgNames({"rate", "hour"})
    ->ArgsProduct({{55, 110, 300, 1400}, {300, 3600}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// From the given rate to seven times that in two minutes, with ten seeds.
void SimulateSevenfoldRamp(benchmark::State& state) {
  spdlog::set_level(spdlog::level::off);
  const double rate = state.range(0);
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    for (int seed = 0; seed < 10; ++seed) {
      FleetSimulator simulator(4 + 4 * rate, 2 + rate / 4,
                               /*should_autoscale=*/true, seed,
                               std::chrono::seconds(state.range(1)));
      const double refused_fraction = RunSevenfoldRamp(simulator, rate);
      state.counters["mean_refused"] += refused_fraction / 10;
      state.counters["max_refused"] =
          std::max<double>(state.counters["max_refused"], refused_fraction);
      state.counters["final_workers"] += simulator.CountRunningWorkers() / 10.0;
    }
  }
}
BENCHMARK(SimulateSevenfoldRamp)
    ->ArgNames({"rate", "start"})
    ->ArgsProduct({{6, 60}, {20, 60}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

// Ten loads near the given one, each for 30 minutes after 10 of settling.
void SimulateConstantLoads(benchmark::State& state) {
  spdlog::set_level(spdlog::level::off);
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    for (int seed = 0; seed < 10; ++seed) {
      const double rate = state.range(0) * (1 + 0.03 * seed);
      FleetSimulator simulator(4 + rate / 2, 2 + rate / 8,
                               /*should_autoscale=*/true, seed);
      simulator.Run(600, rate);
      const int settled_count = simulator.totals().operation_count;
      simulator.Run(1800, rate);
      const int change_count =
          simulator.totals().operation_count - settled_count;
      state.counters["runs_with_changes"] += change_count > 0;
      state.counters["starts_and_stops"] += change_count;
    }
  }
}
BENCHMARK(SimulateConstantLoads)
    ->ArgName("rate")
    ->ArgsProduct({{8, 25, 55, 300}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace moeserve
