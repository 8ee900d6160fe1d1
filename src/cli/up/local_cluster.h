#ifndef MOESERVE_CLI_UP_LOCAL_CLUSTER_H_
#define MOESERVE_CLI_UP_LOCAL_CLUSTER_H_

#include "absl/status/status.h"
#include "cli/up/cluster_options.h"

namespace moeserve {

// Runs `moeserve up` until SIGINT or SIGTERM. Call it on the main thread, while
// no other thread exists.
absl::Status RunLocalCluster(const ClusterOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_LOCAL_CLUSTER_H_
