#include "orchestrator/scheduling/cost_window.h"

#include <algorithm>

namespace moeserve {
namespace {

// The fraction of the error that is corrected per pass of all cohorts.
constexpr double kGain = 0.3;
// Bounds one sample, so that a single stall does not collapse the window.
constexpr double kMinSampleRatio = 0.7;
constexpr double kMaxSampleRatio = 2;
constexpr double kMinCongestedFraction = 0.25;

}  // namespace

void CostWindow::RecordPass(double cohort_cost, double in_flight_cost,
                            Duration pass_time, Duration target_pass_time) {
  // Pass time has a fixed part, so below the target this is a lower bound of
  // the right size, and above the target an upper bound.
  const double estimate =
      in_flight_cost * ToSeconds(target_pass_time) / ToSeconds(pass_time);
  const bool is_congested =
      pass_time > target_pass_time && in_flight_cost > GetMinCongestedCost();
  if (estimate < size_ && !is_congested) return;
  const double sample =
      std::clamp(estimate, kMinSampleRatio * size_, kMaxSampleRatio * size_);
  const double weight = kGain * std::min(1.0, cohort_cost / in_flight_cost);
  size_ = std::max(min_size_, size_ + weight * (sample - size_));
}

double CostWindow::GetMinCongestedCost() const {
  return kMinCongestedFraction * size_;
}

}  // namespace moeserve
