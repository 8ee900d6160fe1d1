#ifndef MOESERVE_BENCH_SIMULATION_ADMISSION_SIMULATOR_H_
#define MOESERVE_BENCH_SIMULATION_ADMISSION_SIMULATOR_H_

#include <cstdint>

#include "base/clock.h"

namespace moeserve {

struct AdmissionScenario {
  int orchestrator_count = 0;
  int streams_per_orchestrator = 0;  // The decode capacity.
  // The streams that 400 tenants of Zipf sizes offer.
  double regular_stream_count = 0;
  double flood_stream_count = 0;  // The streams that one more tenant offers.
  Duration duration = std::chrono::seconds(90);
  uint64_t seed = 1;
};

// Of the second half of the run.
struct AdmissionResult {
  double regular_refused_fraction = 0;
  double flood_refused_fraction = 0;
  double mean_stream_count = 0;
};

// Offers Poisson arrivals to real AdmissionPolicies, one per orchestrator. A
// request tries the less loaded of two random orchestrators, then the other.
AdmissionResult SimulateAdmission(const AdmissionScenario& scenario);

}  // namespace moeserve

#endif  // MOESERVE_BENCH_SIMULATION_ADMISSION_SIMULATOR_H_
