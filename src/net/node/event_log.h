#ifndef MOESERVE_NET_NODE_EVENT_LOG_H_
#define MOESERVE_NET_NODE_EVENT_LOG_H_

#include <spdlog/spdlog.h>

#include <array>
#include <string>
#include <utility>

#include "base/clock.h"
#include "net/node/metrics.h"

namespace moeserve {

// Counts a kind of event by its cause, and logs at most one line per second for
// each cause. `Cause` is an enum whose last value is kCount. Not thread-safe.
template <typename Cause>
class EventLog {
 public:
  static constexpr size_t kCauseCount = static_cast<size_t>(Cause::kCount);

  // The series is `moeserve_<name>_total{cause}`. Lines start with `title`.
  EventLog(prometheus::Registry& registry, const std::string& name,
           const std::string& help, const char* title,
           const std::array<const char*, kCauseCount>& cause_names)
      : title_(title) {
    for (size_t index = 0; index < kCauseCount; ++index) {
      entries_[index] = {cause_names[index],
                         &AddCounter(registry, name + "_total", help,
                                     {{"cause", cause_names[index]}})};
    }
  }

  template <typename... Arguments>
  void Record(Cause cause, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    Entry& entry = entries_[static_cast<size_t>(cause)];
    entry.counter->Increment();
    const TimePoint now = Clock::now();
    if (now < entry.next_log_time) return;
    entry.next_log_time = now + std::chrono::seconds(1);
    spdlog::info("{} cause={} total={} {}", title_, entry.name, GetCount(cause),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  int64_t GetCount(Cause cause) const {
    return entries_[static_cast<size_t>(cause)].counter->Value();
  }

 private:
  struct Entry {
    const char* name = nullptr;
    prometheus::Counter* counter = nullptr;
    TimePoint next_log_time = TimePoint::min();
  };

  const char* const title_;
  std::array<Entry, kCauseCount> entries_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_NODE_EVENT_LOG_H_
