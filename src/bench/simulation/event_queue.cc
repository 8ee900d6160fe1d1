#include "bench/simulation/event_queue.h"

#include <algorithm>
#include <utility>

#include "bench/simulation/process.h"

namespace moeserve::simulation {

// Production code uses the epoch to mean "long ago".
EventQueue::EventQueue(uint64_t seed)
    : SimulatedTime(TimePoint(std::chrono::hours(1))), random_(seed) {}

void EventQueue::Schedule(TimePoint time, Action action) {
  if (free_action_indices_.empty()) {
    free_action_indices_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t index = free_action_indices_.back();
  free_action_indices_.pop_back();
  actions_[index] = std::move(action);
  events_.push({std::max(time, Clock::now()), next_sequence_number_++, index});
}

void EventQueue::RunUntil(TimePoint end_time) {
  while (!events_.empty() && events_.top().time <= end_time) {
    const Event event = events_.top();
    events_.pop();
    Action action = std::move(actions_[event.action_index]);
    free_action_indices_.push_back(event.action_index);
    set_now(event.time);
    action();
  }
  set_now(end_time);
}

void EventQueue::StartTimer(boost::asio::io_context& event_loop, TimePoint time,
                            std::weak_ptr<TimerHandler> handler) {
  Schedule(time, [&process = GetProcess(event_loop),
                  handler = std::move(handler)]() mutable {
    if (handler.expired()) return;
    process.Post([weak_handler = std::move(handler)] {
      if (const auto pending = weak_handler.lock())
        std::exchange(*pending, nullptr)({});
    });
  });
}

Duration EventQueue::DrawExponential(Duration mean) {
  return FromSeconds(ToSeconds(mean) *
                     std::exponential_distribution()(random_));
}

}  // namespace moeserve::simulation
