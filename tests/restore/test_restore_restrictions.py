"""Revocations, suspensions, deletions and lowered caps outlast both kinds of restore."""

import json
import time

import pytest

from harness.ledger_copies import (bill_request, finalize_periods, format_accept, format_progress,
                                   get_released_dump, load_dump, open_cursor, restore_to_target,
                                   run_query)
from ledger_union import finish_restore
from member_config import SOURCE_DIRECTORY
from wal_replay import RestoreError

READABLE_IDS = """SELECT result.id FROM requests, get_request(1, requests.id, true, true) AS result
                  WHERE requests.id LIKE 'test-%' AND has_content"""


def read_tenants(ledger, column):
    return {row["name"]: row[column] for row in ledger.read_report("tenant", "list")}


@pytest.fixture
def ledger(create_ledger):
    ledger = create_ledger("latest")
    ledger.run_command("tenant", "create", "acme")
    return ledger


def test_a_restore_raises_no_cap(ledger, restore, dump_file):
    ledger.run_command("tenant", "create", "lowered", "--monthly-expert-calls=1000")
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "update", "acme", "--monthly-expert-calls=5000", "--weight=5")
    ledger.run_command("tenant", "update", "lowered", "--monthly-expert-calls=500")
    bill_request(ledger, "request", int(time.time()), 9, "lowered")

    ledger = restore(ledger, dump_file)

    assert read_tenants(ledger, "monthly_expert_calls") == {"acme": 5000, "lowered": 500}
    assert read_tenants(ledger, "state") == {"acme": "active", "lowered": "cap_reached"}


def test_a_restore_undoes_no_change_of_a_setting(ledger, restore, dump_file):
    ledger.run_command("tenant", "update", "acme", "--monthly-expert-calls=1000")
    ledger.run_command("tenant", "suspend", "acme")
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "update", "acme", "--monthly-expert-calls=none", "--weight=5",
                       "--max-streams=7", "--expert-calls-per-second=9")
    ledger.run_command("tenant", "unsuspend", "acme")
    expected = ledger.read_report("tenant", "list")

    assert restore(ledger, dump_file).read_report("tenant", "list") == expected


def test_a_repeated_suspension_outlasts_a_lost_end_of_it(ledger, create_ledger, restore, tmp_path):
    ledger.run_command("tenant", "suspend", "acme")
    ledger.run_command("backup", tmp_path / "older")
    ledger.run_command("tenant", "unsuspend", "acme")
    ledger.run_command("backup", tmp_path / "newer")
    survivor = load_dump(create_ledger("survivor"), tmp_path / "older")
    survivor.run_command("tenant", "suspend", "acme")

    assert read_tenants(restore(survivor, tmp_path / "newer"), "state") == {"acme": "suspended"}


def test_settings_without_versions_keep_the_restrictions_and_the_later_quotas(
        create_ledger, restore, tmp_path):
    old = load_dump(create_ledger("old"), get_released_dump("0.8.0"))
    for name, settings in [("older", "weight = 2, monthly_expert_calls = 5, is_suspended = true"),
                           ("newer", "weight = 3, monthly_expert_calls = 9, is_suspended = false")]:
        run_query(old, f"UPDATE tenants SET {settings} WHERE name = 'acme'; SELECT renew_lease(1)")
        old.run_command("backup", tmp_path / name)

    for first, second in [("older", "newer"), ("newer", "older")]:
        ledger = restore(load_dump(create_ledger(first), tmp_path / first), tmp_path / second)

        assert run_query(ledger, "SELECT weight, monthly_expert_calls, is_suspended FROM tenants "
                                 "WHERE name = 'acme'") == [(3, 5, True)]


