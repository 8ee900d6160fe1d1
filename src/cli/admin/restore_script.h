#ifndef MOESERVE_CLI_ADMIN_RESTORE_SCRIPT_H_
#define MOESERVE_CLI_ADMIN_RESTORE_SCRIPT_H_

#include <string>

#include "cli/admin/backup.h"

// The SQL around the statements of a dump. See journal/restore.md.
namespace moeserve {

// Begins the transaction, and terminates the other sessions of moeserve except
// the server process `caller_pid`.
std::string BuildRestorePrologue(int caller_pid);

// Migrates the dump, merges the replaced ledger into it, and commits.
std::string BuildRestoreEpilogue(UnverifiedKeys unverified_keys);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_RESTORE_SCRIPT_H_
