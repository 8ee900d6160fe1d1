#ifndef MOESERVE_CONTROLLER_WORKERS_WORKER_COUNT_POLICY_H_
#define MOESERVE_CONTROLLER_WORKERS_WORKER_COUNT_POLICY_H_

#include "controller/autoscaling/sliding_maximum.h"

namespace moeserve {

// Rounds a noisy load to a number of workers, with one of slack. After a
// significant change of the load, the number follows it for a settling time:
// upward at once, and downward after `stop_delay`. Then it stays fixed, so a
// constant load near a threshold changes nothing.
class WorkerCountPolicy {
 public:
  explicit WorkerCountPolicy(Duration stop_delay)
      : stop_delay_(stop_delay), peak_load_(stop_delay) {}

  // The arguments are as in DemandEstimate.
  int Update(double load, double relative_error, TimePoint now);

 private:
  Duration stop_delay_;
  SlidingMaximum peak_load_;
  double settled_load_ = 0;  // The moving average at `settling_deadline_`.
  TimePoint settling_deadline_;
  TimePoint update_time_;
  int loaded_count_ = 1;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_WORKER_COUNT_POLICY_H_