def test_a_newer_backup_brings_back_a_deleted_tenant(ledger, create_ledger, restore, tmp_path):
    ledger.run_command("tenant", "delete", "acme")
    ledger.run_command("backup", tmp_path / "older")
    for command in ("unsuspend", "add-key"):
        ledger.run_command("tenant", command, "acme")
    ledger.run_command("backup", tmp_path / "newer")
    survivor = load_dump(create_ledger("survivor"), tmp_path / "older")

    survivor = restore(survivor, tmp_path / "newer", "keep")

    assert read_tenants(survivor, "state") == {"acme": "active"}
    assert survivor.list_key_ids("acme") == ledger.list_key_ids("acme") != []


def test_a_restore_keeps_the_ledgers_retention(ledger, create_ledger, restore, dump_file):
    def set_retention(copy, days):
        run_query(copy, "DELETE FROM retention_settings; INSERT INTO retention_settings "
                        f"VALUES ('retention', '{days} days', now())")

    new = create_ledger("new")
    new.run_command("tenant", "list")
    set_retention(new, 30)
    set_retention(ledger, 60)
    ledger.run_command("backup", dump_file)
    set_retention(ledger, 90)

    ledger = restore(ledger, dump_file)
    new.run_command("restore", dump_file, "--unverified-keys=keep")

    assert [run_query(copy, "SELECT duration FROM retention_settings")[0][0].days
            for copy in (ledger, new)] == [90, 60]


def test_the_retention_that_was_set_last_stays(ledger, create_ledger, restore, tmp_path):
    for name, flags in [("older", ["--retention=40d", "--dispute-period=90d"]),
                        ("newer", ["--retention=90d", "--dispute-period=40d"])]:
        expected = ledger.read_report("retention", *flags)
        ledger.run_command("backup", tmp_path / name)

    for first, second in [("older", "newer"), ("newer", "older")]:
        copy = restore(load_dump(create_ledger(first), tmp_path / first), tmp_path / second)

        assert copy.read_report("retention") == expected


def test_every_table_has_a_union_rule(ledger, dump_file):
    ledger.run_command("backup", dump_file)
    ledger.run_command("restore", dump_file)  # It creates discarded_records.

    with open_cursor(ledger) as cursor:
        cursor.execute((SOURCE_DIRECTORY / "union.sql").read_text())
        cursor.execute("SELECT table_name FROM union_rules "
                       "WHERE rule IN ('key', 'request', 'backup', 'ledger', 'custom')")
        table_names = set(cursor.fetchall())
        cursor.execute("SELECT table_name FROM union_rules WHERE rule = 'backup'")
        backup_table_names = {name for name, in cursor.fetchall()}

    assert backup_table_names == {
        "allowances", "availability", "compatible_migrations", "controller_reports", "leadership",
        "migrations", "payload_changes", "payload_sum", "payload_totals", "pending_cap_checks",
        "prefix_expiry", "scan_horizons", "tenant_maintenance", "tenant_version"}
    assert table_names == set(run_query(ledger, """
        SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
          AND relkind IN ('r', 'p') AND NOT relispartition"""))


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "0.7.0", "0.8.0"])
def test_a_backup_of_an_earlier_release_keeps_the_rows_of_later_tables(
        create_ledger, restore, release):
    ledger = load_dump(create_ledger("latest"), get_released_dump(release))
    ledger.run_command("tenant", "create", "later")
    bill_request(ledger, "test-retained", int(time.time()), 3, "later")
    run_query(ledger, "UPDATE payloads SET should_retain_output = true WHERE id = 'test-retained';"
                      "SELECT delete_content('0', 2000), record_replayed_lease(7)")
    queries = ["SELECT id, tokens::text FROM retained_outputs ORDER BY id",
               "SELECT lease_id FROM replayed_leases ORDER BY 1"]
    expected = [run_query(ledger, query) for query in queries]
    assert all(expected)

    ledger = restore(ledger, get_released_dump(release))

    assert [run_query(ledger, query) for query in queries] == expected


