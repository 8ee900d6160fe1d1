#ifndef MOESERVE_BASE_CONTENTION_MONITOR_H_
#define MOESERVE_BASE_CONTENTION_MONITOR_H_

#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace moeserve {

// Decides whether a thread should poll. If another program uses its core, a
// polling thread waits for whole time slices, but a sleeping one preempts that
// program when it wakes.
class ContentionMonitor {
 public:
  explicit ContentionMonitor(
      std::function<Duration()> get_cpu_time = GetThreadCpuTime)
      : get_cpu_time_(std::move(get_cpu_time)) {}

  // Call it between polls.
  bool ShouldPoll(TimePoint now);

  // Call it when the thread sleeps, which is not contention.
  void RecordSleep() { window_start_time_.reset(); }

 private:
  const std::function<Duration()> get_cpu_time_;
  std::optional<TimePoint> window_start_time_;
  Duration window_start_cpu_time_{};
  Duration backoff_{};
  TimePoint resume_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_CONTENTION_MONITOR_H_
