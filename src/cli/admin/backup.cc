#include "cli/admin/backup.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <boost/json.hpp>
#include <cstdio>

#include "absl/cleanup/cleanup.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "cli/admin/postgres_tool.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::minutes(1);

// Runs before the statements of the dump. A new session reads `migrations`
// first. So with that table locked and the other sessions terminated, nothing
// can deadlock with the restore, revoke a key unnoticed, or skip the migration
// of the restored schema.
constexpr const char* kRestorePrologue = R"(
  BEGIN ISOLATION LEVEL READ COMMITTED;
  SET client_min_messages = warning;
  LOCK migrations;
  SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE datname = current_database() AND usename = current_user
      AND application_name LIKE 'moeserve%'
      AND pid NOT IN (pg_backend_pid(), {caller_pid});
  LOCK tenants, api_keys;
  CREATE TEMPORARY TABLE previous_migrations AS TABLE migrations;
  CREATE TEMPORARY TABLE previous_tenants AS TABLE tenants;
  CREATE TEMPORARY TABLE previous_keys AS
    SELECT hash, name, created_at FROM api_keys JOIN tenants ON id = tenant_id;
  DROP SCHEMA public CASCADE;
  CREATE SCHEMA public;
)";

// Runs after them, on any released schema. The time of its first migration
// identifies a ledger.
constexpr const char* kRestoreEpilogue = R"(
  SET search_path = public;
  DO $$
  DECLARE
    dump_version integer := (SELECT max(version) FROM migrations);
    max_version integer := (SELECT max(version) FROM previous_migrations);
    is_same_ledger boolean := EXISTS (
      SELECT FROM migrations JOIN previous_migrations USING (version, applied_at)
      WHERE version = 1);
    min_dump_time timestamptz := greatest(
      (SELECT last_renewal_time FROM availability),
      (SELECT max(created_at) FROM api_keys));
    unverified_count bigint;
  BEGIN
    IF dump_version IS NULL OR dump_version > max_version THEN
      RAISE 'the schema version of the dump must be in [1, %]; got %',
        max_version, coalesce(dump_version, 0);
    END IF;

    CREATE TEMPORARY TABLE dump_only_keys AS
      SELECT hash, is_same_ledger AND name IN (SELECT name FROM previous_tenants)
                   AS is_revoked
      FROM api_keys JOIN tenants ON id = tenant_id
      WHERE NOT EXISTS (SELECT FROM previous_keys WHERE hash = api_keys.hash);
    SELECT count(*) INTO unverified_count FROM dump_only_keys
      WHERE NOT is_revoked;
    IF {should_refuse} AND unverified_count > 0 THEN
      RAISE 'this ledger cannot tell whether % keys of the dump were revoked '
        'since; nothing was restored. Pass --unverified-keys=revoke or '
        '--unverified-keys=keep', unverified_count;
    END IF;
    DELETE FROM api_keys WHERE hash IN (
      SELECT hash FROM dump_only_keys WHERE is_revoked OR NOT {should_keep});

    UPDATE tenants SET is_suspended = true
      WHERE name IN (SELECT name FROM previous_tenants WHERE is_suspended);
    PERFORM setval('tenants_id_seq', greatest(
      (SELECT last_value FROM tenants_id_seq),
      (SELECT max(id) FROM previous_tenants)));
    CREATE TEMPORARY TABLE added_tenants AS
      SELECT * FROM previous_tenants AS previous
      WHERE NOT EXISTS (SELECT FROM tenants WHERE name = previous.name);
    INSERT INTO tenants (id, name, max_streams, expert_calls_per_second, weight,
                         is_suspended) OVERRIDING SYSTEM VALUE
      SELECT CASE WHEN EXISTS (SELECT FROM tenants WHERE id = added.id)
                  THEN nextval('tenants_id_seq') ELSE id END,
             name, max_streams, expert_calls_per_second, weight, is_suspended
      FROM added_tenants AS added;
    -- The dump may be newer than the ledger. It then lacks an older key because
    -- that was revoked.
    INSERT INTO api_keys (hash, tenant_id, created_at)
      SELECT hash, id, created_at FROM previous_keys JOIN tenants USING (name)
      WHERE NOT is_same_ledger OR created_at > min_dump_time
      ON CONFLICT DO NOTHING;
  END $$;
)";

// Runs last, on the current schema.
constexpr const char* kRestoreCommit = R"(
  UPDATE tenants SET monthly_expert_calls = added.monthly_expert_calls
    FROM added_tenants AS added WHERE tenants.name = added.name;
  UPDATE tenants SET deleted_at = now() WHERE name IN (
    SELECT name FROM previous_tenants WHERE deleted_at IS NOT NULL);
  COMMIT;
)";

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

// Only `epilogue` commits, so any earlier failure or exit rolls back.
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
                   File::Open(partial_path, O_WRONLY | O_CREAT | O_EXCL, 0600));
  const absl::Cleanup remove_partial_file = [&] {
    unlink(partial_path.c_str());
  };
  RETURN_IF_ERROR(
      RunPostgresTool({"pg_dump", "--format=custom", "--no-password"},
                      partial_file.descriptor(), connection.GetSettings()));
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
  ASSIGN_OR_RETURN(const File null_device, File::Open("/dev/null", O_WRONLY));
  RETURN_IF_ERROR(WriteDumpAsSql(dump_file, null_device.descriptor()));

  const std::string prologue = fmt::format(
      kRestorePrologue, fmt::arg("caller_pid", connection.GetBackendPid()));
  const std::string epilogue = fmt::format(
      kRestoreEpilogue,
      fmt::arg("should_refuse", unverified_keys == UnverifiedKeys::kRefuse),
      fmt::arg("should_keep", unverified_keys == UnverifiedKeys::kKeep));
  RETURN_IF_ERROR(
      PipeDumpToPsql(connection.GetSettings(), prologue, dump_file,
                     epilogue + BuildMigrationScript() + kRestoreCommit));
  return ConfirmRestore(connection);
}

}  // namespace moeserve
