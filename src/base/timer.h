#ifndef MOESERVE_BASE_TIMER_H_
#define MOESERVE_BASE_TIMER_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cassert>
#include <memory>
#include <optional>
#include <utility>

#include "absl/functional/any_invocable.h"
#include "base/clock.h"

namespace moeserve {

using TimerHandler = absl::AnyInvocable<void(boost::system::error_code)>;

// Replaces Clock and every Timer of the constructing thread while it exists.
class SimulatedTime {
 public:
  SimulatedTime(const SimulatedTime&) = delete;
  SimulatedTime& operator=(const SimulatedTime&) = delete;

  // Returns null if this thread uses real time.
  static SimulatedTime* GetCurrent() { return current_; }

  // At `time`, moves out of `handler` and calls it on `event_loop`, unless the
  // pointer has expired.
  virtual void StartTimer(boost::asio::io_context& event_loop, TimePoint time,
                          std::weak_ptr<TimerHandler> handler) = 0;

 protected:
  explicit SimulatedTime(TimePoint start_time) : now_(start_time) {
    assert(current_ == nullptr);
    current_ = this;
    Clock::simulated_now = &now_;
  }
  virtual ~SimulatedTime() {
    current_ = nullptr;
    Clock::simulated_now = nullptr;
  }

  void set_now(TimePoint now) { now_ = now; }

 private:
  static constinit inline thread_local SimulatedTime* current_ = nullptr;
  TimePoint now_;
};

// A boost::asio::steady_timer that follows Clock, also in simulated time.
// Supports one pending wait.
class Timer {
 public:
  explicit Timer(boost::asio::io_context& event_loop)
      : event_loop_(&event_loop) {
    if (SimulatedTime::GetCurrent() == nullptr) real_timer_.emplace(event_loop);
  }
  Timer(boost::asio::io_context& event_loop, Duration delay)
      : Timer(event_loop) {
    expires_after(delay);
  }
  Timer(Timer&&) = default;
  Timer& operator=(Timer&&) = default;
  ~Timer() = default;

  // NOLINTBEGIN(readability-identifier-naming): the names are Asio's.
  TimePoint expiry() const { return expiry_; }
  void expires_after(Duration delay) { expires_at(Clock::now() + delay); }

  void expires_at(TimePoint time) {
    expiry_ = time;
    if (real_timer_) {
      real_timer_->expires_at(time);
    } else {
      cancel();
    }
  }

  template <typename Handler>
  void async_wait(Handler handler) {
    if (real_timer_) {
      real_timer_->async_wait(std::move(handler));
      return;
    }
    simulated_wait_ = std::make_shared<TimerHandler>(std::move(handler));
    SimulatedTime::GetCurrent()->StartTimer(*event_loop_, expiry_,
                                            simulated_wait_);
  }

  void cancel() {
    if (real_timer_) {
      real_timer_->cancel();
    } else if (const auto wait = std::move(simulated_wait_); wait && *wait) {
      boost::asio::post(*event_loop_, [handler = std::move(*wait)]() mutable {
        handler(boost::asio::error::operation_aborted);
      });
    }
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  boost::asio::io_context* event_loop_;
  TimePoint expiry_;
  std::optional<boost::asio::steady_timer> real_timer_;
  std::shared_ptr<TimerHandler> simulated_wait_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_TIMER_H_
