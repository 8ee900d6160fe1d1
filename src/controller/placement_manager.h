#ifndef MOESERVE_CONTROLLER_PLACEMENT_MANAGER_H_
#define MOESERVE_CONTROLLER_PLACEMENT_MANAGER_H_

#include <string>

#include "absl/container/flat_hash_set.h"
#include "controller/autoscaling/autoscaler.h"
#include "controller/membership.h"
#include "controller/placement/expert_tracker.h"
#include "controller/placement/host_speeds.h"
#include "controller/placement/placement_problem.h"
#include "controller/placement/rollout.h"

namespace moeserve {

struct PlacementOptions {
  BlockLayout layout;
  Replication replication = Replication::kWholeLayer;
  // Serving replicas of each layer under load. More than 1 lets orchestrators
  // divide a batch among hosts, which shortens a layer whose time is spent on
  // reading weights. It is off because each costs a copy of the experts. Raise
  // it for large experts or small hosts; see journal/design/layer-splitting.md.
  int min_replica_count = 1;
  AutoscalerOptions autoscaler;
  bool should_measure_host_speed = true;
};

// Decides when to plan, and connects the autoscaler, the planner and the
// rollout. Performs no I/O.
class PlacementManager {
 public:
  // `membership` and `tracker` must outlive the manager.
  PlacementManager(const PlacementOptions& options,
                   const Membership& membership, const ExpertTracker& tracker);

  // Updates scaling(). Standbys call it too.
  void UpdateScaling(TimePoint now);

  // Plans if needed, and advances placement(). Only the leader calls it.
  Rollout::Directives UpdatePlacement(TimePoint now);

  // Continues from another leader's placement.
  void Adopt(const Placement& placement, TimePoint now);

  const Placement& placement() const { return rollout_.published(); }
  const ScalingDecision& scaling() const { return scaling_; }

 private:
  struct HostSets {
    absl::flat_hash_set<std::string> live;      // Can take calls.
    absl::flat_hash_set<std::string> eligible;  // Live and not draining.
    // Some live host is not connected, so its load and residency are unknown.
    bool has_unobserved_host = false;
  };

  HostSets ClassifyHosts(TimePoint now) const;
  // Returns whether a layer has no replica, or one on a host that is leaving.
  bool NeedsRepair(const HostSets& hosts) const;
  bool ShouldPlan(const HostSets& hosts, TimePoint now) const;
  PlacementProblem MakeProblem(const HostSets& hosts) const;

  const PlacementOptions options_;
  const Membership& membership_;
  const ExpertTracker& tracker_;
  Autoscaler autoscaler_;
  HostSpeeds host_speeds_;
  Rollout rollout_;
  ScalingDecision scaling_;
  bool has_calls_ = false;

  TimePoint next_plan_time_;
  TimePoint adoption_deadline_;
  // The inputs of the last plan.
  ScalingDecision planned_scaling_;
  absl::flat_hash_set<std::string> planned_hosts_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_MANAGER_H_
