#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CLIENT_METRICS_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CLIENT_METRICS_H_

#include "net/node/metrics.h"

namespace moeserve {

// The Prometheus series of an orchestrator's expert calls.
struct ClientMetrics {
  explicit ClientMetrics(prometheus::Registry& registry);

  prometheus::Counter& call_messages;
  prometheus::Counter& same_machine_calls;
  prometheus::Counter& datagram_calls;
  prometheus::Counter& hedges;
  prometheus::Counter& retries;
  prometheus::Counter& late_calls;
  prometheus::Counter& stalled_calls;
  prometheus::Counter& load_waits;
  prometheus::Counter& failed_batches;
  prometheus::Histogram& call_seconds;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CLIENT_METRICS_H_
