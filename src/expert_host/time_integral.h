#ifndef MOESERVE_EXPERT_HOST_TIME_INTEGRAL_H_
#define MOESERVE_EXPERT_HOST_TIME_INTEGRAL_H_

#include <prometheus/counter.h>

#include "base/clock.h"

namespace moeserve {

// Adds the integral of a step function over seconds to a counter.
class TimeIntegral {
 public:
  explicit TimeIntegral(prometheus::Counter& counter) : counter_(counter) {}

  void SetValue(double value, TimePoint now) {
    counter_.Increment(value_ * ToSeconds(now - update_time_));
    value_ = value;
    update_time_ = now;
  }

  void UpdateCounter(TimePoint now) { SetValue(value_, now); }

 private:
  prometheus::Counter& counter_;
  double value_ = 0;
  TimePoint update_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_TIME_INTEGRAL_H_