@pytest.mark.parametrize("is_ledger_newer", [False, True])
def test_a_copy_with_a_later_migration_is_refused(ledger, restore, dump_file, is_ledger_newer):
    if is_ledger_newer:
        ledger.run_command("backup", dump_file)
    run_query(ledger, "INSERT INTO compatible_migrations VALUES (999)")
    if not is_ledger_newer:
        ledger.run_command("backup", dump_file)
        run_query(ledger, "DELETE FROM compatible_migrations WHERE version = 999")

    with pytest.raises(OSError, match="upgrade moeserve.*got 999"):
        restore(ledger, dump_file, "keep")


def test_a_target_without_a_ledger_is_refused_with_any_flag(ledger, create_ledger):
    with pytest.raises(RestoreError, match="the target has no ledger"):
        restore_to_target(ledger, create_ledger("empty"), "keep")


def test_content_that_the_ledger_deleted_stays_deleted_for_an_old_request(
        ledger, restore, dump_file):
    created_time = int(time.time()) - 3 * 86400
    bill_request(ledger, "test-expired", created_time, 3)
    finalize_periods(ledger, created_time + 2 * 86400)
    ledger.run_command("backup", dump_file)
    run_query(ledger, "SELECT delete_content('0', 2000)")

    assert run_query(restore(ledger, dump_file), READABLE_IDS) == []


def test_later_tenants_keep_their_ids_keys_and_restrictions(ledger, restore, tmp_path):
    ledger.run_command("backup", tmp_path / "older")
    names = ["unchanged", "rotate-key", "suspend", "delete"]
    for name in names:
        ledger.run_command("tenant", "create", name)
    ledger.run_command("backup", tmp_path / "newer")
    for name in names[1:]:
        ledger.run_command("tenant", name, name)

    def read_state():
        return (read_tenants(ledger, "state"), list(map(ledger.list_key_ids, names)),
                run_query(ledger, "SELECT id, name FROM tenants ORDER BY id"))

    expected = read_state()
    for name in ("older", "newer"):
        ledger = restore(ledger, tmp_path / name)

        assert read_state() == expected


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_deleted_content_stays_deleted_in_a_backup_of_an_earlier_release(
        create_ledger, restore, dump_file, release):
    ledger = load_dump(create_ledger("latest"), get_released_dump(release))
    run_query(ledger, format_accept("test-deleted", 1000))
    ledger.run_command("backup", dump_file)
    assert run_query(ledger, READABLE_IDS) == [("test-deleted",)]
    ledger.run_command("tenant", "delete", "acme")
    ledger.run_command("tenant", "unsuspend", "acme")

    ledger = restore(ledger, dump_file)

    assert read_tenants(ledger, "state")["acme"] == "active"  # This migrates it.
    assert run_query(ledger, READABLE_IDS) == []


def test_content_stays_deleted_without_a_record_of_the_deletion(create_ledger, restore, dump_file):
    """On 0.6.0, `unsuspend` erased that record."""
    ledger = load_dump(create_ledger("latest"), get_released_dump("0.6.0"))
    for request_id in ("test-deleted", "test-kept"):
        bill_request(ledger, request_id, int(time.time()), 3)
    ledger.run_command("backup", dump_file)
    run_query(ledger, "DELETE FROM streams WHERE id = 'test-deleted'; "
                      "DELETE FROM payloads WHERE id = 'test-deleted'")

    for _ in range(2):
        ledger = restore(ledger, dump_file)

        assert run_query(ledger, READABLE_IDS) == [("test-kept",)]


def test_a_deletion_in_the_backup_spares_the_content_of_later_keys(ledger, restore, dump_file):
    run_query(ledger, format_accept("test-deleted", int(time.time())))
    ledger.run_command("tenant", "delete", "acme")
    ledger.run_command("backup", dump_file)
    for command in ("unsuspend", "add-key"):
        ledger.run_command("tenant", command, "acme")
    bill_request(ledger, "test-kept", int(time.time()), 3)

    ledger = restore(ledger, dump_file)
    run_query(ledger, "SELECT purge_deleted_tenants(2000)")
    state = read_tenants(ledger, "state")["acme"]

    assert run_query(ledger, READABLE_IDS) == [("test-kept",)]
    assert state == "active"


