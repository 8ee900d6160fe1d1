#ifndef MOESERVE_BENCH_OFFICE_LOAD_H_
#define MOESERVE_BENCH_OFFICE_LOAD_H_

#include <array>
#include <cmath>
#include <vector>

#include "bench/trace.h"

namespace moeserve::bench {

inline constexpr int kHoursPerDay = 24;
inline constexpr int kRampStartHour = 6;
inline constexpr int kRampEndHour = 10;

// Returns the load of an office day relative to its peak. The mean is 0.43.
inline double GetOfficeLoad(double hour) {
  constexpr std::array<double, kHoursPerDay> kLoads = {
      0.03, 0.03, 0.03, 0.03, 0.03, 0.03, 0.03, 0.27, 0.52, 0.76, 1,    0.95,
      0.7,  0.85, 1,    1,    0.9,  0.75, 0.55, 0.38, 0.25, 0.14, 0.07, 0.03};
  const int index = hour;
  return std::lerp(kLoads[index % kHoursPerDay],
                   kLoads[(index + 1) % kHoursPerDay], hour - index);
}

inline std::vector<RateStep> MakeOfficeRateSteps(double peak_rate,
                                                 double seconds_per_hour) {
  constexpr int kStepsPerHour = 10;
  std::vector<RateStep> steps(size_t{kHoursPerDay} * kStepsPerHour);
  for (size_t index = 0; index < steps.size(); ++index) {
    steps[index] = {index * seconds_per_hour / kStepsPerHour,
                    peak_rate * GetOfficeLoad((index + 0.5) / kStepsPerHour)};
  }
  return steps;
}

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_OFFICE_LOAD_H_
