"""What a point-in-time restore carries from the end of the archive to its target. Two databases
stand for those two times."""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg2
import pytest

from harness.program import REPOSITORY_ROOT
from later_changes import LaterChanges, apply_later_changes, export_later_changes
from wal_replay import RestoreError

RELEASED_DUMP = REPOSITORY_ROOT / "tests/releases/0.6.0/ledger.dump"


@contextlib.contextmanager
def open_cursor(ledger):
    with contextlib.closing(psycopg2.connect(ledger.url)) as connection:
        connection.autocommit = True
        yield connection.cursor()


def carry_changes(latest, target, unverified_keys=None, start_time=0, may_discard_periods=False):
    with tempfile.TemporaryDirectory() as directory:
        with open_cursor(latest) as cursor:
            changes = export_later_changes(cursor, start_time, Path(directory))
        with open_cursor(target) as cursor:
            apply_later_changes(cursor, changes, unverified_keys, may_discard_periods)


def load_dump(ledger, dump_file):
    subprocess.run(["pg_restore", "--no-owner", "--dbname", ledger.url, dump_file], check=True)
    return ledger


@pytest.fixture
def copy_ledger(create_ledger, dump_file):
    def copy(source, name):
        source.run_command("backup", dump_file)
        return load_dump(create_ledger(name), dump_file)
    return copy


def bill_request(ledger, name, created_time):
    """Adds an archived request."""
    request_id = f"cmpl-{1000 * created_time:012x}{0:020x}"
    ledger.run_sql(f"""
        INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint, prompt_tokens,
                              cached_tokens, prompt_calls, calls_per_token, body_hash)
          SELECT '{request_id}', id, {created_time}, 1, 1, 2, 0, 92, 96, ''
          FROM tenants WHERE name = '{name}';
        SELECT bill_after_resume_window('{request_id}', 3, false);
        UPDATE requests SET status = 'completed' WHERE id = '{request_id}';
        SELECT archive_requests(ARRAY['{request_id}']); SELECT roll_up_usage()""")


def read_states(ledger):
    return {row["name"]: row["state"] for row in ledger.read_report("tenant", "list")}


@pytest.mark.parametrize("is_migrated", [False, True], ids=["schema_14", "later_schema"])
def test_final_periods_reach_a_ledger_of_an_earlier_schema(create_ledger, is_migrated):
    latest, target = (load_dump(create_ledger(name), RELEASED_DUMP) for name in ("new", "old"))
    [start_time] = map(int, target.run_sql("SELECT final_time FROM usage_detail"))
    end_time = max(int(time.time()), start_time + 86400)
    if is_migrated:
        latest.run_command("tenant", "list")
    # Both copies have issued the next id, each to another tenant.
    for ledger, names in ((target, ["kept"]), (latest, ["billed", "unbilled", "kept"])):
        for name in names:
            ledger.run_sql("INSERT INTO tenants OVERRIDING SYSTEM VALUE "
                           f"SELECT max(id) + 1, '{name}', -1, -1, 1, false FROM tenants")
    for name, created_time in (("billed", end_time - 1), ("kept", end_time - 2),
                               ("kept", start_time - 1000), ("unbilled", end_time)):
        bill_request(latest, name, created_time)
    latest.run_sql(f"UPDATE usage_detail SET final_time = {end_time}")

    carry_changes(latest, target, start_time=start_time)

    assert "unbilled" not in read_states(target)
    for name in ("acme", "billed", "kept"):
        for report in ("usage", "requests"):
            arguments = report, "--tenant", name, "--start=0", f"--end={end_time}"
            assert target.read_report(*arguments) == latest.read_report(*arguments)
    assert len(target.read_report("requests", "--tenant=kept", "--start=0",
                                  f"--end={end_time}")) == 2


