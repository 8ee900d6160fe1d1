#include "bench/simulation/shared_vms.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace moeserve::simulation {
namespace {

constexpr double kFastVmQuantile = 1.0 / 3;
constexpr double kNoisyVmQuantile = 0.8;

// Returns a VM's part of an idle round trip, beyond the fastest VMs' 0.6 ms.
double GetAddedRoundTripSeconds(double quantile, std::mt19937_64& random) {
  if (quantile < kFastVmQuantile) return 0;
  return (quantile < kNoisyVmQuantile ? 0.7e-3 : 1.6e-3) +
         std::uniform_real_distribution(-0.2e-3, 0.2e-3)(random);
}

}  // namespace

void UseSharedVms(Scenario& scenario) {
  NetworkOptions& network = scenario.cluster.network;
  network.median_delay = std::chrono::microseconds(300);
  network.delay_sigma = 0.3;
  network.cpu_seconds_per_message = 112e-6;
  network.cpu_seconds_per_byte = 3.6e-9;
  network.event_loop_seconds_per_message = 70e-6;

  std::mt19937_64 random(scenario.seed);
  std::vector<int> workers(std::max(scenario.cluster.GetWorkerCount(), 0));
  std::iota(workers.begin(), workers.end(), 0);
  std::ranges::shuffle(workers, random);
  for (size_t rank = 0; rank < workers.size(); ++rank) {
    const double quantile = (rank + 0.5) / workers.size();
    const bool is_noisy = quantile >= kNoisyVmQuantile;
    scenario.slowdowns.push_back(
        {.worker_index = workers[rank],
         .speed_factor = is_noisy ? 0.78 : 1,
         .added_round_trip_s = GetAddedRoundTripSeconds(quantile, random)});
    if (!is_noisy) continue;
    scenario.steal_times.push_back(
        {.worker_index = workers[rank], .fraction = 0.1, .burst_s = 1e-3});
  }
}

void AddNoiseEpisodes(Scenario& scenario) {
  const int worker_count = scenario.cluster.GetWorkerCount();
  std::mt19937_64 random(~scenario.seed);
  for (int index = 0; index < std::lround(worker_count / 14.0); ++index) {
    for (double time_s = 0; time_s < scenario.window.end_s;) {
      const double duration_s =
          std::uniform_real_distribution(10.0, 40.0)(random);
      scenario.slowdowns.push_back(
          {.worker_index = static_cast<int>(random() % worker_count),
           .speed_factor = 0.5,
           .added_round_trip_s = 4e-3,
           .start_s = time_s,
           .duration_s = duration_s});
      time_s += duration_s;
    }
  }
}

}  // namespace moeserve::simulation
