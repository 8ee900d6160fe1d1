#ifndef MOESERVE_BENCH_PROGRESS_H_
#define MOESERVE_BENCH_PROGRESS_H_

#include <fmt/format.h>

#include <cstdio>
#include <utility>

#include "base/clock.h"

namespace moeserve::bench {

// Writes one line to stderr, which keeps stdout for the report.
template <typename... Arguments>
void PrintProgress(fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  fmt::print(stderr, "{}\n",
             fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Limits progress lines to one every 5 s.
class ProgressTimer {
 public:
  bool IsDue(TimePoint now) {
    if (now - last_time_ < std::chrono::seconds(5)) return false;
    last_time_ = now;
    return true;
  }

 private:
  TimePoint last_time_ = Clock::now();
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_PROGRESS_H_
