#ifndef MOESERVE_STORAGE_LEDGER_SCHEMA_H_
#define MOESERVE_STORAGE_LEDGER_SCHEMA_H_

#include <string>

#include "absl/status/statusor.h"
#include "storage/postgres/connection.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// Connects to the ledger and applies the migrations that it lacks; any number
// of processes may do so at once. Returns FailedPrecondition if the schema is
// newer than this program's and incompatible with it.
absl::StatusOr<postgres::Connection> OpenLedger(const std::string& url);

// Returns statements that apply the missing migrations.
std::string BuildMigrationScript();

// Returns the number of this program's last migration.
int GetLatestSchemaVersion();

// Opens a ledger of any schema version, and does not migrate it.
absl::StatusOr<postgres::Connection> OpenExistingLedger(const std::string& url);

// Returns the options of a worker whose connections are like OpenLedger()'s.
postgres::Worker::Options GetWorkerOptions(const std::string& url,
                                           const std::string& name,
                                           Duration timeout);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SCHEMA_H_
