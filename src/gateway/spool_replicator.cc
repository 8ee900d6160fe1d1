#include "gateway/spool_replicator.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/crypto.h"
#include "protocol/relay/relay.pb.h"

namespace moeserve {
namespace {

// As often as the spool is synced. Only a slot's last record is sent.
constexpr Duration kSpoolReplicationInterval = std::chrono::milliseconds(250);
// 140 kB, which an orchestrator applies in well under a millisecond.
constexpr int kMaxSlotsPerUpdate = 1024;
// Above it, changes accumulate in their slots instead of in the connection.
constexpr size_t kMaxReplicationBacklogBytes = size_t{4} << 20;

}  // namespace

SpoolReplicator::SpoolReplicator(boost::asio::io_context& event_loop,
                                 Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      selection_seed_(GenerateRandomUint64()),
      timer_(
          event_loop, kSpoolReplicationInterval,
          [this] { SendChanges(dependencies_.is_commit_stalled()); },
          PeriodicTimer::Phase::kAligned) {}

absl::Status SpoolReplicator::HandleOrchestratorFrame(Connection& connection,
                                                      const Frame& frame) {
  if (frame.type != MessageType::kSpoolHandoff) return absl::OkStatus();
  wire::SpoolHandoff handoff;
  RETURN_IF_ERROR(ParseMessage(frame, handoff));
  const auto send_reply = MakeReplySender<wire::OpaqueReply>(
      connection, MessageType::kSpoolHandoffReply, handoff.call_id(),
      Priority::kBackground);
  if (!dependencies_.adopt_records(handoff.records())) {
    send_reply(absl::ResourceExhaustedError("the spool is half full"));
    return absl::OkStatus();
  }
  // The reply deletes the orchestrator's copy, so a new one is sent first.
  SendChanges(/*should_include_writes=*/true);
  send_reply(wire::OpaqueReply());
  return absl::OkStatus();
}

std::shared_ptr<Connection> SpoolReplicator::SelectOrchestrator() const {
  std::vector<Connection*> local_connections;
  std::vector<Connection*> remote_connections;
  for (const auto& [address, connection] : dependencies_.list_orchestrators()) {
    if (std::ranges::count(replica_connections_,
                           connection->shared_from_this()) > 0) {
      continue;
    }
    (connection->is_local() ? local_connections : remote_connections)
        .push_back(connection);
  }
  const std::vector<Connection*>& candidates =
      remote_connections.empty() ? local_connections : remote_connections;
  if (candidates.empty()) return nullptr;
  return candidates[selection_seed_ % candidates.size()]->shared_from_this();
}

void SpoolReplicator::SendChanges(bool should_include_writes) {
  SpoolChangeLog& change_log = dependencies_.change_log;
  for (size_t index = 0; index < kSpoolReplicaCount; ++index) {
    std::shared_ptr<Connection>& connection = replica_connections_[index];
    if (connection && !connection->is_open()) change_log.ResetReplica(index);
    if (change_log.IsReplicaEmpty(index)) {
      connection = nullptr;
      if (should_include_writes) connection = SelectOrchestrator();
    }
    if (connection &&
        connection->GetQueuedByteCount() <= kMaxReplicationBacklogBytes) {
      UpdateReplica(index, should_include_writes);
    }
  }
}

void SpoolReplicator::UpdateReplica(size_t replica_index,
                                    bool should_include_writes) {
  const std::vector<SpoolChange> changes = dependencies_.change_log.TakeChanges(
      replica_index, should_include_writes);
  wire::SpoolUpdate update;
  for (const SpoolChange& change : changes) {
    wire::SpoolSlot& slot = *update.add_slots();
    slot.set_index(change.slot_index);
    if (change.record) slot.set_record(change.record->data(), kSpoolRecordSize);
    if (update.slots_size() == kMaxSlotsPerUpdate ||
        &change == &changes.back()) {
      replica_connections_[replica_index]->Send(MessageType::kSpoolUpdate,
                                                update, Priority::kBackground);
      update.Clear();
    }
  }
}

}  // namespace moeserve
