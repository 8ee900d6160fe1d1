#ifndef MOESERVE_CONTROLLER_TABLE_CONVERSION_H_
#define MOESERVE_CONTROLLER_TABLE_CONVERSION_H_

#include "controller/membership.h"
#include "controller/placement/placement.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Returns a table without a version. Omits replicas on hosts that are not
// members.
wire::ClusterTable MakeTable(const BlockLayout& layout,
                             const Membership& membership,
                             const Placement& placement);

// `table` must pass ValidateTable().
Placement ExtractPlacement(const BlockLayout& layout,
                           const wire::ClusterTable& table);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_TABLE_CONVERSION_H_
