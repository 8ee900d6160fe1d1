#ifndef MOESERVE_ORCHESTRATOR_ORCHESTRATOR_H_
#define MOESERVE_ORCHESTRATOR_ORCHESTRATOR_H_

#include <cstddef>

#include "absl/status/status.h"
#include "net/node/node_runtime.h"
#include "orchestrator/expert_client/expert_client_options.h"
#include "orchestrator/scheduling/scheduler_options.h"

namespace moeserve {

struct OrchestratorOptions {
  NodeOptions node;
  SchedulerOptions scheduler;
  ExpertClientOptions expert_client;
  size_t kv_memory_bytes = 0;
  // The part of `kv_memory_bytes` that cached prefixes may keep.
  double prefix_cache_fraction = 0.125;
};

// Serves gateways until a signal has drained the orchestrator.
absl::Status RunOrchestrator(const OrchestratorOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ORCHESTRATOR_H_
