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
// ledger, which keeps that identity.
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

// The periods that have become final since the dump keep the ledger's usage,
// and their requests its records and adjustments. Only a dump of another
// ledger can add usage to them.
constexpr const char* kKeepFinalPeriods = R"(
  DO $$
  DECLARE
    ledger previous.usage_detail := (SELECT detail FROM previous.usage_detail AS detail);
    is_same_ledger boolean := (SELECT dump.is_same_ledger FROM dump);
    dump_final_time bigint := (SELECT final_time FROM usage_detail);
    -- Before ledger.start_time, the usage has a resolution of 900 seconds.
    end_time bigint := greatest(ledger.final_time, least(
      ledger.start_time, (ledger.final_time + 899) / 900 * 900));
  BEGIN
    IF ledger.final_time <= dump_final_time THEN RETURN; END IF;

    DELETE FROM usage_adjustments WHERE is_same_ledger
      AND start_time >= dump_final_time AND start_time < end_time;
    CREATE TEMPORARY TABLE kept_adjustments AS
      SELECT * FROM previous.usage_adjustments
      WHERE created_time < end_time AND start_time >= dump_final_time
      EXCEPT ALL TABLE usage_adjustments;
    INSERT INTO usage_adjustments TABLE kept_adjustments;
    CREATE TEMPORARY TABLE differences AS
      SELECT tenant_id, start_time,
             coalesce(kept.requests, 0) - coalesce(dumped.requests, 0) AS requests,
             coalesce(kept.prompt_tokens, 0) - coalesce(dumped.prompt_tokens, 0)
               AS prompt_tokens,
             coalesce(kept.cached_tokens, 0) - coalesce(dumped.cached_tokens, 0)
               AS cached_tokens,
             coalesce(kept.completion_tokens, 0)
               - coalesce(dumped.completion_tokens, 0) AS completion_tokens,
             coalesce(kept.expert_calls, 0) - coalesce(dumped.expert_calls, 0)
               AS expert_calls
      FROM previous.usage_rollups AS kept
        FULL JOIN usage_rollups AS dumped USING (tenant_id, span_seconds, start_time)
      WHERE span_seconds = CASE WHEN start_time < ledger.start_time THEN 900 ELSE 1 END
        AND start_time + span_seconds > dump_final_time AND start_time < end_time
        AND (is_same_ledger OR kept.requests IS NOT NULL);
    INSERT INTO usage_deltas
      TABLE differences UNION ALL
      SELECT tenant_id, start_time, requests, prompt_tokens, cached_tokens,
             completion_tokens, expert_calls
      FROM kept_adjustments WHERE start_time >= end_time;
    -- Posts each delta at its start_time.
    UPDATE usage_detail SET final_time = 0;
    DELETE FROM capped_months;
    PERFORM roll_up_usage();
    INSERT INTO capped_months TABLE previous.capped_months;
    UPDATE usage_detail SET final_time = ledger.final_time,
      start_time = greatest(start_time, ledger.start_time);
    -- What the ledger has billed in no period becomes an adjustment.
    INSERT INTO usage_deltas
      SELECT tenant_id, start_time, -sum(requests), -sum(prompt_tokens),
             -sum(cached_tokens), -sum(completion_tokens), -sum(expert_calls)
      FROM (TABLE differences UNION ALL
            SELECT tenant_id, round_period_bound(created_time), requests,
                   prompt_tokens, cached_tokens, completion_tokens, expert_calls
            FROM kept_adjustments) AS parts
      GROUP BY tenant_id, start_time
      HAVING sum(requests) < 0 AND sum(expert_calls) <= 0;

    CREATE TEMPORARY TABLE kept_ids AS SELECT id FROM (
      (SELECT id, status, billed_tokens FROM previous.requests
       WHERE created_time < end_time
       UNION ALL
       SELECT id, status, billed_tokens FROM previous.archived_requests
       WHERE created_time < end_time)
      EXCEPT SELECT id, status, billed_tokens FROM requests
      EXCEPT SELECT id, status, billed_tokens FROM archived_requests) AS changed;
    ANALYZE kept_ids;
    DELETE FROM requests WHERE id IN (TABLE kept_ids);
    DELETE FROM archived_requests WHERE id IN (TABLE kept_ids);
    DELETE FROM streams WHERE id IN (TABLE kept_ids);
    DELETE FROM payloads WHERE id IN (TABLE kept_ids);
    DELETE FROM unsettled_accepts WHERE id IN (TABLE kept_ids);
    UPDATE requests SET idempotency_hash = NULL
      WHERE (tenant_id, idempotency_hash) IN (
        SELECT tenant_id, idempotency_hash FROM previous.requests
        WHERE id IN (TABLE kept_ids));
    INSERT INTO requests
      SELECT * FROM previous.requests WHERE id IN (TABLE kept_ids);
    PERFORM create_partition(min(created_time)) FROM previous.archived_requests
      WHERE id IN (TABLE kept_ids) GROUP BY created_time / 86400;
    INSERT INTO archived_requests
      SELECT * FROM previous.archived_requests WHERE id IN (TABLE kept_ids);
    INSERT INTO streams
      SELECT * FROM previous.streams WHERE id IN (TABLE kept_ids);
    INSERT INTO payloads
      SELECT * FROM previous.payloads WHERE id IN (TABLE kept_ids);
    INSERT INTO unsettled_accepts
      SELECT * FROM previous.unsettled_accepts WHERE id IN (TABLE kept_ids);
    INSERT INTO leases TABLE previous.leases ON CONFLICT DO NOTHING;
  END $$;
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
  return kInspectDump + BuildMigrationScript() + kMergeTenants + merge_keys +
         kKeepFinalPeriods + kCommit;
}

}  // namespace moeserve
