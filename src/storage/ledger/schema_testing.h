#ifndef MOESERVE_STORAGE_LEDGER_SCHEMA_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_SCHEMA_TESTING_H_

#include <string>

#include "absl/status/statusor.h"
#include "storage/postgres/connection.h"

namespace moeserve {

// Applies migrations 1 to `version` to the empty database at `url`.
// OpenLedger() then applies the rest.
absl::StatusOr<postgres::Connection> CreateLedgerAtVersion(
    const std::string& url, int version);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SCHEMA_TESTING_H_
