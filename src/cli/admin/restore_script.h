#ifndef MOESERVE_CLI_ADMIN_RESTORE_SCRIPT_H_
#define MOESERVE_CLI_ADMIN_RESTORE_SCRIPT_H_

#include <string>

#include "cli/admin/backup.h"

// The SQL around the statements of a dump. See journal/design/restore.md, and
// deploy/ledger_member/union.sql.
namespace moeserve {

// Begins the transaction, and terminates the other sessions of moeserve.
std::string GetRestorePrologue();

// Migrates one copy of the ledger, and fails if its schema is newer.
std::string BuildRestoreMigrationScript();

// Migrates the dump, unites it with the replaced ledger, and commits.
std::string BuildRestoreEpilogue(UnverifiedKeys unverified_keys);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_RESTORE_SCRIPT_H_