def test_deleted_content_stays_deleted_in_a_ledger_of_an_earlier_schema(create_ledger):
    latest, target = (load_dump(create_ledger(name), RELEASED_DUMP) for name in ("new", "old"))
    latest.run_command("tenant", "delete", "acme")
    latest.run_command("tenant", "unsuspend", "acme")

    carry_changes(latest, target)

    assert read_states(target)["acme"] == "active"  # This migrates it.
    assert target.run_sql("SELECT DISTINCT is_content_deleted(requests) FROM requests "
                          "JOIN tenants ON tenants.id = tenant_id WHERE name = 'acme'") == ["t"]


def test_a_ledger_of_an_earlier_schema_serves_no_deleted_content(create_ledger):
    latest, target = (load_dump(create_ledger(name), RELEASED_DUMP) for name in ("new", "old"))
    target.run_sql("""
        INSERT INTO tenants OVERRIDING SYSTEM VALUE VALUES (1000, 'other', -1, -1, 1, false);
        SELECT accept_requests(1, ARRAY[name || '-keyed', name || '-keyless'], '{1, 1}',
          ARRAY[id, id], '{1, 1}', '{1, 1}', '{1, 1}', '{2, 2}', '{0, 0}', '{92, 92}', '{96, 96}',
          NULL, '{a, a}', '{prompt, prompt}',
          ARRAY[(SELECT min(get_key_id(hash)) FROM api_keys WHERE tenant_id = id), NULL])
        FROM tenants WHERE name IN ('acme', 'other');
        UPDATE streams SET tokens = 'abcd' WHERE id LIKE '%-key%'""")
    latest.run_command("tenant", "delete", "acme")
    latest.run_command("tenant", "unsuspend", "acme")

    carry_changes(latest, target)

    assert target.run_sql("SELECT max(version) FROM compatible_migrations") == ["14"]
    assert target.run_sql("""
        SELECT result.id, has_content, payload IS NOT NULL, result.status, result.expert_calls
        FROM requests, get_request(1, requests.id, true, true) AS result
        WHERE requests.id LIKE '%-key%' ORDER BY requests.id""") == [
            "acme-keyed|f|f|failed|188", "acme-keyless|f|f|failed|188",
            "other-keyed|t|t|running|0", "other-keyless|t|t|running|0"]


@pytest.mark.parametrize("method", ["dump", "schema_14", "later_schema"])
def test_unrecorded_deletions_stay_in_force(create_ledger, dump_file, method):
    ledger = load_dump(create_ledger("latest"), RELEASED_DUMP)
    names = "('deleted', 'revoked', 'rotated', 'upgraded')"

    def format_key_insert(suffix, tenant_names=names):
        return (f"INSERT INTO api_keys SELECT sha256((name || '{suffix}')::bytea), id FROM tenants "
                f"WHERE name IN {tenant_names} ON CONFLICT DO NOTHING;")

    def format_key_revocation(name):
        return f"DELETE FROM api_keys WHERE hash = sha256('{name}-old');"

    def format_accepts(suffix):
        return f"""
            SELECT accept_requests(1, ARRAY[name || '{suffix}'], '{{1}}', ARRAY[id],
              ARRAY[final_time], '{{1}}', '{{1}}', '{{2}}', '{{0}}', '{{92}}', '{{96}}', NULL,
              '{{a}}', '{{prompt}}', ARRAY[get_key_id(sha256((name || '{suffix}')::bytea))])
            FROM tenants, usage_detail WHERE name IN {names};
            SELECT end_without_owner(streams) FROM streams WHERE ended_at IS NULL"""

    ledger.run_sql(f"""
        INSERT INTO tenants (name, max_streams, expert_calls_per_second, weight, is_suspended)
          SELECT unnest(ARRAY[{names[1:-1]}]), -1, -1, 1, false;
        {format_key_insert("-old")} {format_accepts("-old")}""")
    ledger.run_command("backup", dump_file)
    # The statements of 0.6.0. The content of `rotated` and `upgraded` expires without a deletion.
    ledger.run_sql(f"""
        BEGIN; UPDATE tenants SET is_suspended = true, deleted_at = now() WHERE name = 'deleted';
        {format_key_revocation("deleted")} COMMIT;
        SELECT purge_deleted_tenants(2000);
        UPDATE tenants SET is_suspended = false WHERE name = 'deleted';
        BEGIN; {format_key_insert("-new", "('rotated')")} {format_key_revocation("rotated")} COMMIT;
        {format_key_revocation("revoked")}
        {format_key_insert("-new", "('deleted', 'revoked')")} {format_accepts("-new")};
        DELETE FROM streams WHERE id IN ('rotated-old', 'upgraded-old')""")
    if method != "schema_14":
        ledger.run_command("tenant", "revoke-key", "upgraded", *ledger.list_key_ids("upgraded"))

    for index in range(2):
        if method == "dump":
            ledger.run_command("restore", dump_file)
        else:
            latest, ledger = ledger, load_dump(create_ledger(f"target{index}"), dump_file)
            carry_changes(latest, ledger)

        assert ledger.run_sql("""
            SELECT result.id FROM requests, get_request(1, requests.id, true, true) AS result
            WHERE requests.id LIKE '%-old' AND has_content ORDER BY requests.id""") == [
                "revoked-old", "rotated-old", "upgraded-old"]


