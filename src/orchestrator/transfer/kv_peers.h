#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_KV_PEERS_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_KV_PEERS_H_

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/timer.h"
#include "net/rpc/network.h"
#include "protocol/session/kv_transfer.pb.h"

namespace moeserve {

// Sends KvRequests to other orchestrators.
class KvPeers {
 public:
  using ReplyHandler =
      std::function<void(const absl::StatusOr<wire::KvReply>&)>;

  virtual ~KvPeers() = default;

  // `on_reply` runs once, after this call and within a timeout, unless the
  // object is destroyed first.
  virtual void SendRequest(const std::string& address, wire::KvRequest request,
                           ReplyHandler on_reply) = 0;
};

// Connects on demand. Use it only on the event loop.
class KvPeerClient final : public KvPeers {
 public:
  KvPeerClient(boost::asio::io_context& event_loop, ConnectionOptions options,
               Duration fetch_timeout);
  ~KvPeerClient() override;

  void SendRequest(const std::string& address, wire::KvRequest request,
                   ReplyHandler on_reply) override;

 private:
  struct Peer {
    std::shared_ptr<Connection> connection;
    std::vector<SharedBuffer> unsent_requests;  // Until it is open.
    TimePoint last_request_time;
  };
  struct Call {
    std::string address;
    ReplyHandler on_reply;
    // Shared, so that a handler that is already queued can detect its end.
    std::shared_ptr<Timer> timer;
  };

  std::shared_ptr<Connection> Connect(const std::string& address,
                                      const Endpoint& endpoint);
  void CompleteCall(uint64_t id, const absl::StatusOr<wire::KvReply>& reply);
  void CloseIdleConnections(TimePoint now);
  void RemovePeer(const std::string& address, const absl::Status& reason);

  boost::asio::io_context& event_loop_;
  const ConnectionOptions options_;
  const Duration fetch_timeout_;
  std::map<std::string, Peer> peers_;  // By address.
  std::map<uint64_t, Call> calls_;
  uint64_t next_call_id_ = 1;
  PeriodicTimer idle_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_KV_PEERS_H_
