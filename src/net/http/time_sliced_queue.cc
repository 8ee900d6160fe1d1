#include "net/http/time_sliced_queue.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace moeserve {

void TimeSlicedQueue::AddTask(std::function<void()> task, int64_t group_id) {
  tasks_[group_id].push_back(std::move(task));
  ++task_count_;
  if (!std::exchange(is_slice_scheduled_, true)) ScheduleSlice();
}

void TimeSlicedQueue::ScheduleSlice() {
  boost::asio::post(event_loop_, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->RunSlice();
  });
}

void TimeSlicedQueue::RunSlice() {
  const TimePoint deadline = Clock::now() + time_slice_;
  // A task that adds its continuation yields, even if time remains.
  size_t remaining_count = task_count_;
  do {
    auto group = tasks_.upper_bound(last_group_id_);
    if (group == tasks_.end()) group = tasks_.begin();
    last_group_id_ = group->first;
    const std::function<void()> task = std::move(group->second.front());
    group->second.pop_front();
    if (group->second.empty()) tasks_.erase(group);
    --task_count_;
    task();
  } while (--remaining_count > 0 && Clock::now() < deadline);
  is_slice_scheduled_ = !tasks_.empty();
  if (is_slice_scheduled_) ScheduleSlice();
}

}  // namespace moeserve
