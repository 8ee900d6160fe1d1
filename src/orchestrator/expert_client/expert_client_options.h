#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EXPERT_CLIENT_OPTIONS_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EXPERT_CLIENT_OPTIONS_H_

#include <algorithm>
#include <chrono>

#include "base/clock.h"

namespace moeserve {

// See docs/experts.md. The switches exist to reproduce the failure that each
// defense prevents.
struct ExpertClientOptions {
  // A call without a reply for this long moves, although its host answers
  // pings. That leaves time for several more hosts before the deadline.
  Duration GetCallTimeout() const {
    return std::max(deadline / 6, suspect_timeout);
  }

  // A batch whose rows are not all complete after this time fails. It allows
  // for the restart of a machine.
  Duration deadline = std::chrono::seconds(30);
  // A host that answers nothing for this long loses its calls to other hosts.
  // That leaves 300 ms of the longest good gap for their loads.
  Duration suspect_timeout = std::chrono::milliseconds(200);

  bool enable_hedging = true;
  // Hedges per call message, and hedged rows per row, at most. It keeps
  // duplicated work under 5%.
  double hedge_budget = 0.04;

  // Moves calls from hosts that are slow or stalled to other replicas and
  // spares.
  bool enable_latency_routing = true;

  // Divides a batch's experts among its layer's replicas if one host would need
  // longer than `split_threshold` to read their weights from memory, which is
  // about the cost of more messages.
  Duration split_threshold = std::chrono::milliseconds(1);

  // If false, a call that waits on a load counts as slow, and hedges load
  // blocks on any host.
  bool enable_load_awareness = true;

  // Starts the likely blocks of all layers once a call has waited on a load for
  // `slow_load_threshold`. At that pace, loading layer by layer takes seconds.
  bool enable_cold_prefetch = true;
  Duration slow_load_threshold = std::chrono::milliseconds(100);
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EXPERT_CLIENT_OPTIONS_H_
