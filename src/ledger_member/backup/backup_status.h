#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_BACKUP_STATUS_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_BACKUP_STATUS_H_

#include "base/json/json_fields.h"
#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Passes the state of the backups from `start-backups` to the monitor, for
// alerts.
absl::Status WriteBackupStatus(const MemberConfig& config, int64_t backup_time,
                               bool has_gap);

// Returns the field `backup` of GET /status. Without any backup, its age counts
// from 1970.
json::object ReadBackupStatus(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_BACKUP_STATUS_H_