@pytest.mark.parametrize("method", ["dump", "point_in_time"])
def test_content_that_a_restore_discarded_does_not_count_as_deleted(
        create_ledger, dump_file, method):
    ledger = load_dump(create_ledger("latest"), RELEASED_DUMP)
    ledger.run_sql("""
        INSERT INTO tenants OVERRIDING SYSTEM VALUE VALUES (1000, 'other', -1, -1, 1, false);
        INSERT INTO api_keys VALUES (sha256('key'), 1000)""")
    ledger.run_command("backup", dump_file.with_name("older"))
    ledger.run_sql("""
        SELECT accept_requests(1, '{request}', '{1}', '{1000}', ARRAY[final_time], '{1}', '{1}',
          '{2}', '{0}', '{92}', '{96}', NULL, '{a}', '{prompt}', ARRAY[get_key_id(sha256('key'))])
        FROM usage_detail;
        DELETE FROM api_keys WHERE tenant_id = 1000""")
    ledger.run_command("backup", dump_file.with_name("newer"))

    for index, name in enumerate(["older", "older", "newer"]):
        if method == "dump":
            ledger.run_command("restore", dump_file.with_name(name))
        else:
            latest, ledger = ledger, create_ledger(f"target{index}")
            carry_changes(latest, load_dump(ledger, dump_file.with_name(name)))

    assert ledger.run_sql("SELECT has_content FROM get_request(1, 'request', true, true)") == ["t"]


def test_a_damaged_table_of_requests_hides_no_revocation(create_ledger, copy_ledger):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    target = copy_ledger(latest, "target")
    latest.run_command("tenant", "rotate-key", "acme")
    latest.run_sql("DROP TABLE requests CASCADE")

    carry_changes(latest, target, "keep", may_discard_periods=True)

    assert target.list_key_ids("acme") == []


def test_a_request_past_retention_does_not_run_again(create_ledger, copy_ledger):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    now = int(time.time())
    latest.run_sql(f"""
        UPDATE usage_detail SET final_time = {now - 100};
        INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint, prompt_tokens,
                              cached_tokens, prompt_calls, calls_per_token, body_hash)
          SELECT name || age, id, {now} - age, 1, 1, 2, 0, 92, 96, ''
          FROM tenants, unnest(ARRAY[50, 5]) AS age""")
    target = copy_ledger(latest, "target")
    latest.run_sql(f"""
        DELETE FROM requests WHERE id = 'acme50';
        UPDATE usage_detail SET final_time = {now - 10};
        UPDATE archive_state SET retained_since = {now - 20}""")

    carry_changes(latest, target)

    assert target.run_sql("SELECT id FROM requests WHERE status = 'running'") == ["acme5"]


@pytest.mark.parametrize("method, is_adjustment", [
    ("point_in_time", False), ("dump", False), ("foreign_dump", False), ("foreign_dump", True)])