@pytest.mark.parametrize("is_ledger_newer", [False, True])
def test_the_restore_itself_purges_what_one_copy_has_purged(
        ledger, create_ledger, restore, tmp_path, is_ledger_newer):
    bill_request(ledger, "test-output", int(time.time()), 3)
    run_query(ledger, "UPDATE payloads SET should_retain_output = true;"
                      "SELECT delete_content('0', 2000)")
    bill_request(ledger, "test-prompt", int(time.time()), 3)
    ledger.run_command("backup", tmp_path / "older")
    ledger.run_command("tenant", "delete", "acme")
    run_query(ledger, "UPDATE tenant_deletions SET deleted_at = deleted_at - interval '1 min';"
                      "SELECT purge_deleted_tenants(2000)")
    ledger.run_command("backup", tmp_path / "newer")
    if not is_ledger_newer:
        ledger = load_dump(create_ledger("survivor"), tmp_path / "older")

    ledger = restore(ledger, tmp_path / ("older" if is_ledger_newer else "newer"))

    assert run_query(ledger, "SELECT id FROM retained_outputs UNION SELECT id FROM payloads") == []
    assert run_query(ledger, "SELECT purge_state FROM tenant_deletions") == [("done",)]


def test_a_purge_continues_for_a_request_that_runs_after_the_restore(ledger, restore, dump_file):
    run_query(ledger, format_accept("request", int(time.time())))
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "delete", "acme")
    run_query(ledger, "UPDATE tenant_deletions SET deleted_at = deleted_at - interval '1 min';"
                      "TRUNCATE requests, streams, payloads; SELECT purge_deleted_tenants(2000)")

    ledger = restore(ledger, dump_file)
    run_query(ledger, "SELECT end_without_owner(streams) FROM streams;"
                      "SELECT purge_deleted_tenants(2000)")

    assert run_query(ledger, "SELECT id FROM requests") == [("request",)]
    assert run_query(ledger, "SELECT id FROM payloads") == []


@pytest.mark.parametrize("step_days, is_corrected", [(400, False), (400, True), (0, True)])
def test_a_new_ledger_keeps_an_unconfirmed_step_of_the_clock(
        ledger, create_ledger, dump_file, step_days, is_corrected):
    bill_request(ledger, "request", int(time.time()), 3)
    run_query(ledger, f"""
        UPDATE maintenance_clock SET observed_at = now() - interval '{24 * step_days} h';
        SELECT observe_clock(0)""")
    if is_corrected:  # The dump's clock is ahead of the new ledger's.
        run_query(ledger, "UPDATE maintenance_clock SET observed_at = now() + interval '9600 h'")
    ledger.run_command("backup", dump_file)
    new = create_ledger("new")

    new.run_command("restore", dump_file, "--unverified-keys=keep")

    assert run_query(new, """
        SELECT observe_clock(0);
        SELECT round(extract(epoch FROM get_unconfirmed_time()) / 86400), is_clock_stable()""") == [
            (0 if is_corrected else step_days, step_days == 0)]


def test_the_age_of_a_backup_is_no_step_of_the_clock(ledger, restore, dump_file):
    run_query(ledger, "UPDATE maintenance_clock SET observed_at = now() - interval '1 day'")
    ledger.run_command("backup", dump_file)
    run_query(ledger, "UPDATE maintenance_clock SET observed_at = now()")

    assert run_query(restore(ledger, dump_file), "SELECT is_clock_stable()") == [(True,)]


