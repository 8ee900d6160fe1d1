#include "bench/simulation/shared_vms.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace moeserve::simulation {
namespace {

constexpr double kFastVmQuantile = 1.0 / 3;
constexpr double kNoisyVmQuantile = 0.8;
// UseBusyVms() is fitted to a run with this mean steal time, and scales the
// delays in proportion.
constexpr double kFittedStealFraction = 0.14;
constexpr double kMeanStealBurstSeconds = 2e-3;
constexpr double kMeanEpisodeSeconds = 2;
// Of one VM. Half of the stalls last under 36 ms, and a ninth 0.1 to 0.2 s.
constexpr double kMeanStallIntervalSeconds = 40;
constexpr double kMinStallSeconds = 0.02;

// Returns a VM's part of an idle round trip, beyond the fastest VMs' 0.6 ms.
double GetAddedRoundTripSeconds(double quantile, std::mt19937_64& random) {
  if (quantile < kFastVmQuantile) return 0;
  return (quantile < kNoisyVmQuantile ? 0.7e-3 : 1.6e-3) +
         std::uniform_real_distribution(-0.2e-3, 0.2e-3)(random);
}

std::vector<int> ShuffleWorkers(const Scenario& scenario,
                                std::mt19937_64& random) {
  std::vector<int> workers(std::max(scenario.cluster.GetWorkerCount(), 0));
  std::iota(workers.begin(), workers.end(), 0);
  std::ranges::shuffle(workers, random);
  return workers;
}

// Returns what an overloaded host adds to a round trip, outside of episodes.
double GetBusyRoundTripSeconds(double quantile) {
  return quantile < 6.0 / 7 ? 1e-3 * std::max(0.6, quantile + 0.3) : 3.5e-3;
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
  const std::vector<int> workers = ShuffleWorkers(scenario, random);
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

void UseBusyVms(Scenario& scenario, double mean_steal_fraction) {
  NetworkOptions& network = scenario.cluster.network;
  network.median_delay = std::chrono::microseconds(300);
  network.delay_sigma = 0.3;
  network.cpu_seconds_per_message = 95e-6;
  network.cpu_seconds_per_byte = 2.5e-9;
  network.serial_fraction = 0.4;
  network.event_loop_seconds_per_message = 50e-6;

  std::mt19937_64 random(scenario.seed);
  const auto draw_uniform = [&](double min, double max) {
    return std::uniform_real_distribution(min, max)(random);
  };
  const auto draw_exponential = [&](double mean) {
    return std::exponential_distribution(1 / mean)(random);
  };
  const double severity = mean_steal_fraction / kFittedStealFraction;
  for (int rank = 0; const int worker : ShuffleWorkers(scenario, random)) {
    const double quantile = (rank++ + 0.5) / scenario.cluster.GetWorkerCount();
    scenario.slowdowns.push_back(
        {.worker_index = worker,
         .speed_factor = std::pow(0.5, quantile * quantile),
         .added_round_trip_s =
             0.2e-3 + severity * GetBusyRoundTripSeconds(quantile)});
    scenario.steal_times.push_back(
        {.worker_index = worker,
         .fraction = mean_steal_fraction * (0.1 + 1.8 * quantile),
         .burst_s = kMeanStealBurstSeconds,
         .has_random_bursts = true});
    for (double time_s = 0; time_s < scenario.GetEndSeconds();) {
      const double duration_s = draw_exponential(kMeanEpisodeSeconds);
      if (draw_uniform(0, 1) < 0.15 + 0.3 * quantile) {
        scenario.slowdowns.push_back(
            {.worker_index = worker,
             .added_round_trip_s =
                 severity * draw_exponential((0.5 + 1.5 * quantile) * 1e-3),
             .start_s = time_s,
             .duration_s = duration_s});
      }
      time_s += duration_s;
    }
    for (double time_s = draw_exponential(kMeanStallIntervalSeconds);
         time_s < scenario.GetEndSeconds();
         time_s += draw_exponential(kMeanStallIntervalSeconds)) {
      scenario.stalls.push_back(
          {.worker_index = worker,
           .duration_s = kMinStallSeconds / draw_uniform(0.1, 1),
           .period_s = 86400,
           .start_s = time_s});
    }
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
