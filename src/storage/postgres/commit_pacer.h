#ifndef MOESERVE_STORAGE_POSTGRES_COMMIT_PACER_H_
#define MOESERVE_STORAGE_POSTGRES_COMMIT_PACER_H_

#include <functional>
#include <memory>
#include <utility>

#include "base/timer.h"

namespace moeserve::postgres {

// Keeps a minimum interval between the transactions of one writer, so that more
// items share each commit. A transaction after an idle period starts at once.
class CommitPacer {
 public:
  // `on_due` runs on the loop when a refused transaction may start.
  CommitPacer(boost::asio::io_context& event_loop, std::function<void()> on_due)
      : timer_(event_loop),
        on_due_(std::make_shared<std::function<void()>>(std::move(on_due))) {}

  void set_interval(Duration interval) { interval_ = interval; }

  // Lets the next transaction start at once, as after a full batch.
  void SkipInterval() { start_time_ = TimePoint(); }

  // Lets the next transaction start after the items that the current handler of
  // the loop adds, instead of at the end of the interval.
  void ShortenInterval() {
    constexpr int kRemainderDivisor = 100;
    start_time_ = Clock::now() - interval_ + interval_ / kRemainderDivisor;
    timer_.cancel();
  }

  // Returns false if the caller must wait for `on_due`.
  bool TryStartCommit() {
    const TimePoint now = Clock::now();
    if (now >= start_time_ + interval_) {
      start_time_ = now;
      return true;
    }
    if (std::exchange(is_waiting_, true)) return false;
    timer_.expires_at(start_time_ + interval_);
    timer_.async_wait([this, weak_on_due = std::weak_ptr(on_due_)](
                          boost::system::error_code /*error*/) {
      const auto on_due = weak_on_due.lock();
      if (!on_due) return;
      is_waiting_ = false;
      (*on_due)();
    });
    return false;
  }

 private:
  Timer timer_;
  // Shared, because an expired timer runs its handler even after destruction.
  const std::shared_ptr<std::function<void()>> on_due_;
  Duration interval_{};
  TimePoint start_time_;
  bool is_waiting_ = false;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_COMMIT_PACER_H_
