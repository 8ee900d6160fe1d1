#include "net/http/time_sliced_queue.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace moeserve {

void TimeSlicedQueue::AddTask(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  if (!std::exchange(is_slice_scheduled_, true)) ScheduleSlice();
}

void TimeSlicedQueue::ScheduleSlice() {
  boost::asio::post(event_loop_, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->RunSlice();
  });
}

void TimeSlicedQueue::RunSlice() {
  const TimePoint deadline = Clock::now() + time_slice_;
  do {
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    task();
  } while (!tasks_.empty() && Clock::now() < deadline);
  is_slice_scheduled_ = !tasks_.empty();
  if (is_slice_scheduled_) ScheduleSlice();
}

}  // namespace moeserve
