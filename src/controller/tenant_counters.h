#ifndef MOESERVE_CONTROLLER_TENANT_COUNTERS_H_
#define MOESERVE_CONTROLLER_TENANT_COUNTERS_H_

#include <deque>
#include <map>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// The tenants' counters, summed over the gateways. A heartbeat's cost depends
// only on the changes that it carries. Performs no I/O.
class TenantCounters {
 public:
  using ReportsByName = std::map<std::string, wire::TenantReport>;

  void RecordHeartbeat(const wire::Heartbeat& heartbeat);
  // The gateway's totals stay, but its streams no longer count.
  void RecordDisconnect(const std::string& address);
  void RemoveGateway(const std::string& address);

  const ReportsByName& sums() const { return sums_; }
  // Returns how the gateway's totals rose after `uptime_seconds`, which should
  // be under 15 s before its last heartbeat.
  ReportsByName SumIncreases(const std::string& address,
                             double uptime_seconds) const;

 private:
  struct Increase {
    double uptime_seconds;
    wire::TenantReport report;
  };

  struct GatewayState {
    uint64_t process_id = 0;
    // All tenants have been reported once, so an unknown one began at zero.
    bool is_synchronized = false;
    absl::flat_hash_map<std::string, wire::TenantReport> reports;
    std::deque<Increase> increases;
  };

  std::map<std::string, GatewayState> gateways_;  // By address.
  ReportsByName sums_;
  absl::flat_hash_map<std::string, int> gateway_counts_;  // Of each sum.
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_TENANT_COUNTERS_H_
