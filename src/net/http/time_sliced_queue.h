#ifndef MOESERVE_NET_HTTP_TIME_SLICED_QUEUE_H_
#define MOESERVE_NET_HTTP_TIME_SLICED_QUEUE_H_

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/clock.h"

namespace moeserve {

// Runs tasks in order on an event loop. After each `time_slice` of them, the
// loop polls its sockets and runs its other ready handlers. Must be owned by a
// shared_ptr; destroying it discards the remaining tasks.
class TimeSlicedQueue : public std::enable_shared_from_this<TimeSlicedQueue> {
 public:
  TimeSlicedQueue(boost::asio::io_context& event_loop, Duration time_slice)
      : event_loop_(event_loop), time_slice_(time_slice) {}

  // The order holds for each `group_id`. Groups take turns.
  void AddTask(std::function<void()> task, int64_t group_id = 0);

 private:
  void ScheduleSlice();
  void RunSlice();

  boost::asio::io_context& event_loop_;
  const Duration time_slice_;
  // By group id. No queue is empty.
  std::map<int64_t, std::deque<std::function<void()>>> tasks_;
  size_t task_count_ = 0;
  int64_t last_group_id_ = 0;
  bool is_slice_scheduled_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_TIME_SLICED_QUEUE_H_
