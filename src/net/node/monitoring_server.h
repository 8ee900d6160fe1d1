#ifndef MOESERVE_NET_NODE_MONITORING_SERVER_H_
#define MOESERVE_NET_NODE_MONITORING_SERVER_H_

#include <prometheus/registry.h>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "absl/status/status.h"
#include "net/http/exchange.h"
#include "net/rpc/endpoint.h"
#include "net/rpc/tls_session.h"

namespace moeserve {

class HttpServer;

// Serves /metrics, behind HTTP basic authentication, and /health. It has its
// own thread, so it answers while the node's event loop hangs.
class MonitoringServer {
 public:
  // Is called on `node_event_loop`. An error is the body of a 503.
  using HealthCheck = std::function<absl::Status()>;

  // `registry` and `node_event_loop` must outlive the server. The loop must not
  // run after the server's destruction.
  MonitoringServer(const prometheus::Registry& registry, std::string password,
                   boost::asio::io_context& node_event_loop,
                   HealthCheck check_health);
  ~MonitoringServer();

  // A null `tls_context` selects plaintext.
  absl::Status Listen(const Endpoint& endpoint, TlsContext tls_context);

 private:
  void HandleRequest(const HttpRequest& request,
                     const std::shared_ptr<HttpExchange>& exchange);
  void SendHealth(const std::shared_ptr<HttpExchange>& exchange);
  bool IsAuthorized(const HttpRequest& request) const;

  const prometheus::Registry& registry_;
  const std::string password_;
  boost::asio::io_context& node_event_loop_;
  const HealthCheck check_health_;
  boost::asio::io_context event_loop_{1};
  std::unique_ptr<HttpServer> server_;
  std::jthread thread_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_NODE_MONITORING_SERVER_H_
