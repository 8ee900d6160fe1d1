#ifndef MOESERVE_BENCH_SIMULATION_SIMULATION_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATION_H_

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "bench/run_result.h"
#include "bench/simulation/simulated_cluster.h"
#include "bench/simulation/traffic.h"

namespace moeserve::simulation {

// A hypervisor takes each core of a worker for `fraction` of the time.
struct StealTime {
  static constexpr int kAllWorkers = -1;

  int worker_index = kAllWorkers;
  double fraction = 0;
  double burst_s = 0;
  double start_s = -86400;  // By default, also while the nodes start.
  double duration_s = 2 * 86400;
  bool has_random_bursts = false;  // Exponential, with a mean of `burst_s`.
};

// The processes of a worker stop for `duration_s` in every `period_s`.
struct Stall {
  int worker_index = 0;
  double duration_s = 0;
  double period_s = 0;
  double start_s = 0;
};

// A worker stops, without closing its connections.
struct WorkerLoss {
  int worker_index = 0;
  double time_s = 0;
  double duration_s = 0;  // Zero if it never continues.
};

// A worker's cores and network are slower for `duration_s`. Slowdowns of one
// worker accumulate.
struct Slowdown {
  int worker_index = 0;
  double speed_factor = 1;
  double added_round_trip_s = 0;
  double start_s = 0;
  double duration_s = 86400;
};

// A worker keeps running, but reaches no other machine for `duration_s`.
struct Partition {
  int worker_index = 0;
  double start_s = 0;
  double duration_s = 0;
};

// A worker's reads take `time_factor` times longer for `duration_s`. With
// kHungFactor, none ends before that.
struct DiskSlowdown {
  static constexpr double kHungFactor = 1e9;

  int worker_index = 0;
  double time_factor = 1;
  double start_s = 0;
  double duration_s = 0;
};

struct Scenario {
  double GetEndSeconds() const { return window.end_s + overrun_s; }

  uint64_t seed = 1;
  // Requests arrive from time 0, when all experts are cold, until its end.
  bench::Window window{.start_s = 30, .end_s = 60};
  // If positive, they arrive for this much longer, as in `moeserve bench`, and
  // then all streams are cut off. Otherwise the last ones run at a lower load.
  double overrun_s = 0;
  ClusterOptions cluster;
  TrafficOptions traffic;
  std::vector<StealTime> steal_times;
  std::vector<Stall> stalls;
  std::vector<WorkerLoss> worker_losses;
  std::vector<Slowdown> slowdowns;
  std::vector<Partition> partitions;
  std::vector<DiskSlowdown> disk_slowdowns;
};

struct SimulationResult {
  // Output tokens/s per core that good requests received during the window.
  double GetGoodputPerCore() const;

  std::vector<bench::RequestRecord> records;
  std::vector<AdmissionRecord> admissions;  // One for each of `records`.
  // `run.violations` lists the broken invariants: wrong, missing or repeated
  // tokens, requests that never end, and resources held after the last request.
  bench::RunResult run;
  ClusterCounters window_counters;               // The increase in the window.
  std::vector<ClusterCounters> second_counters;  // The increase in each second.
  std::vector<wire::CapacityStatus> second_capacities;  // At each second's end.
};

// Runs until every request has ended. The result is a pure function of
// `scenario`. Fails if `scenario` is invalid.
absl::StatusOr<SimulationResult> Simulate(const Scenario& scenario);

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATION_H_