def test_repeated_restores_bill_an_expired_request_once(
        create_ledger, dump_file, method, is_adjustment):
    ledger = create_ledger("source")
    ledger.run_command("tenant", "create", "acme")
    now = int(time.time())
    ledger.run_sql(f"""
        UPDATE usage_detail SET final_time = {now - 100};
        INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint, prompt_tokens,
                              cached_tokens, prompt_calls, calls_per_token, body_hash)
          SELECT 'expired', id, {now - 50}, 1, 1, 2, 0, 92, 96, '' FROM tenants""")
    ledger.run_command("backup", dump_file)
    advance_bounds = (f"UPDATE usage_detail SET final_time = {now - 10}; "
                      f"UPDATE archive_state SET retained_since = {now - 20}")
    bill_running_requests = ("SELECT bill_after_resume_window(id, 3, false) FROM requests "
                             "WHERE status = 'running'; SELECT roll_up_usage()")
    if method == "foreign_dump":
        ledger = create_ledger("new")
        ledger.run_command("tenant", "list")
        if is_adjustment:
            ledger.run_sql(advance_bounds)
        ledger.run_command("restore", dump_file, "--unverified-keys=keep")
    ledger.run_sql(f"{bill_running_requests}; DELETE FROM requests; {advance_bounds}")
    [usage] = ledger.read_report("usage", "--start=0")
    assert usage["requests"] == 1

    for index in range(2):
        if method == "point_in_time":
            latest, ledger = ledger, load_dump(create_ledger(f"target{index}"), dump_file)
            carry_changes(latest, ledger)
        else:
            ledger.run_command("restore", dump_file, "--unverified-keys=keep")
        ledger.run_sql(bill_running_requests)

        assert ledger.read_report("usage", "--start=0") == [usage]


def test_the_export_is_not_quadratic_in_the_adjustments(create_ledger, tmp_path):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    latest.run_sql("""
        UPDATE usage_detail SET final_time = 1000000;
        INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint, prompt_tokens,
                              cached_tokens, prompt_calls, calls_per_token, body_hash)
          SELECT second, id, second, 1, 1, 2, 0, 92, 96, ''
          FROM tenants, generate_series(1, 100000) AS second;
        INSERT INTO usage_adjustments (tenant_id, start_time, created_time)
          SELECT id, 1000000, second FROM tenants, generate_series(99991, 200000) AS second;
        ANALYZE""")

    with open_cursor(latest) as cursor:
        cursor.execute("SET work_mem = '64kB'; SET statement_timeout = '60s'")
        assert export_later_changes(cursor, 500000, tmp_path).problem == ""

    assert len((tmp_path / "requests.copy").read_text().splitlines()) == 1 + 10


def test_a_discarded_suspension_spares_a_new_tenant_of_that_name(create_ledger, copy_ledger):
    latest = create_ledger("latest")
    latest.run_command("tenant", "list")
    restored = copy_ledger(latest, "restored")
    latest.run_command("tenant", "create", "acme")
    with_old_tenant = copy_ledger(latest, "old")
    latest.run_command("tenant", "delete", "acme")
    carry_changes(latest, restored)
    restored.run_command("tenant", "create", "acme")
    with_new_tenant = copy_ledger(restored, "new")

    carry_changes(restored, with_new_tenant)
    carry_changes(with_new_tenant, with_old_tenant)

    assert read_states(with_new_tenant) == {"acme": "active"}
    assert len(with_new_tenant.list_key_ids("acme")) == 1
    assert read_states(with_old_tenant) == {"acme": "deleted"}
    assert with_old_tenant.list_key_ids("acme") == []


@pytest.mark.parametrize("command", ["rotate-key", "revoke-key", "delete", "add-key"])
def test_a_revocation_covers_a_key_that_a_restore_discarded(create_ledger, copy_ledger, command):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    restored = copy_ledger(latest, "restored")
    latest.run_command("tenant", "add-key", "acme")
    [key_id] = set(latest.list_key_ids("acme")) - set(restored.list_key_ids("acme"))
    carry_changes(latest, restored)
    restored.run_command("tenant", command, "acme", *[key_id] * (command == "revoke-key"))

    carry_changes(restored, latest)

    assert (key_id in latest.list_key_ids("acme")) == (command == "add-key")


