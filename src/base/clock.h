#ifndef MOESERVE_BASE_CLOCK_H_
#define MOESERVE_BASE_CLOCK_H_

#include <chrono>
#include <cstdint>
#include <ctime>

namespace moeserve {

// Monotonic time. Policy classes take `now` as a parameter and never read it.
struct Clock : std::chrono::steady_clock {
  static time_point now() {
    return simulated_now != nullptr ? *simulated_now : steady_clock::now();
  }

  // Set while a SimulatedTime exists on this thread.
  static constinit inline thread_local const time_point* simulated_now =
      nullptr;
};
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double ToMilliseconds(Duration duration) {
  return ToSeconds(duration) * 1e3;
}

constexpr Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(seconds));
}

// Returns the wall clock in seconds. In simulated time, that is Clock.
inline int64_t GetUnixTime() {
  if (Clock::simulated_now == nullptr) return std::time(nullptr);
  return std::chrono::floor<std::chrono::seconds>(
             Clock::now().time_since_epoch())
      .count();
}

// Does not advance in simulated time.
inline Duration GetThreadCpuTime() {
  if (Clock::simulated_now != nullptr) return Duration::zero();
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_CLOCK_H_
