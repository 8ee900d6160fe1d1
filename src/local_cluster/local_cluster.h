#ifndef MOESERVE_LOCAL_CLUSTER_LOCAL_CLUSTER_H_
#define MOESERVE_LOCAL_CLUSTER_LOCAL_CLUSTER_H_

#include "absl/status/status.h"
#include "local_cluster/cluster_options.h"

namespace moeserve {

// Runs `moeserve up` until SIGINT or SIGTERM. Call it on the main thread, while
// no other thread exists.
absl::Status RunLocalCluster(const ClusterOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_LOCAL_CLUSTER_LOCAL_CLUSTER_H_
