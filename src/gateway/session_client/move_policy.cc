#include "gateway/session_client/move_policy.h"

#include <algorithm>

namespace moeserve {
namespace {

// A move must gain this fraction of the gap limit, so none starts when all
// orchestrators are equally late.
constexpr double kMinMoveGain = 0.15;
// Behind a longer queue, its replay would displace a new request.
constexpr double kMaxMoveDelaySeconds = 0.3;

constexpr int kMaxFailoversAtOnePosition = 2;

// In the others, the orchestrator is running and has given up the session.
bool CanRequestCause(SessionMoveCause cause) {
  return cause == SessionMoveCause::kSilence ||
         cause == SessionMoveCause::kDisconnect ||
         cause == SessionMoveCause::kFailure;
}

}  // namespace

bool IsMoveWorthwhile(const MovePlan& plan, MoveEndpoint source,
                      MoveEndpoint target) {
  // A source that is late only for its load is no slower than a target would be
  // with those streams.
  const double source_min_fraction =
      source.pace.is_starved() ? 1 : source.load.min_gap_fraction();
  const double target_fraction = target.pace.gap_fraction();
  const double gain = std::max<double>(source.pace.gap_fraction(),
                                       source.load.min_gap_fraction()) -
                      target_fraction;
  if ((target_fraction >= 1 && !source.pace.is_starved()) ||
      gain < kMinMoveGain ||
      target.load.min_gap_fraction() + kMinMoveGain >=
          std::min(1.0, source_min_fraction) ||
      target.load.prefill_delay_seconds() >= kMaxMoveDelaySeconds) {
    return false;
  }
  const double limit_seconds = source.load.gap_limit_seconds();
  const double move_seconds =
      target.load.prefill_delay_seconds() + target_fraction * limit_seconds +
      1.0 * plan.replay_token_count * target.load.prefill_seconds_per_token();
  return plan.remaining_token_count * gain * limit_seconds >= move_seconds;
}

// A failed session has waited for the expert deadline. Only its orchestrator
// may be cut off, and one retry bounds the delay if all are.
bool FailoverLimit::Allows(SessionMoveCause cause, size_t position) const {
  if (position != position_ || !CanRequestCause(cause)) return true;
  return failover_count_ < kMaxFailoversAtOnePosition &&
         !(cause == SessionMoveCause::kFailure && has_session_failed_);
}

void FailoverLimit::RecordFailover(SessionMoveCause cause, size_t position) {
  if (position != position_) *this = {};
  position_ = position;
  failover_count_ += CanRequestCause(cause);
  has_session_failed_ |= cause == SessionMoveCause::kFailure;
}

}  // namespace moeserve
