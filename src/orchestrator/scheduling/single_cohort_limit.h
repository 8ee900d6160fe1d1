#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SINGLE_COHORT_LIMIT_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SINGLE_COHORT_LIMIT_H_

#include <limits>

#include "base/clock.h"

namespace moeserve {

// Measures the decode cost up to which one cohort meets the target pass time.
// A second cohort shortens a pass, but reads all experts again. Not
// thread-safe.
class SingleCohortLimit {
 public:
  // `pass_time` is that of one cohort with all streams.
  void RecordPass(double cost, Duration pass_time, Duration target_pass_time);

  // Raises the limit slowly while `cost` exceeds it, because there are no
  // samples then.
  void AdvanceTime(double cost, double elapsed_seconds);

  double max_cost() const { return max_cost_; }

 private:
  double max_cost_ = std::numeric_limits<double>::infinity();
  int late_pass_count_ = 0;  // Consecutive.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SINGLE_COHORT_LIMIT_H_
