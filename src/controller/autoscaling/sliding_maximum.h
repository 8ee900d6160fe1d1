#ifndef MOESERVE_CONTROLLER_AUTOSCALING_SLIDING_MAXIMUM_H_
#define MOESERVE_CONTROLLER_AUTOSCALING_SLIDING_MAXIMUM_H_

#include <deque>
#include <utility>

#include "base/clock.h"

namespace moeserve {

class SlidingMaximum {
 public:
  explicit SlidingMaximum(Duration window) : window_(window) {}

  // Returns the maximum of the values of the last window.
  double AddValue(double value, TimePoint now) {
    while (!peaks_.empty() && peaks_.back().second <= value) peaks_.pop_back();
    peaks_.emplace_back(now, value);
    while (now - peaks_.front().first > window_) peaks_.pop_front();
    return peaks_.front().second;
  }

 private:
  Duration window_;
  // Ascending in time and descending in value.
  std::deque<std::pair<TimePoint, double>> peaks_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_AUTOSCALING_SLIDING_MAXIMUM_H_
