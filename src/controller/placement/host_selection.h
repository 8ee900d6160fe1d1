#ifndef MOESERVE_CONTROLLER_PLACEMENT_HOST_SELECTION_H_
#define MOESERVE_CONTROLLER_PLACEMENT_HOST_SELECTION_H_

#include <vector>

#include "controller/placement/placement_problem.h"

namespace moeserve {

// Returns the hosts to pack the load onto, in address order: as many as have
// the threads of `host_count` average hosts and the memory for `min_bytes`.
// Prefers hosts that serve in `current`, and spreads over machines.
std::vector<PlacementHost> SelectHosts(std::vector<PlacementHost> hosts,
                                       const Placement& current, int host_count,
                                       uint64_t min_bytes);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_HOST_SELECTION_H_
