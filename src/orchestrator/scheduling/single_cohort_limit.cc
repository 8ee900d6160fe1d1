#include "orchestrator/scheduling/single_cohort_limit.h"

#include <algorithm>

namespace moeserve {
namespace {

// One late pass is usually a stall, which a split would not have avoided.
constexpr int kSplitLatePassCount = 2;
// The limit after late passes, as a fraction of their cost.
constexpr double kMinLateCostFraction = 0.85;
constexpr double kMaxLateCostFraction = 0.95;
constexpr double kLimitGrowthPerSecond = 0.05;

}  // namespace

void SingleCohortLimit::RecordPass(double cost, Duration pass_time,
                                   Duration target_pass_time) {
  const double ratio = ToSeconds(target_pass_time) / ToSeconds(pass_time);
  if (ratio >= 1) {
    late_pass_count_ = 0;
    max_cost_ = std::max(max_cost_, cost * ratio);
  } else if (++late_pass_count_ >= kSplitLatePassCount) {
    max_cost_ =
        cost * std::clamp(ratio, kMinLateCostFraction, kMaxLateCostFraction);
  }
}

void SingleCohortLimit::AdvanceTime(double cost, double elapsed_seconds) {
  if (cost > max_cost_)
    max_cost_ += cost * kLimitGrowthPerSecond * std::min(elapsed_seconds, 1.0);
}

}  // namespace moeserve
