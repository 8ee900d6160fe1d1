#ifndef MOESERVE_GATEWAY_CAPACITY_GOSSIP_H_
#define MOESERVE_GATEWAY_CAPACITY_GOSSIP_H_

#include <map>
#include <string>

#include "absl/functional/function_ref.h"
#include "gateway/capacity.pb.h"
#include "protocol/cluster/peer_mesh.h"

namespace moeserve {

// Tells a starved gateway whether the others can take its new connections.
// Sends messages only when a gateway's state changes. Destroy it only when the
// event loop has stopped.
class CapacityGossip {
 public:
  // `mesh` must outlive the gossip, and is known as `own_peer_address`.
  CapacityGossip(PeerMesh& mesh, std::string own_peer_address);

  void SetState(bool is_healthy, bool is_starved);

  // Returns true if this gateway is starved, and at least half of all gateways
  // have capacity. Only answers to the current starvation count, so however
  // late messages are, the gateway that was starved last relies on no starved
  // one, and all never shed together.
  bool CanShedLoad() const;

 private:
  struct Peer {
    const Connection* incoming_connection = nullptr;
    wire::GatewayCapacity report;
  };

  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  // Sends `own_report_` on the outgoing connections that `is_receiver` selects.
  void SendReports(
      absl::FunctionRef<bool(const std::string&, Connection&)> is_receiver);

  PeerMesh& mesh_;
  wire::GatewayCapacity own_report_;
  std::map<std::string, Peer> peers_;  // By peer address.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_CAPACITY_GOSSIP_H_
