#ifndef MOESERVE_NET_RPC_EVENT_LOOP_TESTING_H_
#define MOESERVE_NET_RPC_EVENT_LOOP_TESTING_H_

#include <boost/asio/io_context.hpp>

#include "absl/functional/function_ref.h"
#include "base/clock.h"

namespace moeserve {

// Runs `event_loop` until `condition` holds. Returns false after 30 s.
[[nodiscard]] inline bool RunUntil(boost::asio::io_context& event_loop,
                                   absl::FunctionRef<bool()> condition) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    event_loop.restart();
    event_loop.run_one_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_EVENT_LOOP_TESTING_H_
