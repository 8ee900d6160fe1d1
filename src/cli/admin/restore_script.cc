#include "cli/admin/restore_script.h"

#include <fmt/format.h>

#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

// A new session reads `migrations` first. So with that table locked and the
// other sessions terminated, nothing can deadlock with the restore, revoke a
// key unnoticed, or skip the migration of the restored schema.
constexpr const char* kPrologue = R"(
  BEGIN ISOLATION LEVEL READ COMMITTED;
  SET client_min_messages = warning;
  SET tcp_user_timeout = '10s';  -- Unlike pg_dump, psql reads without delay.
  LOCK migrations;
  SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE datname = current_database() AND usename = current_user
      AND application_name LIKE 'moeserve%' AND pid <> pg_backend_pid();
  DO $$ BEGIN
    EXECUTE 'LOCK ' || (SELECT string_agg(format('%I', tablename), ', ')
                        FROM pg_tables WHERE schemaname = 'public');
  END $$;
  {}
  ALTER SCHEMA public RENAME TO previous;
  CREATE SCHEMA public;
)";

// Runs on any released schema.
constexpr const char* kInspectDump = R"(
  SET search_path = public;
  DO $$ BEGIN
    IF NOT EXISTS (SELECT FROM migrations) THEN RAISE 'the dump has no ledger'; END IF;
  END $$;
  CREATE TEMPORARY TABLE dump AS
    SELECT to_regclass('revoked_api_keys') IS NOT NULL AS has_revocation_records;
)";

// The union has no rules for the tables of a later release.
constexpr const char* kVersionCheck = R"(
  DO $$
  DECLARE
    version integer := (SELECT max(applied.version) FROM (
      TABLE migrations UNION ALL TABLE compatible_migrations) AS applied);
  BEGIN
    IF version > {0} THEN
      RAISE 'upgrade moeserve: the schema version of the backup and of the ledger '
        'must be in [1, {0}]; got %', version;
    END IF;
  END $$;
)";

constexpr const char* kUnionFunctions =
#include "cli/admin/union.inc"
#include "cli/admin/union_bills.inc"
#include "cli/admin/union_check.inc"
#include "cli/admin/union_requests.inc"
#include "cli/admin/union_tenants.inc"
    ;

constexpr const char* kUniteAndCommit = R"(
  SELECT pg_temp.align_tables();
  SELECT pg_temp.unite_copies('{}', has_revocation_records) FROM dump;
  DROP SCHEMA previous CASCADE;
  COMMIT;
)";

const char* GetChoiceName(UnverifiedKeys unverified_keys) {
  if (unverified_keys == UnverifiedKeys::kRefuse) return "refuse";
  return unverified_keys == UnverifiedKeys::kRevoke ? "revoke" : "keep";
}

std::string BuildVersionCheck() {
  return fmt::format(kVersionCheck, GetLatestSchemaVersion());
}

}  // namespace

std::string GetRestorePrologue() {
  return fmt::format(kPrologue, BuildVersionCheck());
}

std::string BuildRestoreMigrationScript() {
  return BuildMigrationScript() + BuildVersionCheck();
}

std::string BuildRestoreEpilogue(UnverifiedKeys unverified_keys) {
  return kInspectDump + BuildRestoreMigrationScript() + kUnionFunctions +
         fmt::format(kUniteAndCommit, GetChoiceName(unverified_keys));
}

}  // namespace moeserve
