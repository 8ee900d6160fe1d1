#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_REPOSITORY_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_REPOSITORY_H_

#include <string>
#include <vector>

#include "ledger_member/backup/pgbackrest.h"

namespace moeserve::ledger_member {

// Reads the catalog and the WAL archive of pgBackRest's repositories.

// Returns the output of a command on the repository `key`.
absl::StatusOr<std::string> QueryRepository(
    const MemberConfig& config, int key, CommandLine arguments,
    Duration timeout = kBackupCommandTimeout);

// One that fails or hangs hides no other.
absl::StatusOr<std::vector<Repository>> FetchRepositories(
    const MemberConfig& config, Duration timeout = kBackupCommandTimeout);

// The top directory, "", holds the history files, and a directory for each
// prefix of 16 digits of the segments. For those, returns the segments' names.
absl::StatusOr<std::vector<std::string>> ListArchive(
    const MemberConfig& config, const Repository& repository,
    const std::string& directory);

absl::StatusOr<std::string> FetchHistoryFile(const MemberConfig& config,
                                             const Repository& repository,
                                             uint32_t timeline);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_REPOSITORY_H_
