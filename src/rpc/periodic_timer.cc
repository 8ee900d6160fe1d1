#include "rpc/periodic_timer.h"

#include <boost/asio/steady_timer.hpp>
#include <utility>

namespace moeserve {

struct PeriodicTimer::State : std::enable_shared_from_this<State> {
  State(boost::asio::io_context& event_loop, Duration period,
        std::function<void()> on_expiry)
      : timer(event_loop), interval(period), callback(std::move(on_expiry)) {}

  void ScheduleExpiry() {
    timer.expires_after(interval);
    timer.async_wait([weak_state = weak_from_this()](auto /*error*/) {
      if (const std::shared_ptr<State> state = weak_state.lock()) {
        state->ScheduleExpiry();
        state->callback();
      }
    });
  }

  boost::asio::steady_timer timer;
  Duration interval;
  std::function<void()> callback;
};

PeriodicTimer::PeriodicTimer(boost::asio::io_context& event_loop,
                             Duration interval, std::function<void()> callback)
    : state_(
          std::make_shared<State>(event_loop, interval, std::move(callback))) {
  state_->ScheduleExpiry();
}

}  // namespace moeserve
