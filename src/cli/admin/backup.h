#ifndef MOESERVE_CLI_ADMIN_BACKUP_H_
#define MOESERVE_CLI_ADMIN_BACKUP_H_

#include <boost/json/array.hpp>
#include <filesystem>

#include "storage/postgres/connection.h"

namespace moeserve {

// What a restore does with a key of the dump if the ledger cannot tell whether
// it was revoked since: the ledger has neither the key nor its revocation.
enum class UnverifiedKeys { kRefuse, kRevoke, kKeep };

// Replaces `dump_file` durably with a snapshot of the ledger, in pg_dump's
// custom format and with mode 0600. An error leaves the old file.
absl::Status BackUpLedger(const postgres::Connection& connection,
                          const std::filesystem::path& dump_file);

// Replaces the ledger with its union with `dump_file`, in one transaction. That
// lowers no bill, changes no final period and revives no key.
// Returns a report row for each tenant once the commit is replicated.
// `connection` comes from OpenLedger(). See journal/design/restore.md.
absl::StatusOr<boost::json::array> RestoreLedger(
    postgres::Connection& connection, const std::filesystem::path& dump_file,
    UnverifiedKeys unverified_keys);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_BACKUP_H_
