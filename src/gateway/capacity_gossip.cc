#include "gateway/capacity_gossip.h"

#include <algorithm>
#include <utility>

#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve {

CapacityGossip::CapacityGossip(PeerMesh& mesh, std::string own_peer_address)
    : mesh_(mesh) {
  own_report_.set_peer_address(std::move(own_peer_address));
  mesh_.AddHandlers(
      {.on_open =
           [this](Connection& opened) {
             SendReports([&](const auto& /*address*/, Connection& connection) {
               return &connection == &opened;
             });
           },
       .on_frame = std::bind_front(&CapacityGossip::HandleFrame, this),
       .on_close =
           [this](Connection& connection, const absl::Status& /*reason*/) {
             std::erase_if(peers_, [&](const auto& entry) {
               return entry.second.incoming_connection == &connection;
             });
           }});
}

void CapacityGossip::SetState(bool is_healthy, bool is_starved) {
  const bool has_capacity = is_healthy && !is_starved;
  if (has_capacity == own_report_.has_capacity() &&
      is_starved == (own_report_.starvation_id() != 0)) {
    return;
  }
  own_report_.set_has_capacity(has_capacity);
  own_report_.set_starvation_id(is_starved ? GenerateRandomUint64() | 1 : 0);
  SendReports(
      [](const auto& /*address*/, auto& /*connection*/) { return true; });
}

bool CapacityGossip::CanShedLoad() const {
  const uint64_t starvation_id = own_report_.starvation_id();
  const auto has_capacity = [starvation_id](const auto& entry) {
    const wire::GatewayCapacity& report = entry.second.report;
    return report.has_capacity() &&
           report.answered_starvation_id() == starvation_id;
  };
  return starvation_id != 0 &&
         2 * std::ranges::count_if(peers_, has_capacity) >=
             mesh_.CountLivePeers() + 1;
}

absl::Status CapacityGossip::HandleFrame(Connection& connection,
                                         const Frame& frame) {
  if (frame.type != MessageType::kGatewayCapacity) return absl::OkStatus();
  wire::GatewayCapacity report;
  RETURN_IF_ERROR(ParseMessage(frame, report));
  Peer& peer = peers_[report.peer_address()];
  const bool needs_answer =
      report.starvation_id() != 0 &&
      report.starvation_id() != peer.report.starvation_id();
  peer = {&connection, report};
  if (needs_answer) {
    SendReports([&](const std::string& address, auto& /*connection*/) {
      return address == report.peer_address();
    });
  }
  return absl::OkStatus();
}

void CapacityGossip::SendReports(
    absl::FunctionRef<bool(const std::string&, Connection&)> is_receiver) {
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    if (!is_receiver(address, *connection)) continue;
    const auto peer = peers_.find(address);
    own_report_.set_answered_starvation_id(
        peer == peers_.end() ? 0 : peer->second.report.starvation_id());
    connection->Send(MessageType::kGatewayCapacity, own_report_);
  }
}

}  // namespace moeserve
