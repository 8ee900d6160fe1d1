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

// Accepts a request like that of LedgerTest::MakeRequest(), with the statement
// of 0.5.0 and earlier.
absl::Status AcceptWithoutKeyId(postgres::Connection& connection,
                                const std::string& id, int64_t tenant_id,
                                int64_t created_time);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SCHEMA_TESTING_H_
