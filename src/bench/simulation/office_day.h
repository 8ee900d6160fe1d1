#ifndef MOESERVE_BENCH_SIMULATION_OFFICE_DAY_H_
#define MOESERVE_BENCH_SIMULATION_OFFICE_DAY_H_

#include "bench/simulation/cluster_simulator.h"

namespace moeserve {

// Runs a day at one minute per hour: five hours with a request every 10 s,
// three at 3% of the peak, and office hours with a lunch dip. Returns the mean
// number of resident copies of the experts.
double RunOfficeDay(ClusterSimulator& simulator, double peak_stream_count);

}  // namespace moeserve

#endif  // MOESERVE_BENCH_SIMULATION_OFFICE_DAY_H_