def test_a_key_that_the_latest_ledger_never_had_needs_a_choice(create_ledger, copy_ledger):
    target = create_ledger("target")
    target.run_command("tenant", "create", "acme")
    latest = copy_ledger(target, "latest")  # As after an accepted loss.
    target.run_command("tenant", "add-key", "acme")

    with pytest.raises(RestoreError, match="no record of 1 keys.*Pass --unverified-keys"):
        carry_changes(latest, target)
    carry_changes(latest, target, "keep")

    assert len(target.list_key_ids("acme")) == 2


@pytest.mark.parametrize("damage", ["DROP TABLE tenants CASCADE", "DROP TABLE usage_rollups"])
def test_damage_after_the_target_needs_a_choice(create_ledger, copy_ledger, damage):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    target = copy_ledger(latest, "target")
    latest.run_sql("INSERT INTO usage_deltas SELECT id, 1, 1, 1, 0, 1, 96 FROM tenants; " + damage)

    with pytest.raises(RestoreError, match="nothing was restored"):
        carry_changes(latest, target)
    carry_changes(latest, target, "keep", may_discard_periods=True)

    assert len(target.list_key_ids("acme")) == 1


@pytest.mark.parametrize("unverified_keys", [None, "keep", "revoke"])
def test_a_key_choice_discards_no_final_period(create_ledger, copy_ledger, caplog, unverified_keys):
    latest = create_ledger("latest")
    for name in ("acme", "deleted"):
        latest.run_command("tenant", "create", name)
    target = copy_ledger(latest, "target")
    latest.run_command("tenant", "delete", "deleted")
    final_time = int(time.time())
    bill_request(latest, "acme", final_time - 1)
    latest.run_sql(f"UPDATE usage_detail SET final_time = {final_time}; "
                   "ALTER TABLE tenants DROP weight")

    with pytest.raises(RestoreError, match="nothing was restored.*--discard-unmerged-periods"):
        carry_changes(latest, target, unverified_keys)
    carry_changes(latest, target, unverified_keys, may_discard_periods=True)

    assert "discarding their usage and requests" in caplog.text
    assert target.count_requests() == 0
    assert read_states(target) == {"acme": "active", "deleted": "deleted"}
    assert target.list_key_ids("deleted") == []
    assert len(target.list_key_ids("acme")) == (0 if unverified_keys == "revoke" else 1)


def test_the_choice_to_revoke_needs_no_evidence_of_lost_wal(create_ledger, caplog):
    ledger = create_ledger("restored")
    ledger.run_command("tenant", "create", "acme")

    with open_cursor(ledger) as cursor:
        apply_later_changes(cursor, LaterChanges(), "revoke", may_discard_periods=False)

    assert ledger.list_key_ids("acme") == []
    assert "revoked all 1 keys" in caplog.text


def test_a_key_choice_discards_no_readable_final_usage(create_ledger, copy_ledger):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    target = copy_ledger(latest, "target")
    final_time = int(time.time())
    bill_request(latest, "acme", final_time - 1)
    latest.run_sql(f"UPDATE usage_detail SET final_time = {final_time}; "
                   "DROP TABLE usage_deltas CASCADE")

    with pytest.raises(RestoreError, match="--discard-unmerged-periods"):
        carry_changes(latest, target, "keep")


def test_the_choice_to_revoke_covers_the_keys_after_the_target(create_ledger, copy_ledger):
    latest = create_ledger("latest")
    latest.run_command("tenant", "create", "acme")
    restored = copy_ledger(latest, "restored")
    latest.run_command("tenant", "add-key", "acme")
    carry_changes(latest, restored, "revoke")

    carry_changes(restored, latest)

    assert latest.list_key_ids("acme") == []
