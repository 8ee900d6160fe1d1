#include "cli/up/ledger_services.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/supervisor/postgres_server.h"
#include "cli/up/replicated_ledger.h"

namespace moeserve {
namespace {

// Another count would start an empty ledger beside the existing one.
absl::Status CheckReplicaCount(int replica_count,
                               const DataDirectory& directory) {
  const std::filesystem::path file = directory.path() / "ledger-replicas";
  const std::string count = std::to_string(replica_count);
  if (!std::filesystem::exists(file)) return WriteFileAtomically(file, count);
  ASSIGN_OR_RETURN(const std::string recorded_count, ReadFile(file));
  if (recorded_count == count) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--ledger-replicas must be {}, as when {} was created; got {}",
      recorded_count, directory.path().string(), count));
}

}  // namespace

absl::StatusOr<LedgerServices> PlanLedgerServices(
    int replica_count, const DataDirectory& directory, PortAllocator& ports) {
  RETURN_IF_ERROR(CheckReplicaCount(replica_count, directory));
  if (replica_count > 1)
    return PlanReplicatedLedger(replica_count, directory, ports);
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
