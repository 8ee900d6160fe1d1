#ifndef MOESERVE_BASE_PROGRESS_COUNTER_H_
#define MOESERVE_BASE_PROGRESS_COUNTER_H_

#include <spdlog/spdlog.h>

#include <mutex>
#include <string>
#include <utility>

#include "base/clock.h"

namespace moeserve {

// Logs the progress of a long command, such as "3 of 24 layers checked", at
// most every 2 s. Thread-safe.
class ProgressCounter {
 public:
  ProgressCounter(std::string description, int total_count)
      : description_(std::move(description)), total_count_(total_count) {}

  void Increment() {
    const std::lock_guard lock(mutex_);
    ++count_;
    if (Clock::now() - log_time_ < std::chrono::seconds(2)) return;
    log_time_ = Clock::now();
    spdlog::info("{} of {} {}", count_, total_count_, description_);
  }

 private:
  const std::string description_;
  const int total_count_;
  std::mutex mutex_;
  int count_ = 0;
  TimePoint log_time_ = Clock::now();
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_PROGRESS_COUNTER_H_
