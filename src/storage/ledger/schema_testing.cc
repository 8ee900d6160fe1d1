#include "storage/ledger/schema_testing.h"

#include <fmt/format.h>

#include <array>

#include "base/status_macros.h"

namespace moeserve {

absl::StatusOr<postgres::Connection> CreateLedgerAtVersion(
    const std::string& url, int version) {
  constexpr std::array kScripts = {
#include "storage/ledger/migrations.inc"
  };
  ASSIGN_OR_RETURN(postgres::Connection connection,
                   postgres::Connection::Open(url, "test"));
  std::string script =
      "CREATE TABLE migrations (version integer PRIMARY KEY, "
      "applied_at timestamptz DEFAULT now()); "
      "CREATE TABLE compatible_migrations (LIKE migrations INCLUDING ALL);";
  for (int index = 0; index < version; ++index) {
    script += fmt::format("{}; INSERT INTO {} VALUES ({});", kScripts.at(index),
                          index < 11 ? "migrations" : "compatible_migrations",
                          index + 1);
  }
  RETURN_IF_ERROR(connection.ExecuteScript(script));
  return connection;
}

absl::Status AcceptWithoutKeyId(postgres::Connection& connection,
                                const std::string& id, int64_t tenant_id,
                                int64_t created_time) {
  constexpr const char* kStatement = R"(
    SELECT * FROM accept_requests(
      1, ARRAY[$1], '{0}', ARRAY[$2], ARRAY[$3], '{-7}', '{-2}', '{10}', '{3}',
      '{552}', '{96}', '{NULL}', '{hash}', '{payload}'))";
  return connection
      .Execute(kStatement,
               postgres::Parameters().Add(id).Add(tenant_id).Add(created_time))
      .status();
}

}  // namespace moeserve
