#ifndef MOESERVE_GATEWAY_LEDGER_RELAY_H_
#define MOESERVE_GATEWAY_LEDGER_RELAY_H_

#include <functional>

#include "protocol/cluster/peer_mesh.h"
#include "protocol/relay/relay_client.h"
#include "storage/ledger/owner.pb.h"

namespace moeserve {

// Carries OwnerCalls between gateways, so that one that is cut off from
// PostgreSQL still settles its streams and learns of cancels. If no peer
// answers, they go through an orchestrator. Destroy it only when the event loop
// has stopped.
class LedgerRelay {
 public:
  using Callback = RelayCallback<wire::OwnerReply>;
  using Server = std::function<void(wire::OwnerCall, Callback)>;

  // `serve_call` executes the calls of other gateways.
  LedgerRelay(PeerMesh& mesh, std::function<RelayTargets()> list_orchestrators,
              Server serve_call);

  // Implements Ledger::Relay.
  void Send(const wire::OwnerCall& call, Callback callback);

  // Ignores frames of other types.
  absl::Status HandleOrchestratorFrame(Connection& connection,
                                       const Frame& frame) {
    return HandleFrame(orchestrator_client_, connection, frame);
  }

 private:
  using Client = RelayClient<wire::OwnerCall, wire::OwnerReply>;

  absl::Status HandleFrame(Client& client, Connection& connection,
                           const Frame& frame);

  PeerMesh& mesh_;
  const std::function<RelayTargets()> list_orchestrators_;
  const Server serve_call_;
  Client peer_client_;
  Client orchestrator_client_;
  // Of the last poll of the tenants, if only an orchestrator has answered it.
  TimePoint forwarded_poll_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_LEDGER_RELAY_H_
