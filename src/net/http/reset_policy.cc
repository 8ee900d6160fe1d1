#include "net/http/reset_policy.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

constexpr Duration kMaxAcknowledgementDelay = std::chrono::milliseconds(200);
constexpr Duration kMinRoundTripAllowance = std::chrono::milliseconds(200);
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
  const Duration acknowledgement_timeout =
      kMaxAcknowledgementDelay +
      std::max(kMinRoundTripAllowance,
               state.round_trip_time + 4 * state.round_trip_deviation);
  return state.retransmission_count >= min_retransmission_count_ &&
         state.time_since_transmission >= acknowledgement_timeout &&
         state.time_since_transmission + kRetransmissionMargin <=
             state.retransmission_timeout;
}

}  // namespace moeserve
