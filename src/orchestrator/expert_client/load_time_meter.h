#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LOAD_TIME_METER_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LOAD_TIME_METER_H_

#include <chrono>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace moeserve {

// Measures how long calls wait for each expert that one host loads. Performs no
// I/O.
class LoadTimeMeter {
 public:
  void RecordLoadedExperts(int count) { expert_count_ += count; }

  // Call it every few milliseconds while a call waits on a load. After each
  // `interval` of waiting in which an expert was loaded, returns the mean time
  // per expert. An `interval` without waiting restarts the measurement.
  std::optional<Duration> RecordWait(TimePoint now, Duration interval) {
    const Duration elapsed = now - std::exchange(last_wait_time_, now);
    if (elapsed > interval) {
      wait_time_ = {};
      expert_count_ = 0;
    }
    if (elapsed <= kMaxWaitStep) wait_time_ += elapsed;
    if (wait_time_ < interval || expert_count_ == 0) return std::nullopt;
    return std::exchange(wait_time_, {}) / std::exchange(expert_count_, 0);
  }

 private:
  // In a longer step, no call waited or this process was paused.
  static constexpr Duration kMaxWaitStep = std::chrono::milliseconds(50);

  TimePoint last_wait_time_;
  Duration wait_time_{};
  int expert_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LOAD_TIME_METER_H_
