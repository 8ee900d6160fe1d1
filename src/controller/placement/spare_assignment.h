#ifndef MOESERVE_CONTROLLER_PLACEMENT_SPARE_ASSIGNMENT_H_
#define MOESERVE_CONTROLLER_PLACEMENT_SPARE_ASSIGNMENT_H_

#include "controller/placement/placement_problem.h"

namespace moeserve {

// Appends whole-layer spares to `placement`, which has only serving replicas,
// until PlacementProblem::needs_spares is met or memory runs out. Prefers the
// copies of `current`.
void AddSpares(const PlacementProblem& problem, const Placement& current,
               Placement& placement);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_SPARE_ASSIGNMENT_H_
