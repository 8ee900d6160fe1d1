#include "orchestrator/relay/spool_replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// Twice the size of spool format 1.
constexpr size_t kMaxReplicatedRecordSize = 256;
// A gateway writes them to its spool in about 2 ms.
constexpr size_t kMaxRecordsPerHandoff = 1024;

}  // namespace

SpoolReplicas::SpoolReplicas(boost::asio::io_context& event_loop,
                             std::function<RelayTargets()> list_gateways,
                             size_t capacity)
    : list_gateways_(std::move(list_gateways)),
      capacity_(capacity),
      handoff_client_(event_loop, MessageType::kSpoolHandoff, kRelayTimeout) {}

absl::Status SpoolReplicas::HandleFrame(const Connection& connection,
                                        const Frame& frame) {
  if (frame.type == MessageType::kSpoolHandoffReply)
    return handoff_client_.HandleReply(frame);
  if (frame.type != MessageType::kSpoolUpdate) return absl::OkStatus();
  wire::SpoolUpdate update;
  RETURN_IF_ERROR(ParseMessage(frame, update));
  Replica& replica = replicas_[&connection];
  for (const wire::SpoolSlot& slot : update.slots()) {
    if (slot.record().size() > kMaxReplicatedRecordSize) {
      return absl::InvalidArgumentError(
          fmt::format("a spool record must have at most {} bytes; got {}",
                      kMaxReplicatedRecordSize, slot.record().size()));
    }
    UpdateSlot(slot, replica);
  }
  if (replica.empty()) replicas_.erase(&connection);
  return absl::OkStatus();
}

void SpoolReplicas::UpdateSlot(const wire::SpoolSlot& slot, Replica& replica) {
  if (record_count_ == 0) has_logged_overflow_ = false;
  record_count_ -= replica.erase(slot.index());
  if (slot.record().empty()) return;
  if (record_count_ < capacity_) {
    replica.emplace(slot.index(), slot.record());
    ++record_count_;
  } else if (!std::exchange(has_logged_overflow_, true)) {
    spdlog::error("cannot replicate more than {} spool records", capacity_);
  }
}

void SpoolReplicas::RemoveConnection(const Connection& connection) {
  const auto replica = replicas_.extract(&connection);
  if (!replica) return;
  spdlog::warn("lost gateway {} with {} replicated spool records",
               connection.peer_address(), replica.mapped().size());
  for (auto& [index, record] : replica.mapped())
    orphans_.push_back(std::move(record));
}

void SpoolReplicas::HandOffOrphans() {
  if (orphans_.empty() || std::exchange(is_handing_off_, true)) return;
  const size_t batch_size = std::min(orphans_.size(), kMaxRecordsPerHandoff);
  wire::SpoolHandoff handoff;
  for (size_t index = 0; index < batch_size; ++index)
    handoff.mutable_records()->append(orphans_[index]);
  handoff_client_.Send(
      list_gateways_(), std::move(handoff),
      [this, batch_size](const absl::StatusOr<wire::OpaqueReply>& reply) {
        is_handing_off_ = false;
        if (!reply.ok()) return;
        orphans_.erase(orphans_.begin(), orphans_.begin() + batch_size);
        record_count_ -= batch_size;
        HandOffOrphans();
      });
}

}  // namespace moeserve
