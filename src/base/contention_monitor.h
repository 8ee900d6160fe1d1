#ifndef MOESERVE_BASE_CONTENTION_MONITOR_H_
#define MOESERVE_BASE_CONTENTION_MONITOR_H_

#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace moeserve {

// Decides whether a thread should poll. If another program uses its core, a
// polling thread waits for whole time slices, but a sleeping one preempts that
// program when it wakes. See journal/design/contention-detection.md.
class ContentionMonitor {
 public:
  // `get_wait_time` returns the total time that the thread has waited for its
  // core, which is contended above `max_wait_fraction` of the time.
  ContentionMonitor(double max_wait_fraction,
                    std::function<Duration()> get_wait_time)
      : max_wait_fraction_(max_wait_fraction),
        get_wait_time_(std::move(get_wait_time)) {}

  // Call it between polls.
  bool ShouldPoll(TimePoint now);

 private:
  const double max_wait_fraction_;
  const std::function<Duration()> get_wait_time_;
  std::optional<TimePoint> window_start_time_;
  Duration window_start_wait_time_{};
  Duration backoff_{};
  TimePoint resume_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_CONTENTION_MONITOR_H_
