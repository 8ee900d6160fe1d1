#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_CONNECTIONS_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_CONNECTIONS_H_

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "net/node/node_runtime.h"
#include "net/rpc/rpc_client.h"
#include "orchestrator/expert_client/connection_probe.h"
#include "orchestrator/expert_client/expert_client_options.h"
#include "orchestrator/expert_client/host_state.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// Keeps a connection to every expert host of the table, and the HostState of
// each up to date. Use it only on the runtime's event loop.
class HostConnections {
 public:
  struct Handlers {
    // Receives the entry of each member for ReplicaRouter::UpdateTable().
    std::function<void(const wire::ClusterTable&, std::vector<HostState*>)>
        on_table;
    // An error closes the connection.
    std::function<absl::Status(HostState&, const ExpertReply&)> on_reply;
    // The host's calls are lost. If it left the table, its state is destroyed
    // afterwards.
    std::function<void(HostState&, const absl::Status& reason)> on_disconnect;
  };

  HostConnections(NodeRuntime& runtime, const ModelConfig& config,
                  const ExpertClientOptions& options, Handlers handlers);

  void UpdateTable(const wire::ClusterTable& table);

  bool HasConnectedHost() const;
  bool HasResponsiveHost() const;
  // As in ExpertClient.
  std::optional<Duration> idle_round_trip_time() const {
    return idle_round_trip_time_;
  }

  // Pings the hosts that the table calls unreachable, and returns those that
  // have sent a message within the liveness timeout.
  std::vector<std::string> ProbeUnreachableHosts() const;

  // Returns the open connection of a host of the table, or null.
  static Connection* GetConnection(const HostState& host);
  static void SendControl(const HostState& host, const ExpertControl& control);

  // Pings a host that has a late call, unless a ping is unanswered.
  static void ProbeHost(HostState& host, bool has_late_call);

  // Call it regularly while calls are outstanding. `elapsed` is the time since
  // the last call, without pauses of this process.
  void CheckHosts(Duration elapsed);

 private:
  struct Host : HostState {
    using HostState::HostState;

    void ClearPing() {
      ping_age.reset();
      probe.reset();
    }

    wire::MemberState member_state = wire::MEMBER_STATE_ACTIVE;
    std::optional<RpcClient> client;
    std::optional<TimePoint> open_time;  // Until the connection's first pong.
    // Of the first ping since the last pong. Unlike `liveness`, replies do not
    // reset it.
    std::optional<Duration> ping_age;
    std::optional<ConnectionProbe> probe;  // While that ping is overdue.
  };

  void Connect(Host& host);
  void RecordPong(Host& host);
  void CheckConnection(Host& host, Duration elapsed);
  absl::Status HandleFrame(Host& host, Frame frame);
  void HandleDisconnect(Host& host, const absl::Status& reason);

  NodeRuntime& runtime_;
  const int layer_count_;
  const ExpertClientOptions options_;
  const Handlers handlers_;
  std::map<std::string, Host> hosts_;  // By address.
  std::optional<Duration> idle_round_trip_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_CONNECTIONS_H_
