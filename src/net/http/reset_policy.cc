#include "net/http/reset_policy.h"

#include <utility>

namespace moeserve {
namespace {

// Above the longest delay of an acknowledgement (200 ms) plus a round trip.
constexpr Duration kAcknowledgementTimeout = std::chrono::milliseconds(400);
// How long the caller may be descheduled between the snapshot and the reset.
constexpr Duration kRetransmissionMargin = std::chrono::milliseconds(200);
// Another core may hold a segment that it admitted before the drop began.
constexpr Duration kDropGracePeriod = std::chrono::milliseconds(20);

}  // namespace

ResetPolicy::Action ResetPolicy::ChooseAction(const TcpSenderState& state,
                                              TimePoint now) {
  if (!IsSenderIdle(state)) {
    if (!std::exchange(drop_start_time_, std::nullopt)) return Action::kWait;
    // Only a retransmission makes the client repeat a dropped acknowledgement.
    min_retransmission_count_ = state.retransmission_count + 1;
    return Action::kAcceptSegments;
  }
  if (!drop_start_time_) {
    drop_start_time_ = now;
    return Action::kDropSegments;
  }
  return now - *drop_start_time_ >= kDropGracePeriod ? Action::kReset
                                                     : Action::kWait;
}

bool ResetPolicy::IsSenderIdle(const TcpSenderState& state) const {
  if (!state.has_segments_in_flight) return !state.is_window_open;
  return state.retransmission_count >= min_retransmission_count_ &&
         state.time_since_transmission >= kAcknowledgementTimeout &&
         state.time_since_transmission + kRetransmissionMargin <=
             state.retransmission_timeout;
}

}  // namespace moeserve
