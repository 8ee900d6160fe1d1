#ifndef MOESERVE_BENCH_SIMULATION_SHARED_VMS_H_
#define MOESERVE_BENCH_SIMULATION_SHARED_VMS_H_

#include "bench/simulation/simulation.h"

// Models of VMs on shared hosts; see docs/simulation.md. Call each
// function once, after setting the scenario's seed, window and machines.
namespace moeserve::simulation {

// Sets the network's costs, and gives each worker its own stable delay. A fifth
// of the workers are also slower and have steal time.
void UseSharedVms(Scenario& scenario);

// Like UseSharedVms(), on hosts that other guests overload. Speeds differ by up
// to a factor of two, delays come in episodes of seconds, and whole
// VMs stall. `mean_steal_fraction` is the mean over all workers.
void UseBusyVms(Scenario& scenario, double mean_steal_fraction);

// Keeps one worker in 14 at half speed with 4 ms more in each round trip.
// Another one follows after 10 to 40 s.
void AddNoiseEpisodes(Scenario& scenario);

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SHARED_VMS_H_
