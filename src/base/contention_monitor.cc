#include "base/contention_monitor.h"

#include <algorithm>

namespace moeserve {
namespace {

// Long enough that a single preemption of 10 ms is not contention.
constexpr Duration kContentionWindow = std::chrono::milliseconds(32);
// Doubles with each consecutive contended window.
constexpr Duration kMinPollBackoff = std::chrono::milliseconds(20);
constexpr Duration kMaxPollBackoff = std::chrono::seconds(1);

}  // namespace

bool ContentionMonitor::ShouldPoll(TimePoint now) {
  if (now < resume_time_) return false;
  if (window_start_time_ && now - *window_start_time_ < kContentionWindow)
    return true;
  const Duration wait_time = get_wait_time_();
  if (window_start_time_) {
    if (wait_time - window_start_wait_time_ >
        max_wait_fraction_ * (now - *window_start_time_)) {
      backoff_ = std::clamp(2 * backoff_, kMinPollBackoff, kMaxPollBackoff);
      resume_time_ = now + backoff_;
      window_start_time_.reset();
      return false;
    }
    backoff_ = {};
  }
  window_start_time_ = now;
  window_start_wait_time_ = wait_time;
  return true;
}

}  // namespace moeserve
