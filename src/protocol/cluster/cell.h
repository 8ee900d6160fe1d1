#ifndef MOESERVE_PROTOCOL_CLUSTER_CELL_H_
#define MOESERVE_PROTOCOL_CLUSTER_CELL_H_

#include <string>

#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Returns the part of `table` that one orchestrator uses: a few replicas of
// each layer, and as members their hosts and some fallback hosts. Averaged over
// the active orchestrators, each replica has its weight of `table`. A small
// change of `table` changes few hosts of the result. See docs/placement.md.
//
// `table` must pass ValidateTable().
wire::ClusterTable SelectCell(const wire::ClusterTable& table,
                              const std::string& orchestrator_address);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_CELL_H_
