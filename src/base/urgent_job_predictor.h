#ifndef MOESERVE_BASE_URGENT_JOB_PREDICTOR_H_
#define MOESERVE_BASE_URGENT_JOB_PREDICTOR_H_

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace moeserve {

// Predicts the next urgent job from the pauses between the earlier ones, which
// are regular because a decode cohort alternates between two processes. Not
// thread-safe.
class UrgentJobPredictor {
 public:
  // A job is due within `margin` of its predicted start.
  explicit UrgentJobPredictor(Duration margin) : margin_(margin) {}

  // Call it frequently; it learns from the changes of `is_running`.
  bool IsRunningOrDue(bool is_running, TimePoint now) {
    const bool was_running = std::exchange(was_running_, is_running);
    if (was_running) pause_start_time_ = now;
    const Duration error = now - pause_start_time_ - typical_pause_;
    // Bounded steps approach the median, which ignores the pause between
    // passes.
    if (is_running && !was_running)
      typical_pause_ += std::clamp(error, -margin_ / 8, margin_ / 8);
    return is_running || std::chrono::abs(error) < margin_;
  }

 private:
  const Duration margin_;
  bool was_running_ = false;
  TimePoint pause_start_time_;
  Duration typical_pause_{};
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_URGENT_JOB_PREDICTOR_H_
