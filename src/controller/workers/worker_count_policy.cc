#include "controller/workers/worker_count_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace moeserve {
namespace {

constexpr int kSlackWorkerCount = 1;
// A significant change is this many standard errors, plus a fraction for the
// noise of the capacities.
constexpr double kSignificantErrorCount = 5;
constexpr double kMinSignificantFraction = 0.03;
constexpr double kMaxSignificantFraction = 0.35;
constexpr double kSettlingOverStopDelay = 2.5;
constexpr double kMaxWorkerLoad = 1e6;

}  // namespace

int WorkerCountPolicy::Update(double load, double relative_error,
                              TimePoint now) {
  load = std::min(load, kMaxWorkerLoad);
  const double peak = peak_load_.AddValue(load, now);
  const double seconds = ToSeconds(now - std::exchange(update_time_, now));
  const double tolerance = std::min(
      kMinSignificantFraction + kSignificantErrorCount * relative_error,
      kMaxSignificantFraction);
  if (std::abs(load - settled_load_) > tolerance * settled_load_) {
    settled_load_ = load;
    settling_deadline_ =
        now + FromSeconds(kSettlingOverStopDelay * ToSeconds(stop_delay_));
  }
  if (now < settling_deadline_) {
    settled_load_ = std::lerp(settled_load_, load,
                              -std::expm1(-seconds / ToSeconds(stop_delay_)));
    if (load > loaded_count_ ||
        peak * (1 + tolerance / 3) <= loaded_count_ - 1) {
      loaded_count_ = std::max<int>(std::ceil(peak), 1);
    }
  }
  return loaded_count_ + kSlackWorkerCount;
}

}  // namespace moeserve
