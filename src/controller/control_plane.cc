#include "controller/control_plane.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"
#include "controller/table_conversion.h"
#include "protocol/cluster/cluster_table.h"

namespace moeserve {
namespace {

// How long a new leader adopts tables and epochs. It exceeds the nodes'
// reconnect delay, and is shorter than a lease, so no successor can exist yet.
constexpr Duration kTakeoverTime = std::chrono::seconds(2);

template <typename Messages>
bool AreMessagesEqual(const Messages& left, const Messages& right) {
  return std::ranges::equal(
      left, right, [](const auto& one, const auto& other) {
        return one.SerializeAsString() == other.SerializeAsString();
      });
}

// The number of workers follows the demand, so packing their hosts as well
// would only unbalance them.
PlacementOptions UseAllPoolHosts(PlacementOptions options,
                                 const WorkerOptions& workers) {
  int& count = options.autoscaler.min_host_count;
  count = std::max<int>(count, workers.machines.size());
  return options;
}

}  // namespace

ControlPlane::ControlPlane(const PlacementOptions& options,
                           WorkerOptions worker_options)
    : layout_(options.layout),
      tracker_(options.layout),
      manager_(UseAllPoolHosts(options, worker_options), membership_, tracker_),
      workers_(std::move(worker_options), options.layout.GetModelBytes()) {}

void ControlPlane::StartLeading(uint64_t lease_epoch, TimePoint now) {
  leader_epoch_ = std::max(lease_epoch, highest_epoch_ + 1);
  highest_epoch_ = leader_epoch_;
  leadership_start_time_ = now;
  adoption_deadline_ = TimePoint::max();
}

absl::StatusOr<bool> ControlPlane::HandleHeartbeat(
    const wire::Heartbeat& heartbeat, TimePoint now) {
  RETURN_IF_ERROR(Membership::ValidateHeartbeat(heartbeat));
  if (heartbeat.highest_epoch() > highest_epoch_) {
    highest_epoch_ = heartbeat.highest_epoch();
    const bool is_taking_over =
        is_leader() && now - leadership_start_time_ < kTakeoverTime;
    leader_epoch_ = is_taking_over ? ++highest_epoch_ : 0;
  }
  const std::string& address = heartbeat.member().address();
  const bool is_new = links_.try_emplace(address).second;
  const bool has_changed =
      is_new || membership_.FindNode(address)->member.state() !=
                    heartbeat.member().state();
  membership_.RecordHeartbeat(heartbeat, now);
  if (heartbeat.member().role() == wire::ROLE_EXPERT_HOST) {
    tracker_.RecordReport(address, heartbeat.expert_host(), now,
                          membership_.FindNode(address)->heartbeat_delay);
  }
  return has_changed;
}

absl::Status ControlPlane::HandleTable(const std::string& address,
                                       const wire::ClusterTable& table,
                                       TimePoint now) {
  const auto link = links_.find(address);
  if (link == links_.end() || !link->second.is_awaiting_table) {
    return absl::FailedPreconditionError("table was not requested");
  }
  RETURN_IF_ERROR(ValidateTable(table));
  if (table.layers_size() != layout_.layer_count) {
    return absl::InvalidArgumentError(
        fmt::format("table must have {} layers; got {}", layout_.layer_count,
                    table.layers_size()));
  }
  link->second.is_awaiting_table = false;
  if (!CanAdopt(now) || !IsNewerVersion(table.version(), adopted_version_)) {
    return absl::OkStatus();
  }
  for (const wire::Member& member : table.members()) {
    const auto age = table.heartbeat_age_seconds().find(member.address());
    membership_.AdoptMember(member, now,
                            age == table.heartbeat_age_seconds().end()
                                ? Duration()
                                : FromSeconds(age->second));
  }
  // A gateway's table has current members, but possibly an old placement.
  if (membership_.FindNode(address)->HasRole(wire::ROLE_ORCHESTRATOR)) {
    adopted_version_ = table.version();
    manager_.Adopt(ExtractPlacement(layout_, table), now);
    if (!is_leader()) table_ = table;
  }
  return absl::OkStatus();
}

void ControlPlane::HandleDisconnect(const std::string& address, TimePoint now) {
  links_.erase(address);
  membership_.RecordDisconnect(address, now);
  tracker_.RemoveHost(address);
}

std::vector<OutgoingMessage> ControlPlane::Update(TimePoint now,
                                                  bool may_manage_workers) {
  std::vector<OutgoingMessage> messages;
  ConfirmMembers(now);
  membership_.ExpireNodes(now);
  tracker_.AdvanceTime(now);
  manager_.UpdateScaling(now);
  workers_.Update(membership_, placement(), is_leader() && may_manage_workers,
                  now);
  RequestTables(now, messages);
  if (is_leader()) {
    for (auto& [address, directive] : manager_.UpdatePlacement(now)) {
      messages.push_back({{address}});
      *messages.back().message.mutable_directive() = std::move(directive);
    }
    RefreshTable();
    SendTables(now, messages);
    CompleteDrains(messages);
    if (may_manage_workers) CordonNodes(now, messages);
  }
  OutgoingMessage& announcement = messages.emplace_back();
  for (auto& [address, link] : links_) {
    if (std::exchange(link.announced_epoch, leader_epoch_) != leader_epoch_) {
      announcement.addresses.push_back(address);
    }
  }
  std::erase_if(messages, [](const OutgoingMessage& outgoing) {
    return outgoing.addresses.empty();
  });
  for (OutgoingMessage& outgoing : messages) {
    outgoing.message.set_leader_epoch(leader_epoch_);
  }
  return messages;
}

bool ControlPlane::CanAdopt(TimePoint now) const {
  return !is_leader() || now < adoption_deadline_;
}

// A member has not failed while an orchestrator or the leader reaches it.
void ControlPlane::ConfirmMembers(TimePoint now) {
  for (const auto& [address, node] : membership_.nodes()) {
    if (!node.IsConnectedAs(wire::ROLE_ORCHESTRATOR)) continue;
    for (const std::string& host :
         node.heartbeat.orchestrator().reachable_hosts()) {
      membership_.ConfirmMember(host, now);
    }
  }
  if (is_leader()) return;
  for (const wire::Member& member : table_.members()) {
    if (member.state() == wire::MEMBER_STATE_ACTIVE) {
      membership_.ConfirmMember(member.address(), now);
    }
  }
}

void ControlPlane::RequestTables(TimePoint now,
                                 std::vector<OutgoingMessage>& messages) {
  if (!CanAdopt(now)) return;
  OutgoingMessage& request = messages.emplace_back();
  request.message.mutable_table_request();
  for (auto& [address, link] : links_) {
    const NodeRecord& node = *membership_.FindNode(address);
    if (node.HasRole(wire::ROLE_ORCHESTRATOR)) {
      adoption_deadline_ = std::min(adoption_deadline_, now + kTakeoverTime);
    }
    const wire::TableVersion& version = node.heartbeat.table_version();
    // A standby needs one copy of each table, and can wait for it.
    const bool should_skip =
        !is_leader() &&
        (!request.addresses.empty() || !node.HasRole(wire::ROLE_ORCHESTRATOR));
    if (should_skip || link.is_awaiting_table ||
        version.epoch() == leader_epoch_ ||
        !IsNewerVersion(version, adopted_version_) ||
        !IsNewerVersion(version, link.requested_version)) {
      continue;
    }
    link.requested_version = version;
    link.is_awaiting_table = true;
    request.addresses.push_back(address);
  }
}

void ControlPlane::RefreshTable() {
  wire::ClusterTable table = MakeTable(layout_, membership_, placement());
  table.set_avoids_same_machine_calls(scaling().avoids_same_machine_calls);
  const bool is_new_epoch = table_.version().epoch() != leader_epoch_;
  const bool have_members_changed =
      is_new_epoch || !AreMessagesEqual(table.members(), table_.members());
  if (!have_members_changed &&
      table.avoids_same_machine_calls() == table_.avoids_same_machine_calls() &&
      AreMessagesEqual(table.layers(), table_.layers())) {
    return;
  }
  table.mutable_version()->set_epoch(leader_epoch_);
  table.mutable_version()->set_number(
      is_new_epoch ? 1 : table_.version().number() + 1);
  if (have_members_changed) members_version_ = table.version();
  table_ = std::move(table);
}

void ControlPlane::SendTables(TimePoint now,
                              std::vector<OutgoingMessage>& messages) {
  OutgoingMessage& outgoing = messages.emplace_back();
  for (auto& [address, link] : links_) {
    const NodeRecord& node = *membership_.FindNode(address);
    const wire::TableVersion& required_version =
        node.HasRole(wire::ROLE_GATEWAY) ? members_version_ : table_.version();
    if (!node.HasRole(wire::ROLE_EXPERT_HOST) && !link.is_awaiting_table &&
        IsNewerVersion(required_version, link.sent_version)) {
      link.sent_version = table_.version();
      outgoing.addresses.push_back(address);
    }
  }
  if (outgoing.addresses.empty()) return;
  wire::ClusterTable& table = *outgoing.message.mutable_table();
  table = table_;
  for (const auto& [address, node] : membership_.nodes()) {
    if (node.member.state() == wire::MEMBER_STATE_UNREACHABLE) {
      (*table.mutable_heartbeat_age_seconds())[address] =
          ToSeconds(now - node.heartbeat_time);
    }
  }
}

void ControlPlane::CordonNodes(TimePoint now,
                               std::vector<OutgoingMessage>& messages) const {
  for (const auto& [address, node] : membership_.nodes()) {
    if (!node.is_connected || node.HasRole(wire::ROLE_GATEWAY)) continue;
    const bool should_cordon = workers_.ShouldCordon(node.member.machine());
    if (should_cordon != node.heartbeat.is_cordoned()) {
      messages.push_back({{address}});
      messages.back().message.set_should_cordon(should_cordon);
    }
    if (const auto stop = workers_.GetStopAdmission(node.member.machine(), now);
        stop && node.heartbeat.orchestrator().is_admitting()) {
      messages.push_back({{address}});
      *messages.back().message.mutable_stop_admission() = *stop;
    }
  }
}

// A draining host is done when no orchestrator's table routes calls to it, or
// when no other host could take them. Other roles are done once announced.
void ControlPlane::CompleteDrains(
    std::vector<OutgoingMessage>& messages) const {
  bool has_active_host = false;
  bool is_table_acknowledged = true;
  std::vector<const NodeRecord*> draining_nodes;
  for (const auto& [address, node] : membership_.nodes()) {
    if (!node.is_connected) continue;
    if (node.member.state() == wire::MEMBER_STATE_DRAINING) {
      draining_nodes.push_back(&node);
    } else if (node.HasRole(wire::ROLE_EXPERT_HOST)) {
      has_active_host = true;
    }
    if (node.HasRole(wire::ROLE_ORCHESTRATOR) &&
        IsNewerVersion(table_.version(), node.heartbeat.table_version())) {
      is_table_acknowledged = false;
    }
  }
  OutgoingMessage& outgoing = messages.emplace_back();
  outgoing.message.mutable_drain_complete();
  for (const NodeRecord* node : draining_nodes) {
    const std::string& address = node->member.address();
    const auto lists_node = [&](const LayerReplicas& replicas) {
      return FindReplica(replicas, address) != nullptr;
    };
    if (!node->HasRole(wire::ROLE_EXPERT_HOST) || !has_active_host ||
        (is_table_acknowledged &&
         std::ranges::none_of(placement(), lists_node))) {
      outgoing.addresses.push_back(address);
    }
  }
}

}  // namespace moeserve
