#ifndef MOESERVE_BENCH_SIMULATION_EVENT_QUEUE_H_
#define MOESERVE_BENCH_SIMULATION_EVENT_QUEUE_H_

#include <cstdint>
#include <queue>
#include <random>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/any_invocable.h"
#include "base/timer.h"

namespace moeserve::simulation {

class Process;

using Action = absl::AnyInvocable<void()>;

// Simulated time, and the only source of randomness. Events run in the order of
// their times, and then of their scheduling.
class EventQueue final : public SimulatedTime {
 public:
  explicit EventQueue(uint64_t seed);

  // A `time` in the past means now.
  void Schedule(TimePoint time, Action action);
  void RunUntil(TimePoint end_time);

  void StartTimer(boost::asio::io_context& event_loop, TimePoint time,
                  std::weak_ptr<TimerHandler> handler) override;

  void AddProcess(boost::asio::io_context& event_loop, Process& process) {
    processes_[&event_loop] = &process;
  }
  Process& GetProcess(boost::asio::io_context& event_loop) const {
    return *processes_.at(&event_loop);
  }

  Duration DrawExponential(Duration mean);
  std::mt19937_64& random() { return random_; }

 private:
  struct Event {
    bool operator>(const Event& other) const {
      return std::tie(time, sequence_number) >
             std::tie(other.time, other.sequence_number);
    }

    TimePoint time;
    uint64_t sequence_number;
    size_t action_index;
  };

  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;  // Outside the heap, which would move them.
  std::vector<size_t> free_action_indices_;
  uint64_t next_sequence_number_ = 0;
  absl::flat_hash_map<boost::asio::io_context*, Process*> processes_;
  std::mt19937_64 random_;
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_EVENT_QUEUE_H_
