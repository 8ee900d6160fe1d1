#include "cli/admin/restore_script.h"

#include <fmt/format.h>

#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

constexpr const char* kRestrictionFunctions =
#include "cli/admin/restrictions.inc"
    ;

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
      AND application_name LIKE 'moeserve%'
      AND pid NOT IN (pg_backend_pid(), {caller_pid});
  LOCK tenants, api_keys, usage_deltas, usage_detail;
  SELECT roll_up_usage();
  CREATE TEMPORARY TABLE previous_restrictions AS
    SELECT pg_temp.export_restrictions() AS document;
  ALTER SCHEMA public RENAME TO previous;
  CREATE SCHEMA public;
)";

// Runs on any released schema. The time of its first migration identifies a
// ledger.
constexpr const char* kInspectDump = R"(
  SET search_path = public;
  DO $$
  DECLARE
    dump_version integer := (SELECT max(version) FROM migrations);
    max_version integer := (SELECT max(version) FROM previous.migrations);
  BEGIN
    IF dump_version IS NULL OR dump_version > max_version THEN
      RAISE 'the schema version of the dump must be in [1, %]; got %',
        max_version, coalesce(dump_version, 0);
    END IF;
  END $$;
  CREATE TEMPORARY TABLE dump AS SELECT
    EXISTS (SELECT FROM migrations JOIN previous.migrations AS ledger
              USING (version, applied_at) WHERE version = 1) AS is_same_ledger,
    to_regclass('revoked_api_keys') IS NOT NULL AS has_revocation_records;
)";

// Gateways have pinned either ledger. The time of the first migration stays the
// replaced ledger's.
constexpr const char* kMergeIdentities = R"(
  INSERT INTO ledger_identities TABLE previous.ledger_identities
    ON CONFLICT DO NOTHING;
  UPDATE migrations SET applied_at = ledger.applied_at
    FROM previous.migrations AS ledger
    WHERE migrations.version = 1 AND ledger.version = 1;
)";

// Running nodes know the ledger's tenants by id, so those ids stay, and the
// dump's rows are renumbered. An id below 2^40 does not come from the clock, so
// any other ledger may have issued it too.
constexpr const char* kMergeTenants = R"(
  SELECT roll_up_usage();
  SELECT setval('tenants_id_seq', greatest(dumped.last_value, ledger.last_value))
    FROM tenants_id_seq AS dumped, previous.tenants_id_seq AS ledger;
  SELECT advance_tenant_ids();
  CREATE TEMPORARY TABLE dump_tenants AS
    SELECT dumped.*, ledger.id IS NOT NULL AS is_known, coalesce(ledger.id, CASE
             WHEN dumped.id < 2 ^ 40
                  OR dumped.id IN (SELECT id FROM previous.tenants)
             THEN nextval('tenants_id_seq') ELSE dumped.id END) AS new_id
    FROM tenants AS dumped LEFT JOIN previous.tenants AS ledger USING (name)
    ORDER BY dumped.id;
  CREATE TEMPORARY TABLE dump_keys AS
    SELECT hash, new_id AS tenant_id, created_at, is_known
    FROM api_keys JOIN dump_tenants ON id = tenant_id;
  -- Without the log of changes, each gateway loads all tenants.
  TRUNCATE tenants, api_keys, tenant_changes;

  DO $$
  DECLARE
    table_name regclass;
  BEGIN
    FOR table_name IN
      SELECT attrelid FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
      WHERE attname = 'tenant_id' AND relkind = 'r'
        AND relnamespace = 'public'::regnamespace
    LOOP
      -- An id that is still in use is negated first, for the unique indexes.
      EXECUTE format('
        UPDATE %1$s SET tenant_id = CASE
            WHEN new_id IN (SELECT id FROM dump_tenants) THEN -new_id
            ELSE new_id END
          FROM dump_tenants WHERE tenant_id = dump_tenants.id AND tenant_id <> new_id;
        UPDATE %1$s SET tenant_id = -tenant_id WHERE tenant_id < 0', table_name);
    END LOOP;
  END $$;

  CREATE TEMPORARY TABLE merged_tenants AS
    SELECT new_id AS id, name, max_streams, expert_calls_per_second, weight,
           is_suspended, monthly_expert_calls, deleted_at FROM dump_tenants
    UNION ALL
    SELECT id, name, max_streams, expert_calls_per_second, weight,
           is_suspended, monthly_expert_calls, deleted_at FROM previous.tenants
    WHERE name NOT IN (SELECT name FROM dump_tenants);
  INSERT INTO tenants (id, name, max_streams, expert_calls_per_second, weight,
                       is_suspended, monthly_expert_calls, deleted_at,
                       is_case_duplicate) OVERRIDING SYSTEM VALUE
    SELECT *, id <> min(id) OVER (PARTITION BY lower(name)) FROM merged_tenants;
)";

