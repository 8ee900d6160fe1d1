#ifndef MOESERVE_CONTROLLER_MEMBERSHIP_H_
#define MOESERVE_CONTROLLER_MEMBERSHIP_H_

#include <map>
#include <optional>
#include <string>

#include "absl/status/status.h"
#include "base/clock.h"
#include "controller/tenant_counters.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Moving averages, per second, of a node's counters.
struct NodeRates {
  double busy_seconds = 0;
  double expert_calls = 0;        // Expert hosts.
  double expert_invocations = 0;  // Expert hosts.
  // Expert hosts: the three above over a longer time.
  double smoothed_busy_seconds = 0;
  double smoothed_expert_calls = 0;
  double smoothed_expert_invocations = 0;
  double load_seconds = 0;      // Expert hosts, over a longer time.
  double network_seconds = 0;   // Expert hosts, over a longer time.
  double sessions = 0;          // Orchestrators; a level, not a rate.
  double call_messages = 0;     // Expert hosts, over a longer time.
  double generated_tokens = 0;  // Orchestrators, over a longer time.
  double stalled_tokens = 0;    // Orchestrators, over a longer time.
};

struct NodeRecord {
  bool HasRole(wire::Role role) const { return member.role() == role; }
  bool IsConnectedAs(wire::Role role) const {
    return is_connected && HasRole(role);
  }

  wire::Member member;  // As the table lists it.
  // The last, without GatewayReport.tenants. Empty if known only from a table.
  wire::Heartbeat heartbeat;
  TimePoint heartbeat_time;
  // How long it waited to be read, as during a pause of this process.
  Duration heartbeat_delay{};
  NodeRates rates;
  // When it replaced a process that had not drained.
  std::optional<TimePoint> restart_time;
  bool is_connected = false;
  TimePoint unreachable_time;  // When a disconnected node counts as failed.
};

// The nodes that one controller knows, and their states. Performs no I/O.
class Membership {
 public:
  // Returns InvalidArgument for a heartbeat that cannot be recorded.
  static absl::Status ValidateHeartbeat(const wire::Heartbeat& heartbeat);

  void RecordHeartbeat(const wire::Heartbeat& heartbeat, TimePoint now);
  void RecordDisconnect(const std::string& address, TimePoint now);

  // Adds a member of another controller's table, unless it is known. It keeps
  // its state for long enough to connect.
  void AdoptMember(const wire::Member& member, TimePoint now,
                   Duration heartbeat_age = {});

  // Another process reaches the member, so its failure counts from `now`.
  void ConfirmMember(const std::string& address, TimePoint now);

  // Marks disconnected nodes unreachable. Removes those that were draining, and
  // after a long time the others.
  void ExpireNodes(TimePoint now);

  const NodeRecord* FindNode(const std::string& address) const;
  const std::map<std::string, NodeRecord>& nodes() const { return nodes_; }
  const TenantCounters& tenants() const { return tenants_; }

 private:
  std::map<std::string, NodeRecord> nodes_;
  TenantCounters tenants_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_MEMBERSHIP_H_
