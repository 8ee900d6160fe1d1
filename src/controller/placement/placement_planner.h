#ifndef MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_PLANNER_H_
#define MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_PLANNER_H_

#include "controller/placement/placement_problem.h"

namespace moeserve {

struct PlacementQuality {
  // Every block has a serving replica, and all are on hosts of the problem.
  bool is_complete = false;
  // The busiest host's load per capacity divided by the mean.
  double imbalance = 0;
  int missing_replica_count = 0;  // Below the minimum, summed over layers.
  int unused_host_count = 0;
  uint64_t serving_bytes = 0;      // If all serving replicas were resident.
  uint64_t over_budget_bytes = 0;  // Of serving replicas, summed over hosts.
};

PlacementQuality EvaluatePlacement(const PlacementProblem& problem,
                                   const Placement& placement);

// Returns a complete placement near `current`, which has one entry per layer.
// This is the move penalty: the serving replicas of `current` stay unless they
// are incomplete, or new ones are clearly better in balance or in memory.
Placement PlanPlacement(const PlacementProblem& problem,
                        const Placement& current);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_PLANNER_H_
