#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_BASE_BACKUP_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_BASE_BACKUP_H_

#include <string>

#include "ledger_member/backup/pgbackrest.h"

namespace moeserve::ledger_member {

// Checks that each repository can restore the present, and takes base backups;
// see docs/backup.md.

// Runs a command that may take hours. Ends it if its repository does not answer
// a probe within `probe_timeout`, since it would keep the other repositories
// from getting a backup.
absl::Status RunBackupCommand(const MemberConfig& config, int repository_key,
                              Invocation invocation,
                              Duration probe_timeout = kBackupCommandTimeout);

// Initializes `repository` if necessary.
absl::Status TakeBackup(const MemberConfig& config,
                        const Repository& repository,
                        const std::string& backup_type,
                        BackupSource source = BackupSource::kStandby);

// Serves the other members' pgBackRest, and takes backups while
// BackupSourceSelector selects this member. Returns only after an error.
absl::Status RunBackups(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_BASE_BACKUP_H_
