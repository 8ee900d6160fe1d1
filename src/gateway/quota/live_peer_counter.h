#ifndef MOESERVE_GATEWAY_QUOTA_LIVE_PEER_COUNTER_H_
#define MOESERVE_GATEWAY_QUOTA_LIVE_PEER_COUNTER_H_

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/timer.h"
#include "protocol/cluster/peer_mesh.h"

namespace moeserve {

// Counts the peers that have a share of each quota. A gateway admits requests
// only with a lease in the ledger, so a disconnected peer counts while it has
// one. Until the ledger has answered, the controller's table decides. Destroy
// it only when the event loop has stopped.
class LivePeerCounter {
 public:
  using Leases = std::map<std::string, bool>;  // As Ledger::PeerLeases.
  using LeaseReader =
      std::function<void(std::function<void(absl::StatusOr<Leases>)>)>;

  // `read_leases` may be empty. `on_change` runs after each of its answers.
  LivePeerCounter(PeerMesh& mesh, LeaseReader read_leases,
                  std::function<void()> on_change);

  // Also starts to watch the leases of the disconnected peers.
  int CountPeers();

 private:
  void ReadLeases();

  PeerMesh& mesh_;
  const LeaseReader read_leases_;
  const std::function<void()> on_change_;
  // By the address of each disconnected peer, also if it has left the table.
  std::map<std::string, std::optional<bool>> has_lease_;
  TimePoint disconnect_time_;  // Of the newest of those.
  bool is_reading_ = false;
  Timer timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_QUOTA_LIVE_PEER_COUNTER_H_
