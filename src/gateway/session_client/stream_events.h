#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_EVENTS_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_EVENTS_H_

#include "net/node/event_log.h"

namespace moeserve {

// docs/monitoring.md describes the causes.
enum class StreamGapCause {
  kGatewayPause,
  kFailover,
  kLinkSilence,
  kOrchestrator,
  kLedger,
  kClient,
  kCount
};

enum class SessionMoveCause {
  kSlow,
  kVerySlow,
  kSilence,
  kResumption,
  kDisconnect,
  kDrain,
  kIsolation,
  kPreemption,
  kFailure,
  kCount
};

// What has interrupted a gateway's streams.
struct StreamEvents {
  explicit StreamEvents(prometheus::Registry& registry)
      : long_gaps(registry, "gateway_long_gaps",
                  "Gaps over 500 ms between two tokens of a stream.",
                  "long gap",
                  {"gateway_pause", "failover", "link_silence", "orchestrator",
                   "ledger", "client"}),
        session_moves(
            registry, "gateway_session_moves",
            "The sessions of gateway_failovers_total, by cause.",
            "session move",
            {"slow", "very_slow", "silence", "resumption", "disconnect",
             "drain", "isolation", "preemption", "failure"}) {}

  EventLog<StreamGapCause> long_gaps;
  EventLog<SessionMoveCause> session_moves;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_EVENTS_H_
