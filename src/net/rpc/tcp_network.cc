#include <utility>

#include "base/status_macros.h"
#include "net/rpc/listener.h"
#include "net/rpc/network.h"
#include "net/rpc/socket_options.h"
#include "net/rpc/tcp_connection.h"

namespace moeserve {
namespace {

class TcpAcceptor final : public Network::Acceptor {
 public:
  explicit TcpAcceptor(std::shared_ptr<Listener> listener)
      : listener_(std::move(listener)) {}

  uint16_t GetPort() const override { return listener_->GetPort(); }

 private:
  const std::shared_ptr<Listener> listener_;
};

class TcpNetwork final : public Network {
 public:
  std::shared_ptr<Connection> Connect(boost::asio::io_context& event_loop,
                                      const Endpoint& endpoint,
                                      const ConnectionOptions& options,
                                      ConnectionHandlers handlers) override {
    auto connection = std::make_shared<TcpConnection>(
        event_loop, Connection::Side::kClient, options, std::move(handlers));
    connection->Connect(endpoint);
    return connection;
  }

  absl::StatusOr<std::unique_ptr<Acceptor>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options, ConnectionHandlers handlers,
      AcceptHandler on_accept) override {
    auto start_connection = [&event_loop, options,
                             handlers = std::move(handlers),
                             on_accept = std::move(on_accept)](
                                boost::asio::ip::tcp::socket socket) {
      const auto connection = std::make_shared<TcpConnection>(
          event_loop, Connection::Side::kServer, options, handlers);
      on_accept(connection);
      const bool is_local = IsPeerLocal(socket);
      connection->Start(std::move(socket), is_local);
    };
    ASSIGN_OR_RETURN(
        auto listener,
        Listener::Listen(event_loop, endpoint, std::move(start_connection)));
    return std::make_unique<TcpAcceptor>(std::move(listener));
  }
};

}  // namespace

Network& GetTcpNetwork() {
  static TcpNetwork network;
  return network;
}

}  // namespace moeserve
