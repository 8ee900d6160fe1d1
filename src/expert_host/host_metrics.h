#ifndef MOESERVE_EXPERT_HOST_HOST_METRICS_H_
#define MOESERVE_EXPERT_HOST_HOST_METRICS_H_

#include "net/node/metrics.h"

namespace moeserve {

// The Prometheus series of an expert host. Heartbeats read them too.
struct HostMetrics {
  explicit HostMetrics(prometheus::Registry& registry);

  prometheus::Counter& expert_calls;
  prometheus::Counter& expert_invocations;
  prometheus::Counter& repeated_tasks;
  prometheus::Counter& task_seconds;
  prometheus::Counter& call_messages;
  prometheus::Counter& refused_rows;
  prometheus::Counter& received_bytes;
  prometheus::Counter& sent_bytes;
  prometheus::Counter& busy_seconds;
  prometheus::Gauge& queued_bytes;
  prometheus::Histogram& batch_rows;

  prometheus::Counter& block_loads;
  prometheus::Counter& load_failures;
  prometheus::Counter& loaded_bytes;
  prometheus::Counter& load_seconds;
  prometheus::Gauge& resident_bytes;
  prometheus::Counter& resident_byte_seconds;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_HOST_METRICS_H_
