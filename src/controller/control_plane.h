#ifndef MOESERVE_CONTROLLER_CONTROL_PLANE_H_
#define MOESERVE_CONTROLLER_CONTROL_PLANE_H_

#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "controller/membership.h"
#include "controller/placement/expert_tracker.h"
#include "controller/placement_manager.h"
#include "controller/workers/worker_autoscaler.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// One message for one or more connected nodes.
struct OutgoingMessage {
  std::vector<std::string> addresses;
  wire::ControllerMessage message;
};

// The whole logic of a controller, leader or standby. Performs no I/O: the
// server and the simulation feed it events and deliver its messages.
//
// A standby copies each new table from the nodes. A new leader sends a node no
// table before it has read the one that the node has, so it continues the
// running placement and membership even if it started with no state.
class ControlPlane {
 public:
  explicit ControlPlane(const PlacementOptions& options,
                        WorkerOptions worker_options = {});

  // Leads with an epoch of at least `lease_epoch`. The epoch is higher if nodes
  // have seen a higher one, as after a restore of the ledger from a backup.
  void StartLeading(uint64_t lease_epoch, TimePoint now);
  void StopLeading() { leader_epoch_ = 0; }

  // Leadership ends if the heartbeat shows a successor. Returns whether the
  // node is new or has changed its state, so that Update() should run soon.
  absl::StatusOr<bool> HandleHeartbeat(const wire::Heartbeat& heartbeat,
                                       TimePoint now);
  // Handles the answer to a TableRequest.
  absl::Status HandleTable(const std::string& address,
                           const wire::ClusterTable& table, TimePoint now);
  void HandleDisconnect(const std::string& address, TimePoint now);

  // Call it a few times per second. Nodes ignore a superseded leader's
  // messages, but no epoch guards a provider, so `may_manage_workers` must be
  // false unless the lease is certain.
  std::vector<OutgoingMessage> Update(TimePoint now,
                                      bool may_manage_workers = true);

  bool is_leader() const { return leader_epoch_ != 0; }
  uint64_t leader_epoch() const { return leader_epoch_; }
  const BlockLayout& layout() const { return layout_; }
  const Membership& membership() const { return membership_; }
  const ExpertTracker& tracker() const { return tracker_; }
  const Placement& placement() const { return manager_.placement(); }
  const ScalingDecision& scaling() const { return manager_.scaling(); }
  const wire::CapacityStatus& capacity() const { return workers_.status(); }
  int GetNeededHostCount() const {
    return workers_.GetNeededHostCount(scaling().needed_host_count);
  }
  const wire::ClusterTable& table() const { return table_; }

 private:
  // What has been exchanged on a node's current connection.
  struct Link {
    uint64_t announced_epoch = 0;
    wire::TableVersion sent_version;
    wire::TableVersion requested_version;
    bool is_awaiting_table = false;
  };

  bool CanAdopt(TimePoint now) const;
  void ConfirmMembers(TimePoint now);
  void RequestTables(TimePoint now, std::vector<OutgoingMessage>& messages);
  void RefreshTable();
  void SendTables(TimePoint now, std::vector<OutgoingMessage>& messages);
  void CompleteDrains(std::vector<OutgoingMessage>& messages) const;
  void CordonNodes(TimePoint now, std::vector<OutgoingMessage>& messages) const;

  const BlockLayout layout_;
  Membership membership_;
  ExpertTracker tracker_;
  PlacementManager manager_;
  WorkerAutoscaler workers_;
  std::map<std::string, Link> links_;

  uint64_t leader_epoch_ = 0;
  uint64_t highest_epoch_ = 0;
  TimePoint leadership_start_time_;
  // Only orchestrators have the placement, so a leader waits for the first.
  TimePoint adoption_deadline_;
  wire::ClusterTable table_;
  wire::TableVersion members_version_;  // When the members last changed.
  wire::TableVersion adopted_version_;  // The source of the last placement.
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_CONTROL_PLANE_H_
