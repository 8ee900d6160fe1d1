#ifndef MOESERVE_BENCH_SIMULATION_SCENARIO_VALIDATION_H_
#define MOESERVE_BENCH_SIMULATION_SCENARIO_VALIDATION_H_

#include "bench/simulation/simulation.h"

namespace moeserve::simulation {

// Returns InvalidArgument if the parts of `scenario` do not fit each other or
// the model.
absl::Status ValidateScenario(const Scenario& scenario,
                              const ModelConfig& config);

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SCENARIO_VALIDATION_H_
