#include "cli/admin/backup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <boost/json.hpp>
#include <cstdio>
#include <iostream>

#include "absl/cleanup/cleanup.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "cli/admin/dump_checksum.h"
#include "cli/admin/postgres_tool.h"
#include "cli/admin/restore_script.h"

namespace moeserve {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::minutes(1);

absl::Status RunPostgresTool(
    std::vector<std::string> command, int file_descriptor,
    const postgres::ConnectionSettings& settings = {}) {
  ASSIGN_OR_RETURN(
      PostgresTool tool,
      PostgresTool::Start(std::move(command), file_descriptor, settings));
  return tool.WaitForSuccess();
}

// --schema also omits large objects, whose statements include a COMMIT.
absl::Status WriteDumpAsSql(const std::filesystem::path& dump_file,
                            int descriptor) {
  return RunPostgresTool({"pg_restore", "--no-owner", "--no-privileges",
                          "--schema=public", "--", dump_file},
                         descriptor);
}

// Only `epilogue` commits, so any earlier failure or exit rolls back. Copies
// the warnings of the script to standard error.
absl::Status PipeDumpToPsql(const postgres::ConnectionSettings& settings,
                            const std::string& prologue,
                            const std::filesystem::path& dump_file,
                            const std::string& epilogue) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return absl::ErrnoToStatus(errno, "pipe2");
  }
  absl::StatusOr<PostgresTool> psql = PostgresTool::Start(
      {"psql", "--no-psqlrc", "--no-password", "--quiet", "--output=/dev/null",
       "--set=ON_ERROR_STOP=1", "--set=VERBOSITY=terse"},
      descriptors[0], settings);
  close(descriptors[0]);
  const auto write_sql = [&](const std::string& sql) {
    return dprintf(descriptors[1], "%s", sql.c_str()) < 0
               ? absl::ErrnoToStatus(errno, "cannot write to psql")
               : absl::OkStatus();
  };
  absl::Status status = psql.status();
  if (status.ok()) status = write_sql(prologue);
  if (status.ok()) status = WriteDumpAsSql(dump_file, descriptors[1]);
  if (status.ok()) status = write_sql(epilogue);
  close(descriptors[1]);
  // An error of psql is the cause of any error in writing to it.
  if (psql.ok()) RETURN_IF_ERROR(psql->WaitForSuccess());
  if (status.ok()) std::cerr << psql->ReadOutput().value_or("");
  return status;
}

// psql succeeds even if its replication wait was cancelled. `connection` was
// opened before the restore, so it would not have survived a failover.
absl::StatusOr<boost::json::array> ConfirmRestore(
    postgres::Connection& connection) {
  connection.set_deadline(Clock::now() + kConfirmationTimeout);
  connection.RequireReplicatedReads();
  const absl::StatusOr<postgres::Result> result = connection.Execute(R"(
    SELECT name, is_suspended,
           (SELECT count(*) FROM api_keys WHERE tenant_id = tenants.id)
    FROM tenants ORDER BY id)");
  if (!result.ok()) {
    return absl::UnavailableError(
        "the restore is not confirmed, and a failover may undo it; run it "
        "again: " +
        std::string(result.status().message()));
  }
  boost::json::array rows;
  for (int index = 0; index < result->GetRowCount(); ++index) {
    postgres::RowReader row = result->GetRow(index);
    rows.push_back({{"tenant", row.ReadString()},
                    {"suspended", row.ReadBool()},
                    {"valid_keys", row.ReadInteger()}});
  }
  return rows;
}

}  // namespace

absl::Status BackUpLedger(const postgres::Connection& connection,
                          const std::filesystem::path& dump_file) {
  std::error_code error;
  const auto file_status = std::filesystem::symlink_status(dump_file, error);
  if (exists(file_status) && !is_regular_file(file_status)) {
    return absl::InvalidArgumentError(dump_file.string() +
                                      " is not a regular file");
  }
  const std::string partial_path =
      fmt::format("{}.{}.partial", dump_file.string(), GenerateRandomHex(4));
  ASSIGN_OR_RETURN(const File partial_file,
                   File::Open(partial_path, O_RDWR | O_CREAT | O_EXCL, 0600));
  const absl::Cleanup remove_partial_file = [&] {
    unlink(partial_path.c_str());
  };
  RETURN_IF_ERROR(
      RunPostgresTool({"pg_dump", "--format=custom", "--no-password"},
                      partial_file.descriptor(), connection.GetSettings()));
  RETURN_IF_ERROR(AppendDumpChecksum(partial_file));
  RETURN_IF_ERROR(partial_file.Sync());
  if (std::rename(partial_path.c_str(), dump_file.c_str()) != 0) {
    return absl::ErrnoToStatus(errno, dump_file.string());
  }
  ASSIGN_OR_RETURN(const File directory,
                   File::Open(dump_file.parent_path() / ".", O_RDONLY));
  return directory.Sync();
}

absl::StatusOr<boost::json::array> RestoreLedger(
    postgres::Connection& connection, const std::filesystem::path& dump_file,
    UnverifiedKeys unverified_keys) {
  // Rejects a damaged dump before the restore blocks the ledger.
  ASSIGN_OR_RETURN(const File dump, File::Open(dump_file, O_RDONLY));
  RETURN_IF_ERROR(VerifyDumpChecksum(dump));
  ASSIGN_OR_RETURN(const File null_device, File::Open("/dev/null", O_WRONLY));
  RETURN_IF_ERROR(WriteDumpAsSql(dump_file, null_device.descriptor()));

  // The restore terminates the sessions whose name starts with "moeserve".
  connection.set_deadline(Clock::now() + kConfirmationTimeout);
  RETURN_IF_ERROR(connection.ExecuteScript("SET application_name = 'restore'"));
  RETURN_IF_ERROR(PipeDumpToPsql(connection.GetSettings(), GetRestorePrologue(),
                                 dump_file,
                                 BuildRestoreEpilogue(unverified_keys)));
  return ConfirmRestore(connection);
}

}  // namespace moeserve
