#ifndef MOESERVE_CONTROLLER_PLACEMENT_LAYER_ASSIGNMENT_H_
#define MOESERVE_CONTROLLER_PLACEMENT_LAYER_ASSIGNMENT_H_

#include "controller/placement/placement_problem.h"

namespace moeserve {

// Divides the layers' load among the hosts in proportion to their capacity,
// with few replicas. Hosts keep the layers that they have in `current` as far
// as they fit. Returns whole-layer replicas whose weights sum to 1 in each
// layer, and no spares.
Placement AssignLayers(const PlacementProblem& problem,
                       const Placement& current);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_LAYER_ASSIGNMENT_H_
