#ifndef MOESERVE_NET_NODE_MONITORING_SERVER_H_
#define MOESERVE_NET_NODE_MONITORING_SERVER_H_

#include <prometheus/registry.h>

#include <functional>
#include <memory>
#include <string>

#include "absl/status/status.h"
#include "net/rpc/endpoint.h"

struct mg_connection;
struct mg_context;

namespace moeserve {

// Serves /metrics, behind HTTP basic authentication, and /health. It has its
// own threads, so it answers while the event loop hangs.
class MonitoringServer {
 public:
  // Is called on the server's threads. An error is the body of a 503.
  using HealthCheck = std::function<absl::Status()>;

  // `registry` must outlive the server.
  MonitoringServer(const prometheus::Registry& registry, std::string password,
                   HealthCheck check_health);

  absl::Status Listen(const Endpoint& endpoint);

 private:
  void HandleRequest(mg_connection* connection) const;
  bool IsAuthorized(const mg_connection* connection) const;

  const prometheus::Registry& registry_;
  const std::string password_;
  const HealthCheck check_health_;
  std::unique_ptr<mg_context, void (*)(mg_context*)> context_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_NODE_MONITORING_SERVER_H_
