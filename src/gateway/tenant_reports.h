#ifndef MOESERVE_GATEWAY_TENANT_REPORTS_H_
#define MOESERVE_GATEWAY_TENANT_REPORTS_H_

#include <map>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// A gateway's counters for each tenant, ordered by their last change, so that a
// heartbeat carries only those that its controller lacks.
class TenantReports {
 public:
  static constexpr int kMaxReportsPerHeartbeat = 2000;

  // The reference stays valid. Call MarkChanged() after each modification.
  wire::TenantReport& GetReport(const std::string& name);
  void MarkChanged(const wire::TenantReport& report);

  // Adds the reports that changed after `version`, which is initially zero.
  // Returns the `version` of the next call.
  uint64_t AddChanges(uint64_t version, wire::GatewayReport& report) const;

 private:
  std::map<std::string, wire::TenantReport> reports_;
  absl::flat_hash_map<const wire::TenantReport*, uint64_t> versions_;
  std::map<uint64_t, const wire::TenantReport*> reports_by_version_;
  uint64_t last_version_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_TENANT_REPORTS_H_
