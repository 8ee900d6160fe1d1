#ifndef MOESERVE_NET_RPC_RPC_SERVER_H_
#define MOESERVE_NET_RPC_RPC_SERVER_H_

#include <memory>

#include "absl/container/flat_hash_set.h"
#include "net/rpc/connection.h"
#include "net/rpc/listener.h"
#include "net/rpc/network.h"

namespace moeserve {

// Accepts Connections. Destroying it closes them without running handlers.
class RpcServer {
 public:
  static absl::StatusOr<std::unique_ptr<RpcServer>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options, ConnectionHandlers handlers);
  ~RpcServer();

  uint16_t GetPort() const { return acceptor_->GetPort(); }

 private:
  RpcServer() = default;

  std::unique_ptr<Network::Acceptor> acceptor_;
  absl::flat_hash_set<std::shared_ptr<Connection>> connections_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_RPC_SERVER_H_
