#ifndef MOESERVE_BENCH_SIMULATION_CPU_TIME_H_
#define MOESERVE_BENCH_SIMULATION_CPU_TIME_H_

#include <utility>

namespace moeserve::simulation {

// Production code runs in zero simulated time. The models of the kernels and
// the network add its cost here, and the core that ran it stays busy that long.
inline constinit thread_local double charged_cpu_seconds = 0;

// `seconds` is the time on a core of speed 1.
inline void ChargeCpuSeconds(double seconds) { charged_cpu_seconds += seconds; }

inline double TakeChargedCpuSeconds() {
  return std::exchange(charged_cpu_seconds, 0);
}

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_CPU_TIME_H_