def test_a_shared_payload_is_deleted_with_its_last_request(ledger, restore, dump_file):
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_accept("request", int(time.time())) + """
        UPDATE payloads SET shared_id = 'id';
        INSERT INTO shared_payloads SELECT 'id', tenant_id, '{request}', 'suffix' FROM requests;
        """ + format_progress("request", 3))
    run_query(ledger, "SELECT roll_up_payload_changes(), delete_content('0', 2000)")

    ledger = restore(ledger, dump_file)
    run_query(ledger, "SELECT roll_up_payload_changes(), roll_up_payload_changes()")

    assert run_query(ledger, "TABLE shared_payloads") == []
    assert run_query(ledger, "SELECT 1 FROM payload_totals WHERE byte_count <> 0") == []


def test_the_restrictions_of_tenants_that_0_7_0_discarded_stay(ledger, restore, dump_file):
    for name in ("revoked", "suspended", "deleted"):
        ledger.run_command("tenant", "create", name)
    bill_request(ledger, "test-deleted", int(time.time()), 3, "deleted")
    ledger.run_command("backup", dump_file)
    now = "2027-01-01T00:00:00Z"
    items = [
        ("revocations", {"name": "revoked", "key_id": ledger.list_key_ids("revoked")[0],
                         "created_at": now, "revoked_at": now}),
        ("suspensions", {"name": "suspended", "is_discarded": True}),
        ("suspensions", {"name": "acme", "is_discarded": True}),  # Of an earlier tenant.
        ("deletions", {"name": "deleted", "deleted_at": now,
                       "key_ids": ledger.list_key_ids("deleted")})]
    run_query(ledger, """
        DELETE FROM api_keys USING tenants WHERE id = tenant_id AND name <> 'acme';
        DELETE FROM tenants WHERE name <> 'acme';
        TRUNCATE revoked_api_keys, requests, streams, payloads, usage_deltas;
        CREATE TABLE discarded_records (kind text NOT NULL, item jsonb NOT NULL);
        INSERT INTO discarded_records VALUES """ + ", ".join(
        f"('{kind}', '{json.dumps(item)}')" for kind, item in items))

    ledger = restore(ledger, dump_file, "keep")

    assert ledger.list_key_ids("revoked") == []
    assert [name for name, state in read_tenants(ledger, "state").items()
            if state != "active"] == ["suspended"]
    assert run_query(ledger, READABLE_IDS) == []


def test_a_damaged_table_of_requests_hides_no_revocation(ledger, restore, dump_file):
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "rotate-key", "acme")
    expected = ledger.list_key_ids("acme")
    run_query(ledger, "DROP TABLE requests CASCADE")

    assert restore(ledger, dump_file, "keep").list_key_ids("acme") == expected


def test_a_key_that_the_latest_ledger_never_had_needs_a_choice(
        ledger, create_ledger, restore, tmp_path):
    ledger.run_command("backup", tmp_path / "older")
    ledger.run_command("tenant", "add-key", "acme")
    ledger.run_command("backup", tmp_path / "newer")
    latest = load_dump(create_ledger("behind"), tmp_path / "older")  # As after an accepted loss.

    with pytest.raises(RestoreError, match="no record of 1 keys.*Pass --unverified-keys"):
        restore(latest, tmp_path / "newer")

    assert len(restore(latest, tmp_path / "newer", "keep").list_key_ids("acme")) == 2


def test_the_choice_to_revoke_needs_no_evidence_of_lost_wal(ledger):
    with open_cursor(ledger) as cursor:
        finish_restore(cursor, None, "revoke")

    assert ledger.list_key_ids("acme") == []


def test_the_choice_to_revoke_covers_the_keys_after_the_target(ledger, create_ledger, dump_file):
    ledger.run_command("backup", dump_file)
    restored = load_dump(create_ledger("restored"), dump_file)
    ledger.run_command("tenant", "add-key", "acme")
    ledger.run_command("tenant", "create", "later")
    restore_to_target(ledger, restored, "revoke")

    restore_to_target(restored, ledger)

    assert ledger.list_key_ids("acme") == ledger.list_key_ids("later") == []
