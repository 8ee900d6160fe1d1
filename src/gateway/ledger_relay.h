#ifndef MOESERVE_GATEWAY_LEDGER_RELAY_H_
#define MOESERVE_GATEWAY_LEDGER_RELAY_H_

#include <cstdint>
#include <map>
#include <string>

#include "base/timer.h"
#include "protocol/cluster/peer_mesh.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// Carries OwnerCalls between gateways, so that one that is cut off from
// PostgreSQL still settles its streams and learns of cancels. Destroy it only
// when the event loop has stopped.
class LedgerRelay {
 public:
  using Callback = Ledger::Callback<wire::OwnerReply>;
  using Server = std::function<void(wire::OwnerCall, Callback)>;

  // `serve_call` executes the calls of other gateways.
  LedgerRelay(PeerMesh& mesh, Server serve_call);

  // Implements Ledger::Relay. It keeps to one peer until that fails a call.
  void Send(wire::OwnerCall call, Callback callback);

 private:
  struct SentCall {
    Callback callback;
    std::string peer_address;
    Timer timer;
  };

  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void Finish(uint64_t call_id, absl::StatusOr<wire::OwnerReply> reply);

  PeerMesh& mesh_;
  const Server serve_call_;
  std::map<uint64_t, SentCall> sent_calls_;
  uint64_t last_call_id_ = 0;
  std::string failed_peer_address_;  // Calls go to the next peer after it.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_LEDGER_RELAY_H_
