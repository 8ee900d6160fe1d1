#ifndef MOESERVE_PROTOCOL_CLUSTER_FAKE_CONTROLLER_TESTING_H_
#define MOESERVE_PROTOCOL_CLUSTER_FAKE_CONTROLLER_TESTING_H_

#include <map>
#include <memory>
#include <string>

#include "net/rpc/endpoint.h"
#include "net/rpc/rpc_server.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// A controller on a free loopback port that sends only what the test gives it.
// It completes every drain at once. Use it only on `event_loop`.
class FakeController {
 public:
  static constexpr char kStatusJson[] = R"({"nodes":[]})";

  FakeController(boost::asio::io_context& event_loop,
                 const ConnectionOptions& options);

  Endpoint GetEndpoint() const { return {"127.0.0.1", server_->GetPort()}; }

  // Sends `table` to all present and future nodes, and leads in its epoch.
  void PublishTable(const wire::ClusterTable& table);
  // Sends `message` to all connected nodes.
  void Broadcast(wire::ControllerMessage message);

  // The last heartbeat of each node, by address.
  const std::map<std::string, wire::Heartbeat>& heartbeats() const {
    return heartbeats_;
  }

 private:
  absl::Status HandleFrame(Connection& connection, const Frame& frame);

  wire::ControllerMessage greeting_;  // The epoch and the last table.
  std::map<std::string, wire::Heartbeat> heartbeats_;
  absl::flat_hash_set<Connection*> connections_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_FAKE_CONTROLLER_TESTING_H_
