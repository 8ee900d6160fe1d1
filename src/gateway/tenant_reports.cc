#include "gateway/tenant_reports.h"

namespace moeserve {

wire::TenantReport& TenantReports::GetReport(const std::string& name) {
  const auto [entry, is_new] = reports_.try_emplace(name);
  if (is_new) {
    entry->second.set_name(name);
    MarkChanged(entry->second);
  }
  return entry->second;
}

void TenantReports::MarkChanged(const wire::TenantReport& report) {
  uint64_t& version = versions_[&report];
  reports_by_version_.erase(version);
  version = ++last_version_;
  reports_by_version_[version] = &report;
}

uint64_t TenantReports::AddChanges(uint64_t version,
                                   wire::GatewayReport& report) const {
  auto entry = reports_by_version_.upper_bound(version);
  for (; entry != reports_by_version_.end() &&
         report.tenants_size() < kMaxReportsPerHeartbeat;
       ++entry) {
    *report.add_tenants() = *entry->second;
    version = entry->first;
  }
  if (entry != reports_by_version_.end()) report.set_has_more_tenants(true);
  return version;
}

}  // namespace moeserve
