#ifndef MOESERVE_CONTROLLER_CONTROLLER_SERVER_H_
#define MOESERVE_CONTROLLER_CONTROLLER_SERVER_H_

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/timer.h"
#include "controller/control_plane.h"
#include "controller/controller_metrics.h"
#include "controller/ledger_watcher.h"
#include "controller/owner_call_server.h"
#include "controller/traffic_window.h"
#include "net/node/node_runtime.h"
#include "net/rpc/rpc_server.h"
#include "storage/ledger/leader_lease.h"

namespace moeserve {

struct ControllerOptions {
  std::string model_name;
  std::string ledger_url;
  std::vector<Endpoint> ledger_monitors;
  PlacementOptions placement;
  WorkerOptions workers;
  // A simulation, which has no ledger, replaces it.
  decltype(&LeaderLease::Create) create_lease = LeaderLease::Create;
};

// Connects a ControlPlane to the nodes, the clock and the leader lease. Use it
// only on the runtime's event loop.
class ControllerServer {
 public:
  static absl::StatusOr<std::unique_ptr<ControllerServer>> Start(
      NodeRuntime& runtime, const ControllerOptions& options);

  uint16_t GetPort() const { return server_->GetPort(); }

  const ControlPlane& control_plane() const { return control_plane_; }

  // Hands the lease to a standby, and then calls `on_done`.
  void Resign(std::function<void()> on_done);

 private:
  struct CachedJson {
    std::string text;
    TimePoint expiry_time;
  };

  ControllerServer(NodeRuntime& runtime, const ControllerOptions& options);

  void HandleLeadership(const Leadership& leadership);
  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  absl::Status HandleHeartbeat(Connection& connection,
                               const wire::Heartbeat& heartbeat);
  void SendIdentity(Connection& connection);
  void SendStatus(Connection& connection, const wire::StatusRequest& request);
  void RemoveConnection(Connection& connection, const absl::Status& reason);
  // Runs Update() after `delay`, unless it is due earlier.
  void ScheduleUpdate(Duration delay);
  void ScheduleEarlyUpdate();
  void Update();

  const ControllerOptions options_;
  std::string address_;
  ControlPlane control_plane_;
  ControllerMetrics metrics_;
  LedgerWatcher ledger_watcher_;
  OwnerCallServer owner_call_server_;
  absl::flat_hash_map<std::string, Connection*> connections_;
  absl::flat_hash_map<Connection*, std::string> addresses_;

  Timer update_timer_;
  TimePoint next_update_time_ = TimePoint::max();
  TrafficWindow traffic_window_{control_plane_.membership()};
  CachedJson status_json_;
  CachedJson summary_json_;
  wire::ControllerIdentity identity_;
  std::unique_ptr<LeaderLease> lease_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_CONTROLLER_SERVER_H_
