#include "net/rpc/rpc_server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/status_macros.h"

namespace moeserve {

absl::StatusOr<std::unique_ptr<RpcServer>> RpcServer::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    const ConnectionOptions& options, ConnectionHandlers handlers) {
  std::unique_ptr<RpcServer> server(new RpcServer);
  auto& connections = server->connections_;
  handlers.on_close = [&connections, on_close = std::move(handlers.on_close)](
                          Connection& connection, const absl::Status& reason) {
    spdlog::log(absl::IsUnavailable(reason) ? spdlog::level::debug
                                            : spdlog::level::warn,
                "closed connection from {}: {}", connection.peer_address(),
                std::string(reason.message()));
    connections.erase(connection.shared_from_this());
    if (connection.was_opened() && on_close) on_close(connection, reason);
  };
  const auto on_accept =
      [&connections](std::shared_ptr<Connection> connection) {
        connections.insert(std::move(connection));
      };
  ASSIGN_OR_RETURN(server->acceptor_,
                   options.network->Listen(event_loop, endpoint, options,
                                           std::move(handlers), on_accept));
  return server;
}

RpcServer::~RpcServer() {
  for (const auto& connection : connections_) connection->Abandon();
}

}  // namespace moeserve
