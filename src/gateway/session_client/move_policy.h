#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_MOVE_POLICY_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_MOVE_POLICY_H_

#include <cstddef>

#include "gateway/session_client/orchestrator_pace.h"
#include "gateway/session_client/stream_events.h"
#include "protocol/session/session.pb.h"

// When a stream may leave its orchestrator. Nothing here performs I/O. See
// journal/design/move-policy.md.
namespace moeserve {

// The move of a stream whose session still runs.
struct MovePlan {
  int remaining_token_count = 0;  // Up to `max_tokens`.
  int replay_token_count = 0;     // Zero if the target fetches the KV pages.
};

// An orchestrator as the source or the target of a move.
struct MoveEndpoint {
  const wire::OrchestratorLoad& load;
  const OrchestratorPace& pace;
};

// Returns whether `target` would save the stream more time than the move takes.
// It must meet the gap limit, unless `source` is starved.
bool IsMoveWorthwhile(const MovePlan& plan, MoveEndpoint source,
                      MoveEndpoint target);

// Bounds one stream's failovers without a token between them, since the request
// itself may be what crashes or blocks its orchestrators.
class FailoverLimit {
 public:
  // `position` is the stream's count of known tokens.
  bool Allows(SessionMoveCause cause, size_t position) const;
  void RecordFailover(SessionMoveCause cause, size_t position);

 private:
  size_t position_ = 0;
  int failover_count_ = 0;
  bool has_session_failed_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_MOVE_POLICY_H_
