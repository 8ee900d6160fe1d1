#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_REQUEST_SIMULATION_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_REQUEST_SIMULATION_H_

#include <cstdint>

#include "bench/request_simulation/environment.h"

namespace moeserve::request_simulation {

// The seeds from this one on have the scenario of DrawUndoScenario().
inline constexpr uint64_t kFirstUndoSeed = 1'000'000'000;

// Runs the scenario of `seed` in simulated time, and checks the promises of
// docs/guarantees.md. The first call replaces the default logger, so that a
// logged error is a violation. Thread-safe.
SeedResult SimulateSeed(uint64_t seed);

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_REQUEST_SIMULATION_H_
