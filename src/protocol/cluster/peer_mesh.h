#ifndef MOESERVE_PROTOCOL_CLUSTER_PEER_MESH_H_
#define MOESERVE_PROTOCOL_CLUSTER_PEER_MESH_H_

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/rpc/rpc_client.h"
#include "net/rpc/rpc_server.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// A gateway's connections to and from all other gateways. They need no
// controller once the peers are known. Use it only on `event_loop`, and destroy
// it only when that has stopped.
class PeerMesh {
 public:
  static absl::StatusOr<std::unique_ptr<PeerMesh>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options);

  // `on_open` runs for outgoing connections, and the others for both
  // directions. Any may be empty. Every `on_frame` gets every frame.
  void AddHandlers(ConnectionHandlers handlers) {
    handlers_.push_back(std::move(handlers));
  }

  // A gateway that has left `table` stays a peer while it is connected.
  void SetMembers(const wire::ClusterTable& table,
                  const std::string& own_peer_address);

  // Returns the open outgoing connections, by peer address.
  std::map<std::string, Connection*> ListConnections() const;

  // Counts the peers that may be serving: those that are connected, or that the
  // controller lists as active.
  int CountLivePeers() const;

  struct PeerState {
    bool is_connected = false;
    bool is_active = false;  // According to the controller.
  };
  std::map<std::string, PeerState> ListPeers() const;  // By peer address.

  size_t peer_count() const { return peers_.size(); }
  uint16_t GetPort() const { return server_->GetPort(); }
  boost::asio::io_context& event_loop() const { return event_loop_; }

 private:
  struct Peer {
    std::unique_ptr<RpcClient> client;
    bool is_member = true;
    bool is_active = true;  // Neither draining nor unreachable.
  };

  PeerMesh(boost::asio::io_context& event_loop, ConnectionOptions options);

  ConnectionHandlers MakeHandlers(Connection::Side side);

  boost::asio::io_context& event_loop_;
  const ConnectionOptions options_;
  std::vector<ConnectionHandlers> handlers_;
  std::unique_ptr<RpcServer> server_;
  std::map<std::string, Peer> peers_;  // By peer address.
  PeriodicTimer removal_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_PEER_MESH_H_
