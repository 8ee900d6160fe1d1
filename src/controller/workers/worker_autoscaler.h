#ifndef MOESERVE_CONTROLLER_WORKERS_WORKER_AUTOSCALER_H_
#define MOESERVE_CONTROLLER_WORKERS_WORKER_AUTOSCALER_H_

#include <optional>
#include <string>

#include "controller/placement/placement.h"
#include "controller/workers/demand_estimator.h"
#include "controller/workers/worker_count_policy.h"
#include "controller/workers/worker_pool.h"

namespace moeserve {

// Derives the number of workers from the demand, and resizes the pool to it.
// Standbys run it too, so a new leader has the averages. See
// docs/autoscaling.md.
class WorkerAutoscaler {
 public:
  WorkerAutoscaler(WorkerOptions options, uint64_t model_bytes);
  WorkerAutoscaler(const WorkerAutoscaler&) = delete;
  WorkerAutoscaler& operator=(const WorkerAutoscaler&) = delete;

  void Update(const Membership& membership, const Placement& placement,
              bool is_leader, TimePoint now);

  // Returns whether the nodes of `machine` must get no new work.
  bool ShouldCordon(const std::string& machine) const {
    return pool_.ShouldCordon(machine);
  }

  std::optional<wire::StopAdmission> GetStopAdmission(
      const std::string& machine, TimePoint now) const {
    return pool_.GetStopAdmission(machine, now);
  }

  const wire::CapacityStatus& status() const { return status_; }

  // Returns the expert hosts that the offered demand needs, given those that
  // the admitted demand keeps busy.
  int GetNeededHostCount(int busy_host_count) const;

 private:
  const WorkerOptions options_;
  const uint64_t model_bytes_;
  AvoidedWorkers avoided_workers_;
  DemandEstimator estimator_{options_};
  WorkerCountPolicy needed_policy_{options_.stop_delay};
  WorkerCountPolicy target_policy_{options_.stop_delay};
  WorkerPool pool_{options_};
  DemandEstimate demand_;
  bool has_only_workers_ = false;  // No machine has just one compute role.
  std::optional<TimePoint> earliest_action_time_;
  TimePoint earliest_shrink_time_;
  wire::CapacityStatus status_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_WORKER_AUTOSCALER_H_
