#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_WAL_ARCHIVER_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_WAL_ARCHIVER_H_

#include <functional>
#include <string>

#include "ledger_member/backup/pgbackrest.h"
#include "ledger_member/io/sql_session.h"

namespace moeserve::ledger_member {

// Only the primary writes to the repositories. A standby keeps each file until
// the primary has archived it, so that after a promotion it archives what its
// predecessor has left.

// The last segment of which a repository has another version.
inline constexpr const char* kArchiveConflictKey = "archive-conflict";
inline constexpr int kConflictExitCode = 45;  // Of pgBackRest.

// Returns a name such that the primary has archived or discarded all files that
// sort before it. Fails if the server is a standby.
absl::StatusOr<std::string> FetchFirstUnarchivedName(SqlSession& primary);

struct ArchiveOperations {
  // Runs `archive-push`, and returns its exit code.
  std::function<absl::StatusOr<int>(const Invocation&)> run_push;
  std::function<void(const std::string& name)> record_conflict;
};

// Archives a file of the primary. Returns whether PostgreSQL may remove it.
absl::StatusOr<bool> PushWalFile(const MemberConfig& config,
                                 const std::string& name,
                                 const ArchiveOperations& operations);

// PostgreSQL's archive_command. Returns like PushWalFile().
absl::StatusOr<bool> ArchiveWalFile(const MemberConfig& config,
                                    const std::string& name);

// Gives the clone in `wal_directory` the files that its primary has not
// archived. Standbys release whatever precedes the primary's first unarchived
// file, so every member that can become the primary must hold them all.
// pg_basebackup copies no earlier WAL, and marks what it copies as archived.
absl::Status CopyUnarchivedWal(SqlSession& primary,
                               const fs::path& wal_directory);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_WAL_ARCHIVER_H_
