#ifndef MOESERVE_STORAGE_LEDGER_MAINTENANCE_H_
#define MOESERVE_STORAGE_LEDGER_MAINTENANCE_H_

#include <array>
#include <string_view>

#include "storage/ledger/retention_policy.h"
#include "storage/postgres/connection.h"

namespace moeserve {

// Those of run_maintenance_step(), and maintain_archive().
inline constexpr std::array<std::string_view, 6> kMaintenanceSteps = {
    "leases", "usage", "caps", "content", "payloads", "archive"};

// Commits a few bounded parts of `step`, and returns true if work remains.
// `policy` is a result of ResolveRetentionFlags().
absl::StatusOr<bool> RunMaintenanceStep(postgres::Connection& connection,
                                        std::string_view step,
                                        Duration lease_duration,
                                        const RetentionPolicy& policy);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_MAINTENANCE_H_
