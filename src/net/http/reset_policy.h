#ifndef MOESERVE_NET_HTTP_RESET_POLICY_H_
#define MOESERVE_NET_HTTP_RESET_POLICY_H_

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace moeserve {

// A consistent snapshot of the kernel's sending side of a TCP connection.
struct TcpSenderState {
  bool has_segments_in_flight = false;
  bool is_window_open = false;
  Duration time_since_transmission{};
  Duration round_trip_time{};  // Smoothed.
  Duration round_trip_deviation{};
  Duration retransmission_timeout{};
  uint32_t retransmission_count = 0;
};

// Decides when a connection whose kernel holds unacknowledged bytes can be
// reset, so that the client receives no byte beyond the acknowledged offset.
// No system call both stops transmission and reads that offset, so it excludes
// each cause of a transmission: an incoming segment, and the timers for pacing,
// window probes and retransmission. See journal/design/delivery-tracking.md.
class ResetPolicy {
 public:
  enum class Action { kWait, kDropSegments, kAcceptSegments, kReset };

  // Call it periodically until kReset. Read `state` after `now`.
  Action ChooseAction(const TcpSenderState& state, TimePoint now);

 private:
  bool IsSenderIdle(const TcpSenderState& state) const;

  std::optional<TimePoint> drop_start_time_;
  uint32_t min_retransmission_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_RESET_POLICY_H_
