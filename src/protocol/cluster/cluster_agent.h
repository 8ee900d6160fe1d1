#ifndef MOESERVE_PROTOCOL_CLUSTER_CLUSTER_AGENT_H_
#define MOESERVE_PROTOCOL_CLUSTER_CLUSTER_AGENT_H_

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "net/node/node_runtime.h"
#include "net/rpc/periodic_timer.h"
#include "net/rpc/rpc_client.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);

// A node's link to the controllers of NodeOptions::controllers. Use it only on
// the runtime's event loop. Callbacks run there, never inside a method call,
// and not after the agent is destroyed.
class ClusterAgent {
 public:
  struct Identity {
    wire::Role role = wire::ROLE_UNSPECIFIED;
    std::string address;  // From NodeRuntime::GetAdvertisedAddress().
    int thread_count = 1;
    std::string peer_address;  // Gateways only.
  };

  // Each may be empty.
  struct Handlers {
    // Fills the role's report, every kHeartbeatInterval.
    std::function<void(wire::Heartbeat&)> fill_heartbeat;
    // Adds what has changed after `version`, which is zero for a connection's
    // first heartbeat. Returns the `version` for its next one.
    std::function<uint64_t(uint64_t version, wire::Heartbeat&)> add_changes;
    // Delivers tables that pass ValidateTable(), in ascending version order.
    // Gateways get one only when the members change; expert hosts get none.
    std::function<void(std::shared_ptr<const wire::ClusterTable>)> on_table;
    // Expert hosts only. Directives of superseded leaders are dropped.
    std::function<void(const wire::HostDirective&)> on_directive;
    // Orchestrators only, while is_cordoned().
    std::function<void(const wire::StopAdmission&)> on_stop_admission;
    // Gets the frames that are no ControllerMessage. An error closes the link.
    std::function<absl::Status(const Frame&)> on_other_frame;
  };

  using StatusCallback = std::function<void(absl::StatusOr<std::string> json)>;

  ClusterAgent(NodeRuntime& runtime, const Identity& identity,
               Handlers handlers);
  ClusterAgent(const ClusterAgent&) = delete;
  ClusterAgent& operator=(const ClusterAgent&) = delete;

  // The last table, or null before the first. It outlives all controllers.
  const std::shared_ptr<const wire::ClusterTable>& table() const {
    return table_;
  }

  // Returns the open connections, by controller address.
  std::map<std::string, Connection*> ListConnections() const;

  bool is_cordoned() const { return is_cordoned_; }

  // Marks the node as draining. Calls `on_drained` once: when the leader has
  // moved the node's work elsewhere, when there is no leader, or after
  // `timeout`. The node should serve until then.
  void StartDrain(Duration timeout, std::function<void()> on_drained);

  // Fetches the body of GET /admin/status or /admin/summary from the leader, or
  // else from a standby. Fails with Unavailable within 2 s.
  void FetchStatus(wire::StatusView view, StatusCallback callback);

 private:
  struct ControllerLink {
    std::unique_ptr<RpcClient> client;
    uint64_t leader_epoch = 0;  // Zero unless it is connected and leads.
    std::string address;
    TimePoint close_time;               // Or the start of the agent.
    wire::ControllerIdentity identity;  // Of the last process that sent one.
    // When that process replaced one that had not resigned.
    std::optional<TimePoint> restart_time;
    uint64_t sent_version = 0;        // See Handlers::add_changes.
    size_t heartbeat_byte_count = 0;  // Of the last one.
  };

  struct PendingStatusRequest {
    StatusCallback callback;
    TimePoint deadline;
  };

  void HandleTimer();
  wire::NodeMessage MakeHeartbeat() const;
  void SendHeartbeat(ControllerLink& link, Connection& connection,
                     wire::NodeMessage message);
  // Unless `is_forced`, skips the links whose last one is still unsent.
  void BroadcastHeartbeat(bool is_forced);
  absl::Status HandleMessage(ControllerLink& link, Connection& connection,
                             wire::ControllerMessage& message);
  absl::Status AcceptTable(wire::ClusterTable& table);
  // Returns the open link with the highest leader epoch, or null.
  const ControllerLink* FindPreferredLink() const;
  void CompleteStatusRequest(uint64_t request_id,
                             absl::StatusOr<std::string> json);
  void CompleteDrain();

  const Handlers handlers_;
  const uint64_t process_id_;
  const TimePoint start_time_;
  wire::Member member_;
  std::shared_ptr<const wire::ClusterTable> table_;
  TimePoint table_time_;  // When `table_` arrived.
  uint64_t highest_epoch_ = 0;
  bool is_cordoned_ = false;

  std::function<void()> on_drained_;
  TimePoint drain_deadline_;
  uint64_t next_request_id_ = 0;
  std::map<uint64_t, PendingStatusRequest> status_requests_;

  std::vector<ControllerLink> links_;  // Never resized after construction.
  PeriodicTimer timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_CLUSTER_AGENT_H_
