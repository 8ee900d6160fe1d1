#include "protocol/cluster/peer_mesh.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr Duration kPeerRemovalInterval = std::chrono::milliseconds(500);

}  // namespace

absl::StatusOr<std::unique_ptr<PeerMesh>> PeerMesh::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    const ConnectionOptions& options) {
  std::unique_ptr<PeerMesh> mesh(new PeerMesh(event_loop, options));
  ASSIGN_OR_RETURN(
      mesh->server_,
      RpcServer::Listen(event_loop, endpoint, options,
                        mesh->MakeHandlers(Connection::Side::kServer)));
  return mesh;
}

PeerMesh::PeerMesh(boost::asio::io_context& event_loop,
                   ConnectionOptions options)
    : event_loop_(event_loop),
      options_(std::move(options)),
      removal_timer_(event_loop, kPeerRemovalInterval, [this] {
        std::erase_if(peers_, [](const auto& item) {
          return !item.second.is_member &&
                 item.second.client->GetConnection() == nullptr;
        });
      }) {}

void PeerMesh::SetMembers(const wire::ClusterTable& table,
                          const std::string& own_peer_address) {
  for (auto& [address, peer] : peers_) peer.is_member = false;
  for (const wire::Member& member : table.members()) {
    const auto endpoint = Endpoint::Parse(member.peer_address());
    if (!endpoint.ok() || member.peer_address() == own_peer_address) continue;
    Peer& peer = peers_[member.peer_address()];
    peer.is_member = true;
    peer.is_active = member.state() == wire::MEMBER_STATE_ACTIVE;
    if (peer.client) continue;
    peer.client =
        std::make_unique<RpcClient>(event_loop_, *endpoint, options_,
                                    MakeHandlers(Connection::Side::kClient));
  }
}

std::map<std::string, Connection*> PeerMesh::ListConnections() const {
  std::map<std::string, Connection*> connections;
  for (const auto& [address, peer] : peers_) {
    if (Connection* connection = peer.client->GetConnection()) {
      connections.emplace(address, connection);
    }
  }
  return connections;
}

std::map<std::string, PeerMesh::PeerState> PeerMesh::ListPeers() const {
  std::map<std::string, PeerState> states;
  for (const auto& [address, peer] : peers_) {
    states[address] = {peer.client->GetConnection() != nullptr,
                       peer.is_member && peer.is_active};
  }
  return states;
}

int PeerMesh::CountLivePeers() const {
  return std::ranges::count_if(peers_, [](const auto& item) {
    const Peer& peer = item.second;
    return (peer.is_member && peer.is_active) ||
           peer.client->GetConnection() != nullptr;
  });
}

ConnectionHandlers PeerMesh::MakeHandlers(Connection::Side side) {
  return {.on_open =
              [this, side](Connection& connection) {
                if (side == Connection::Side::kServer) return;
                for (const ConnectionHandlers& handlers : handlers_) {
                  if (handlers.on_open) handlers.on_open(connection);
                }
              },
          .on_frame =
              [this](Connection& connection, const Frame& frame) {
                for (const ConnectionHandlers& handlers : handlers_) {
                  if (!handlers.on_frame) continue;
                  RETURN_IF_ERROR(handlers.on_frame(connection, frame));
                }
                return absl::OkStatus();
              },
          .on_close =
              [this](Connection& connection, const absl::Status& reason) {
                for (const ConnectionHandlers& handlers : handlers_) {
                  if (handlers.on_close) handlers.on_close(connection, reason);
                }
              }};
}

}  // namespace moeserve
