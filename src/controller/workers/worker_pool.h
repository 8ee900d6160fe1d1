#ifndef MOESERVE_CONTROLLER_WORKERS_WORKER_POOL_H_
#define MOESERVE_CONTROLLER_WORKERS_WORKER_POOL_H_

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/workers/worker_provider.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/cluster/status.pb.h"

namespace moeserve {

// What the heartbeats and the placement say about one machine.
struct WorkerObservation {
  bool is_complete() const { return has_orchestrator && has_expert_host; }
  bool is_usable() const { return is_complete() && !is_avoided; }

  bool is_connected = false;  // Any of its nodes.
  // Connected, and not exiting.
  bool has_orchestrator = false;
  bool has_expert_host = false;
  bool is_cordoned = false;  // Any of its nodes.
  // It has sessions or replicas, or a node that is not cordoned.
  bool is_in_use = false;
  bool is_admitting = false;  // Its orchestrator would take a new session.
  bool is_avoided = false;    // As in AvoidedWorkers.
  double capacity = 0;        // As in DemandEstimate.
};

using WorkerObservations = std::map<std::string, WorkerObservation>;

// Starts, drains and stops the machines of WorkerOptions. All that a successor
// needs of its state follows from the observations.
class WorkerPool {
 public:
  // `options` must outlive the pool.
  explicit WorkerPool(const WorkerOptions& options);

  // A standby calls only this. It cancels the operations of a former leader.
  void Observe(const WorkerObservations& observations, bool is_leader,
               TimePoint now);

  // Moves toward `target_count` usable, serving workers. Without `may_shrink`,
  // it begins no drain, and stops no machine that it has not drained.
  void Resize(int target_count, bool may_shrink, TimePoint now);

  bool Contains(const std::string& machine) const {
    return workers_.contains(machine);
  }
  bool ShouldCordon(const std::string& machine) const;
  // Returns the message for the orchestrator of a worker that is due to stop.
  std::optional<wire::StopAdmission> GetStopAdmission(
      const std::string& machine, TimePoint now) const;
  void FillStatus(wire::CapacityStatus& status) const;

 private:
  enum class State {
    kUnknown,  // It does not serve, but may be running.
    kStopped,
    kStarting,  // Or expected to reconnect.
    kServing,
    kDraining,
    kStopping,
  };

  struct Worker {
    std::string machine;
    WorkerObservation observation;
    State state = State::kUnknown;
    TimePoint state_time;          // Of the last change.
    TimePoint deadline;            // Of the state.
    TimePoint use_time;            // When `observation` was last in use.
    TimePoint reconnect_deadline;  // Of its last disconnection.
    // When `observation` last had the orchestrator.
    std::optional<TimePoint> orchestrator_time;
    WorkerOperation operation;
    bool was_started = false;  // Its state is due to a start command.
    bool was_lost = false;     // It disconnected while it served.
    Duration backoff{};        // Zero unless the last operation failed.
    TimePoint retry_time;
    std::string error;
  };

  static const char* GetStateName(State state);
  void SetState(Worker& worker, State state, TimePoint now) const;
  void AwaitReconnection(Worker& worker, TimePoint now) const;
  void AdvanceWorker(Worker& worker, TimePoint now);
  void StartOperation(Worker& worker, WorkerAction action, TimePoint now);
  void RecordFailure(Worker& worker, std::string_view reason, TimePoint now);
  bool IsDrained(const Worker& worker, TimePoint now) const;
  std::vector<Worker*> ListWorkers(std::initializer_list<State> states);
  void AddWorkers(int count, TimePoint now);
  void DrainWorkers(int count, TimePoint now);
  void StopUnknownWorkers(TimePoint now);

  const WorkerOptions& options_;
  std::map<std::string, Worker> workers_;  // By machine.
  bool has_observed_ = false;
  uint64_t start_count_ = 0;
  uint64_t stop_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_WORKER_POOL_H_
