#ifndef MOESERVE_LOCAL_CLUSTER_SIZING_H_
#define MOESERVE_LOCAL_CLUSTER_SIZING_H_

#include <algorithm>
#include <cstddef>

#include "local_cluster/cluster_options.h"

namespace moeserve {

// The resources of each process.
struct ProcessSizes {
  int orchestrator_thread_count = 1;
  int expert_host_thread_count = 1;
  size_t kv_memory_bytes = 0;
};

// Divides one machine among the processes of `options`.
inline ProcessSizes ChooseProcessSizes(const ClusterOptions& options,
                                       int core_count, size_t memory_bytes) {
  const int expert_core_count = core_count / 2;
  const int orchestrator_core_count = core_count - expert_core_count;
  return {.orchestrator_thread_count = std::max(
              1, orchestrator_core_count / options.orchestrators.count),
          .expert_host_thread_count =
              std::max(1, expert_core_count / options.expert_hosts.count),
          .kv_memory_bytes = memory_bytes / 2 / options.orchestrators.count};
}

}  // namespace moeserve

#endif  // MOESERVE_LOCAL_CLUSTER_SIZING_H_
