#ifndef MOESERVE_CONTROLLER_CLUSTER_STATUS_H_
#define MOESERVE_CONTROLLER_CLUSTER_STATUS_H_

#include <string>

#include "controller/control_plane.h"
#include "protocol/cluster/status.pb.h"

namespace moeserve {

// Return the names that the status, metrics and logs use.
std::string GetRoleName(wire::Role role);
std::string GetStateName(wire::MemberState state);

// Fills all fields except `model` and `controller.address`. Lists `own_entry`
// among the controllers until a gateway has reported that process.
wire::ClusterStatus MakeClusterStatus(
    const ControlPlane& control_plane, TimePoint now,
    const wire::ConnectedController* own_entry = nullptr);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_CLUSTER_STATUS_H_
