#ifndef MOESERVE_NET_NODE_NODE_RUNTIME_H_
#define MOESERVE_NET_NODE_NODE_RUNTIME_H_

#include <prometheus/registry.h>

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/task_pool.h"
#include "net/node/monitoring_server.h"
#include "net/rpc/connection.h"
#include "net/rpc/endpoint.h"

namespace moeserve {

// The settings that all roles share.
struct NodeOptions {
  std::filesystem::path model_directory;
  std::string cluster_secret;
  Endpoint listen{"127.0.0.1", 0};
  // The name by which other nodes reach this one. Empty means the host of
  // `listen`, or this machine's host name if that is a wildcard address.
  std::string advertise_host;
  // The failure domain. Empty means this machine's host name.
  std::string machine;
  std::vector<Endpoint> controllers;
  Endpoint metrics_listen;  // An empty host disables /metrics and /health.
  std::string metrics_password;
  // Both are empty for plain HTTP, which only a loopback address may serve.
  std::filesystem::path metrics_certificate_path;
  std::filesystem::path metrics_key_path;
  bool requires_tls = false;  // Makes no exception for loopback addresses.
  Network* network = &GetTcpNetwork();  // Must outlive the runtime.
};

// The event loop, metrics endpoint and signal handling of one server process.
class NodeRuntime {
 public:
  static absl::StatusOr<std::unique_ptr<NodeRuntime>> Create(
      NodeOptions options, uint64_t model_fingerprint);

  // Runs the event loop on this thread until Stop(). The first SIGTERM or
  // SIGINT calls `start_drain`, which must lead to Stop().
  void Run(const std::function<void()>& start_drain);

  // Replaces the action of the second SIGTERM or SIGINT, which is Stop().
  void SetSecondSignalHandler(std::function<void()> handler) {
    on_second_signal_ = std::move(handler);
  }

  // Like Run(), for a role with compute threads. See EventLoopWorker.
  void Run(const std::function<void()>& start_drain, TaskPool& pool);

  void Stop() { event_loop_.stop(); }  // Thread-safe.

  // Returns the address of this node, given the port that it has bound. It is
  // the node's identity in the cluster.
  std::string GetAdvertisedAddress(uint16_t port) const;

  const NodeOptions& options() const { return options_; }
  // Expert connections are many and mostly idle, and their callers detect a
  // silent host by pings.
  ConnectionOptions GetExpertConnectionOptions() const {
    ConnectionOptions expert_options = connection_options();
    expert_options.allows_slow_keepalives = true;
    expert_options.allows_datagrams = true;
    return expert_options;
  }
  const ConnectionOptions& connection_options() const {
    return connection_options_;
  }
  boost::asio::io_context& event_loop() { return event_loop_; }
  prometheus::Registry& metrics() { return metrics_; }

 private:
  NodeRuntime(NodeOptions options, uint64_t model_fingerprint);

  absl::Status CheckHealth() const;

  NodeOptions options_;
  ConnectionOptions connection_options_;
  boost::asio::io_context event_loop_{1};
  prometheus::Registry metrics_;
  bool is_draining_ = false;
  std::optional<MonitoringServer> monitoring_server_;
  std::function<void()> on_second_signal_ = [this] { Stop(); };
};

}  // namespace moeserve

#endif  // MOESERVE_NET_NODE_NODE_RUNTIME_H_
