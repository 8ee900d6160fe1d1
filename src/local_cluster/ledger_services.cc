#include "local_cluster/ledger_services.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "supervisor/postgres_server.h"

namespace moeserve {

absl::StatusOr<LedgerServices> PlanLedgerServices(
    int replica_count, const DataDirectory& directory, PortAllocator& ports) {
  if (replica_count != 1)
    return absl::UnimplementedError("--ledger-replicas must be 1");
  PostgresOptions options{.directory = directory.path() / "postgres",
                          .log_file = directory.GetLogFile("postgres")};
  ASSIGN_OR_RETURN(options.port, ports.ReserveAny());
  ASSIGN_OR_RETURN(options.password, directory.ReadSecret(kPostgresPassword));
  Service service{
      .role = "postgres",
      .name = "postgres",
      .start = std::bind_front(StartPostgres, options),
      .details = {{"address", fmt::format("127.0.0.1:{}", options.port)},
                  {"data_dir", (options.directory / "data").string()}},
      .stop_signal = SIGINT,
      .stop_timeout = std::chrono::seconds(10)};
  return LedgerServices{
      {std::move(service)},
      FormatPostgresUrl({&options.port, 1}, options.password)};
}

}  // namespace moeserve
