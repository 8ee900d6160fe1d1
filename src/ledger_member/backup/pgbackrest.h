#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_PGBACKREST_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_PGBACKREST_H_

#include <string>
#include <vector>

#include "ledger_member/io/subprocess.h"
#include "ledger_member/rules/backup_rule.h"

namespace moeserve::ledger_member {

// Reads pgBackRest's configuration, and builds its commands.

inline constexpr const char* kBackupProgram = "/usr/bin/pgbackrest";
inline constexpr const char* kQueueOption = "archive-push-queue-max";
inline constexpr std::chrono::seconds kBackupCommandTimeout(60);

absl::StatusOr<BackupOptions> ReadBackupOptions(const MemberConfig& config);
std::vector<int> ListRepositoryKeys(const BackupOptions& options);
absl::StatusOr<uint64_t> GetMaxQueueBytes(const BackupOptions& options);

CommandLine BuildBackupCommand(const MemberConfig& config,
                               const CommandLine& arguments);

// Passes `options` in the environment, in place of the configuration file.
Invocation BuildInvocation(const BackupOptions& options,
                           const CommandLine& arguments);

// Hides the other repositories, since `archive-push` and `stanza-create` have
// no --repo. The caller must limit the queue, because pgBackRest reports a
// discarded file as archived.
BackupOptions SelectRepositoryOptions(BackupOptions options, int key);

// Runs pgBackRest's `check` without the other standbys, since it fails if any
// host is down. Succeeds if every repository has received the primary's current
// WAL.
absl::Status CheckArchive(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_PGBACKREST_H_