// A key of either copy is valid unless either has a record of its revocation,
// or the operator revokes it as unverified.
constexpr const char* kMergeKeys = R"(
  INSERT INTO api_keys SELECT hash, tenant_id, created_at FROM dump_keys;
  SELECT pg_temp.apply_restrictions(document) FROM previous_restrictions;
  CREATE TEMPORARY VIEW dump_only_keys AS
    SELECT hash FROM api_keys EXCEPT SELECT hash FROM previous.api_keys;
  -- Before 0.6.0, a revocation only deleted the key.
  DELETE FROM api_keys WHERE hash IN (
    SELECT hash FROM dump_only_keys JOIN dump_keys USING (hash), dump
    WHERE is_same_ledger AND is_known AND NOT has_revocation_records);
  DO $$
  DECLARE
    unverified_count bigint := (SELECT count(*) FROM dump_only_keys);
  BEGIN
    IF {should_refuse} AND unverified_count > 0 THEN
      RAISE 'this ledger cannot tell whether % keys of the dump were revoked '
        'since; nothing was restored. Pass --unverified-keys=revoke or '
        '--unverified-keys=keep', unverified_count;
    END IF;
  END $$;
  -- Another ledger can hold a key of the dump without knowing its history.
  DELETE FROM api_keys WHERE {should_revoke} AND (
    hash IN (TABLE dump_only_keys) OR NOT (SELECT is_same_ledger FROM dump));
  INSERT INTO api_keys
    SELECT * FROM previous.api_keys
    WHERE NOT is_key_revoked(tenant_id, get_key_id(hash))
    ON CONFLICT DO NOTHING;
)";

// The ledger's own dump has its earlier final periods. Another's has none, so
// the merge starts at the ledger's first request.
constexpr const char* kKeepFinalPeriods =
#include "cli/admin/final_periods.inc"
#include "cli/admin/final_requests.inc"
    R"(
  SELECT pg_temp.keep_final_periods(is_same_ledger, CASE
    WHEN is_same_ledger THEN (SELECT final_time FROM usage_detail)
    ELSE least((SELECT final_time FROM previous.usage_detail),
               (SELECT min(start_time) FROM previous.usage_rollups),
               (SELECT min(created_time) FROM previous.usage_adjustments),
               (SELECT min(created_time) FROM previous.requests)) END) FROM dump;
)";

// Tells the gateways of the running requests whose ownership the dump lacks,
// and issues none of their epochs again. A gateway may still acknowledge a
// notice of the replaced ledger by its id.
constexpr const char* kNotifyOwners = R"(
  SELECT setval('notices_id_seq', greatest(dumped.last_value, ledger.last_value))
    FROM notices_id_seq AS dumped, previous.notices_id_seq AS ledger;
  INSERT INTO notices (lease_id, request_id, epoch, is_superseded)
    SELECT lease_id, id, epoch, true FROM previous.streams AS removed
    WHERE lease_id IS NOT NULL
      AND NOT EXISTS (SELECT FROM streams
                      WHERE id = removed.id AND epoch = removed.epoch);
  UPDATE streams AS dumped SET epoch = ledger.epoch + 1
    FROM previous.streams AS ledger
    WHERE ledger.id = dumped.id AND ledger.epoch > dumped.epoch;
)";

constexpr const char* kCommit = "DROP SCHEMA previous CASCADE; COMMIT;\n";

}  // namespace

std::string BuildRestorePrologue(int caller_pid) {
  return kRestrictionFunctions +
         fmt::format(kPrologue, fmt::arg("caller_pid", caller_pid));
}

std::string BuildRestoreEpilogue(UnverifiedKeys unverified_keys) {
  const std::string merge_keys = fmt::format(
      kMergeKeys,
      fmt::arg("should_refuse", unverified_keys == UnverifiedKeys::kRefuse),
      fmt::arg("should_revoke", unverified_keys == UnverifiedKeys::kRevoke));
  return kInspectDump + BuildMigrationScript() + kMergeIdentities +
         kMergeTenants + merge_keys + kKeepFinalPeriods + kNotifyOwners +
         kCommit;
}

}  // namespace moeserve
