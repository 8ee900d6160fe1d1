#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_COST_WINDOW_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_COST_WINDOW_H_

#include "base/clock.h"

namespace moeserve {

// A congestion window: the cost that may be in flight if a pass through all
// layers is to take `target_pass_time`. It is the orchestrator's measurement of
// the capacity that it has, expert hosts and network included.
class CostWindow {
 public:
  CostWindow(double initial_size, double min_size)
      : size_(initial_size), min_size_(min_size) {}

  // Records that a cohort of `cohort_cost` took `pass_time` while
  // `in_flight_cost` was in flight in total.
  void RecordPass(double cohort_cost, double in_flight_cost, Duration pass_time,
                  Duration target_pass_time);

  double size() const { return size_; }

  // A slow pass with less than this in flight is not caused by load.
  double GetMinCongestedCost() const;

 private:
  double size_;
  double min_size_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_COST_WINDOW_H_
