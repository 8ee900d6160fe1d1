#ifndef MOESERVE_NET_RPC_RPC_CLIENT_H_
#define MOESERVE_NET_RPC_RPC_CLIENT_H_

#include <memory>

#include "net/rpc/connection.h"
#include "net/rpc/endpoint.h"
#include "net/rpc/network.h"

namespace moeserve {

// Keeps one Connection to `endpoint` open, and reconnects with backoff.
// Destroying it closes the connection without running handlers.
class RpcClient {
 public:
  RpcClient(boost::asio::io_context& event_loop, Endpoint endpoint,
            ConnectionOptions options, ConnectionHandlers handlers);
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;
  ~RpcClient();

  // Returns the open connection, or null.
  Connection* GetConnection() const;

 private:
  class Connector;

  std::shared_ptr<Connector> connector_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_RPC_CLIENT_H_
