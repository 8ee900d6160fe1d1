#include "storage/ledger/schema.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/status_macros.h"

namespace moeserve {
namespace {

using postgres::Connection;
using postgres::Result;

// Migration N is the Nth file of migrations/. Released files never change.
constexpr std::array kMigrations = {
#include "storage/ledger/migrations.inc"
};

// The current functions, views and triggers, which are created again after any
// migration. So a change to them needs a new migration, and a migration can
// call only what earlier migrations define.
constexpr std::array kFunctionFiles = {
#include "storage/ledger/functions.inc"
};

// A program refuses a ledger whose table `migrations` has a version that it
// does not know. So migrations after this one are recorded in
// `compatible_migrations`. To end the support of a release, a migration adds
// the version of the next release to `migrations`.
constexpr size_t kLastBreakingMigration = 11;

// This migration changes the defaults of the login, which a role that the login
// acts as may not do. It creates no object, so it runs as the login.
constexpr size_t kLoginDefaultsMigration = 22;

// The planner settings keep a plan that was cached while a table was empty from
// scanning it when it is large. The TCP settings end the session of a client
// that is cut off or does not read, and so release its locks.
constexpr const char* kSessionSettings = R"(
  SET enable_seqscan = off;
  SET enable_bitmapscan = off;
  SET enable_memoize = off;
  SET plan_cache_mode = force_generic_plan;
  SET jit = off;
  SET work_mem = '32MB';
  SET default_transaction_isolation = 'read committed';
  SET tcp_user_timeout = '10s';
  SET tcp_keepalives_idle = '10s';
  SET tcp_keepalives_interval = '2s')";

// Other statements queue behind one that waits for a lock, so the migrations
// release their locks and try again. lock_timeout exceeds deadlock_timeout,
// after which PostgreSQL cancels an autovacuum. A dump holds a lock on every
// table until it ends, so the next attempt waits for that.
constexpr const char* kMigrationScript = R"(
  SET LOCAL client_connection_check_interval = '1s';
  SELECT pg_advisory_xact_lock(hashtext('moeserve migrations'));
  CREATE TABLE IF NOT EXISTS migrations (
    version integer PRIMARY KEY, applied_at timestamptz DEFAULT now());
  CREATE TABLE IF NOT EXISTS compatible_migrations
    (LIKE migrations INCLUDING ALL);
  DO $apply$ BEGIN
    LOOP
      DECLARE
        has_migrated boolean := false;
        active_role text := current_setting('role');
      BEGIN
        SET LOCAL lock_timeout = '1200ms';
        {}
        IF has_migrated THEN EXECUTE $functions${}$functions$; END IF;
        SET LOCAL lock_timeout = 0;
        EXIT;
      EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
        LOOP
          PERFORM pg_sleep(2);
          EXIT WHEN NOT EXISTS (
            SELECT FROM pg_locks JOIN pg_database ON database = pg_database.oid
            WHERE datname = current_database() AND pid <> pg_backend_pid()
              AND relation = 'migrations'::regclass AND granted);
        END LOOP;
      END;
    END LOOP;
  END $apply$;)";

absl::StatusOr<int64_t> GetSchemaVersion(
    Connection& connection, const std::string& table_name = "migrations") {
  ASSIGN_OR_RETURN(const Result table,
                   connection.Execute("SELECT to_regclass($1)",
                                      postgres::Parameters().Add(table_name)));
  if (table.GetRow(0).IsNextNull()) return 0;
  ASSIGN_OR_RETURN(
      const Result version,
      connection.Execute("SELECT max(version) FROM " + table_name));
  return version.GetRow(0).ReadInteger();
}

absl::Status PrepareConnection(Connection& connection) {
  RETURN_IF_ERROR(connection.ExecuteScript(kSessionSettings));
  ASSIGN_OR_RETURN(const int64_t version, GetSchemaVersion(connection));
  if (version > kMigrations.size()) {
    return absl::FailedPreconditionError(fmt::format(
        "the ledger has schema version {}, but this moeserve supports at most "
        "{}; upgrade moeserve",
        version, kMigrations.size()));
  }
  ASSIGN_OR_RETURN(const int64_t compatible_version,
                   GetSchemaVersion(connection, "compatible_migrations"));
  if (std::max(version, compatible_version) >= kMigrations.size())
    return absl::OkStatus();
  connection.set_deadline(Clock::now() + std::chrono::minutes(1));
  return connection.ExecuteScript(BuildMigrationScript());
}

}  // namespace

// Each transaction of a gateway first reads ledger_identities. So with that
// table's lock, the migrations' other locks cannot deadlock with one.
std::string BuildMigrationScript() {
  std::string statements;
  for (size_t index = 0; index < kMigrations.size(); ++index) {
    statements += fmt::format(
        R"(
        INSERT INTO {} VALUES ({}) ON CONFLICT DO NOTHING;
        IF FOUND THEN
          has_migrated := true;
          IF to_regclass('ledger_identities') IS NOT NULL THEN
            LOCK ledger_identities;
          END IF;
          {}
          EXECUTE $migration${}$migration$;
          PERFORM set_config('role', active_role, true);
        END IF;)",
        index < kLastBreakingMigration ? "migrations" : "compatible_migrations",
        index + 1,
        index + 1 == kLoginDefaultsMigration ? "SET LOCAL ROLE NONE;" : "",
        kMigrations[index]);
  }
  return fmt::format(kMigrationScript, statements,
                     fmt::join(kFunctionFiles, "\n"));
}

int GetLatestSchemaVersion() { return kMigrations.size(); }

absl::StatusOr<Connection> OpenLedger(const std::string& url) {
  ASSIGN_OR_RETURN(Connection connection, Connection::Open(url, "moeserve"));
  RETURN_IF_ERROR(PrepareConnection(connection));
  return connection;
}

absl::StatusOr<Connection> OpenExistingLedger(const std::string& url) {
  ASSIGN_OR_RETURN(Connection connection, Connection::Open(url, "moeserve"));
  ASSIGN_OR_RETURN(const int64_t version, GetSchemaVersion(connection));
  if (version == 0) return absl::NotFoundError("the database has no ledger");
  return connection;
}

postgres::Worker::Options GetWorkerOptions(const std::string& url,
                                           const std::string& name,
                                           Duration timeout) {
  return {url, name, timeout, PrepareConnection};
}

}  // namespace moeserve
