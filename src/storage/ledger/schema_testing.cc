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
  std::string script = "CREATE TABLE migrations (version integer PRIMARY KEY);";
  for (int index = 0; index < version; ++index) {
    script += fmt::format("{}; INSERT INTO migrations VALUES ({});",
                          kScripts.at(index), index + 1);
  }
  RETURN_IF_ERROR(connection.ExecuteScript(script));
  return connection;
}

}  // namespace moeserve
