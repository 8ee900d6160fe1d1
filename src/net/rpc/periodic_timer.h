#ifndef MOESERVE_NET_RPC_PERIODIC_TIMER_H_
#define MOESERVE_NET_RPC_PERIODIC_TIMER_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "base/clock.h"

namespace moeserve {

// Calls `callback` on the event loop every `interval` until it is destroyed.
// The callback may destroy the timer.
class PeriodicTimer {
 public:
  enum class Phase {
    kFromStart,
    // Expires at multiples of `interval` on the system clock, so that many
    // timers, and the messages that they send, share one wake-up. The first
    // interval may be shorter. A `phase_key` shifts the multiples by that many
    // clock ticks, so that timers with random keys cause no burst.
    kAligned,
  };

  PeriodicTimer(boost::asio::io_context& event_loop, Duration interval,
                std::function<void()> callback, Phase phase = Phase::kFromStart,
                uint64_t phase_key = 0);
  PeriodicTimer(const PeriodicTimer&) = delete;
  PeriodicTimer& operator=(const PeriodicTimer&) = delete;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

// Returns the delay from `time` to the next multiple of `interval`. Skips a
// multiple that is very near, since a timer may have expired just before it.
Duration GetAlignedDelay(Duration time, Duration interval);

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_PERIODIC_TIMER_H_
