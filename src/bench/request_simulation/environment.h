#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_ENVIRONMENT_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_ENVIRONMENT_H_

#include <fmt/format.h>

#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>

#include "bench/simulation/event_queue.h"

namespace moeserve::request_simulation {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// How often each kind of event or outcome has occurred.
using Coverage = std::map<std::string, int64_t>;

struct Violation {
  std::string rule;
  std::string message;
};

struct SeedResult {
  std::optional<Violation> violation;  // The first one.
  std::string trace;                   // Up to the violation.
  Coverage coverage;
};

// The time, the randomness and the result of one seed.
class Environment {
 public:
  explicit Environment(uint64_t seed) : events_(seed) {}

  // Skips to `time`, from which the trace counts.
  void Start(TimePoint time) {
    events_.RunUntil(time);
    start_time_ = time;
  }

  void Schedule(Duration delay, simulation::Action action) {
    events_.Schedule(Clock::now() + delay, std::move(action));
  }

  bool DrawBool(double probability) {
    return std::bernoulli_distribution(probability)(events_.random());
  }
  // Both bounds are inclusive.
  int DrawInteger(int minimum, int maximum) {
    return std::uniform_int_distribution(minimum, maximum)(events_.random());
  }
  Duration DrawDuration(Duration minimum, Duration maximum) {
    return Duration(std::uniform_int_distribution(
        minimum.count(), maximum.count())(events_.random()));
  }
  template <typename Range>
  auto& DrawElement(Range& range) {
    return range[DrawInteger(0, std::ssize(range) - 1)];
  }

  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
    if (result_.violation) return;
    const auto output = std::back_inserter(result_.trace);
    fmt::format_to(output, "{:8.3f} ", ToSeconds(Clock::now() - start_time_));
    fmt::format_to(output, format, std::forward<Arguments>(arguments)...);
    result_.trace += '\n';
  }

  void Count(const std::string& event) { ++result_.coverage[event]; }

  // Records a violation of `rule` unless `condition` holds.
  template <typename... Arguments>
  void Require(bool condition, const char* rule,
               fmt::format_string<Arguments...> format,
               Arguments&&... arguments) {
    if (condition || result_.violation) return;
    std::string message =
        fmt::format(format, std::forward<Arguments>(arguments)...);
    Trace("VIOLATION {}: {}", rule, message);
    result_.violation = {rule, std::move(message)};
  }

  simulation::EventQueue& events() { return events_; }
  const SeedResult& result() const { return result_; }

 private:
  SeedResult result_;
  simulation::EventQueue events_;
  TimePoint start_time_;
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_ENVIRONMENT_H_
