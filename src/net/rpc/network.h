#ifndef MOESERVE_NET_RPC_NETWORK_H_
#define MOESERVE_NET_RPC_NETWORK_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "net/rpc/connection.h"
#include "net/rpc/endpoint.h"

namespace moeserve {

// Creates the Connections of RpcClient and RpcServer. A new connection is not
// open yet. Its handlers run later, on `event_loop`: `on_open`, if it is set,
// when the handshake succeeds, and `on_close` once, even without `on_open`.
class Network {
 public:
  // Accepts connections until it is destroyed.
  class Acceptor {
   public:
    virtual ~Acceptor() = default;
    virtual uint16_t GetPort() const = 0;
  };

  using AcceptHandler = std::function<void(std::shared_ptr<Connection>)>;

  virtual ~Network() = default;

  // Makes one attempt to connect. A failure closes the connection.
  virtual std::shared_ptr<Connection> Connect(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options, ConnectionHandlers handlers) = 0;

  // `on_accept` gets each connection before any of its handlers runs.
  virtual absl::StatusOr<std::unique_ptr<Acceptor>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options, ConnectionHandlers handlers,
      AcceptHandler on_accept) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_NETWORK_H_
