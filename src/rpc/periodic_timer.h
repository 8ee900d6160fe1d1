#ifndef MOESERVE_RPC_PERIODIC_TIMER_H_
#define MOESERVE_RPC_PERIODIC_TIMER_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "base/clock.h"

namespace moeserve {

// Calls `callback` on the event loop every `interval` until it is destroyed.
// The callback may destroy the timer.
class PeriodicTimer {
 public:
  PeriodicTimer(boost::asio::io_context& event_loop, Duration interval,
                std::function<void()> callback);
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace moeserve

#endif  // MOESERVE_RPC_PERIODIC_TIMER_H_
