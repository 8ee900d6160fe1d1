"""The bills after particular sequences of dumps, losses, damage and restores."""

import time

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger_copies import (EMPTY_LEDGER, PROMPT_CALLS, bill_request, count_calls,
                                   finalize_periods, format_accept, format_progress,
                                   get_released_dump, load_dump, open_cursor, restore_to_target,
                                   run_query)
from ledger_export import export_ledger
from wal_replay import RestoreError

CREATED_TIME = int(time.time()) - 100
END_TIME = CREATED_TIME + 1


def fetch_usage(ledger, end_time=1 << 32):
    [usage] = run_query(ledger, f"SELECT usage.* FROM tenants, get_usage(id, 0, {end_time}) usage")
    return [count or 0 for count in usage]


def sum_bills(*counts):
    return [len(counts), 2 * len(counts), 0, sum(counts), sum(map(count_calls, counts))]


def check_bills(ledger, token_counts):
    assert dict(run_query(ledger, "SELECT id, billed_tokens FROM requests")) == token_counts
    assert fetch_usage(ledger) == sum_bills(*token_counts.values())


def expire_records(ledger):
    finalize_periods(ledger, END_TIME)
    run_query(ledger, "TRUNCATE requests, streams, payloads; "
                      f"UPDATE archive_state SET retained_since = {END_TIME}")


def replace_lost_ledger(ledger, dump_file):
    run_query(ledger, EMPTY_LEDGER)
    ledger.run_command("restore", dump_file, "--unverified-keys=keep")


@pytest.fixture
def ledger(create_ledger):
    ledger = create_ledger("first")
    ledger.run_command("tenant", "create", "acme")
    return ledger


def test_a_restore_keeps_the_usage_of_open_periods(ledger, restore, dump_file):
    run_query(ledger, format_accept("running", CREATED_TIME))
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("running", 5) + "SELECT roll_up_usage()")
    bill_request(ledger, "later", CREATED_TIME, 9)

    for _ in range(2):
        ledger = restore(ledger, dump_file)

        check_bills(ledger, {"running": 5, "later": 9})
        assert run_query(ledger, "SELECT roll_up_usage(); TABLE usage_adjustments") == []


@pytest.mark.parametrize("dump_name", ["before", "pending", "posted"])
def test_a_restore_keeps_late_calls_in_the_next_month(ledger, restore, tmp_path, dump_name):
    [(month_end,)] = run_query(ledger, "SELECT get_month_bound(get_month_start(), 1)")
    run_query(ledger, format_accept("late", CREATED_TIME)
              + "SELECT end_without_owner(streams) FROM streams; DELETE FROM streams")
    finalize_periods(ledger, END_TIME)
    bill_request(ledger, "other", END_TIME, 9)
    ledger.run_command("tenant", "update", "acme", f"--monthly-expert-calls={count_calls(10)}")
    ledger.run_command("backup", tmp_path / "before")
    run_query(ledger, "SELECT replay_deliveries('{late}', '{1}', '{1}', '{5}', '{running}', '{a}')")
    ledger.run_command("backup", tmp_path / "pending")
    run_query(ledger, "SELECT roll_up_usage()")
    ledger.run_command("backup", tmp_path / "posted")

    for _ in range(2):
        ledger = restore(ledger, tmp_path / dump_name)

        check_bills(ledger, {"late": 5, "other": 9})
        assert fetch_usage(ledger, month_end)[-1] == count_calls(10)


def test_a_restore_keeps_the_bill_of_a_request_without_output(ledger, restore, dump_file):
    for name in ("earlier", "later"):
        run_query(ledger, format_accept(name, CREATED_TIME, calls_per_token=0)
                  + format_progress(name, 1))
        if name == "earlier":
            ledger.run_command("backup", dump_file)
    expected = [2, 4, 0, 0, 2 * PROMPT_CALLS]
    assert fetch_usage(ledger) == expected

    assert fetch_usage(restore(ledger, dump_file)) == expected


def test_a_request_is_billed_once_for_each_position_after_a_restore(ledger, restore, dump_file):
    run_query(ledger, format_accept("request", CREATED_TIME)
              + format_progress("request", 2, "NULL"))
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("request", 5))
    ledger = restore(ledger, dump_file)

    for token_count, expected in [(3, 5), (5, 5), (9, 9)]:
        run_query(ledger, "SELECT replay_deliveries('{request}', '{1}', '{1}', "
                          f"'{{{token_count}}}', '{{running}}', '{{a}}')")

        check_bills(ledger, {"request": expected})


@pytest.mark.parametrize("is_ledger_lost", [False, True])
@pytest.mark.parametrize("is_past_retention", [False, True])
def test_requests_keep_the_bills_of_different_branches(
        ledger, restore, tmp_path, is_ledger_lost, is_past_retention):
    for request_id in ("first", "second", "both"):
        bill_request(ledger, request_id, CREATED_TIME, 1)
    ledger.run_command("backup", tmp_path / "older")
    run_query(ledger, format_progress("first", 5) + format_progress("both", 4))
    bill_request(ledger, "discarded", CREATED_TIME, 6)
    ledger.run_command("backup", tmp_path / "newer")
    if is_ledger_lost:
        replace_lost_ledger(ledger, tmp_path / "older")
    else:
        ledger = restore(ledger, tmp_path / "older")
    run_query(ledger, format_progress("second", 9) + format_progress("both", 3))
    bill_request(ledger, "new", CREATED_TIME, 7)
    finalize_periods(ledger, END_TIME)
    if is_past_retention:
        expire_records(ledger)
    final_usage = fetch_usage(ledger, END_TIME)

    for name in ("newer", "older", "newer"):
        ledger = restore(ledger, tmp_path / name)

        assert fetch_usage(ledger) == sum_bills(5, 9, 4, 6, 7)
        assert fetch_usage(ledger, END_TIME) == final_usage


def test_a_backup_from_between_two_losses_is_exact_past_retention(ledger, tmp_path):
    ledger.run_command("backup", tmp_path / "empty")
    bill_request(ledger, "first", CREATED_TIME, 5)
    ledger.run_command("backup", tmp_path / "first")
    replace_lost_ledger(ledger, tmp_path / "empty")
    bill_request(ledger, "second", CREATED_TIME, 9)
    ledger.run_command("backup", tmp_path / "second")
    replace_lost_ledger(ledger, tmp_path / "first")
    expire_records(ledger)

    ledger.run_command("restore", tmp_path / "second", "--unverified-keys=keep")

    assert fetch_usage(ledger) == sum_bills(5, 9)
    assert run_query(ledger, "TABLE unproven_periods") == []


@mark_known_issue("without its records, the ledger's usage may or may not include the backup's")
def test_a_restore_names_the_period_of_a_request_that_both_branches_may_have_billed(
        ledger, tmp_path):
    for request_id in ("first", "second"):
        bill_request(ledger, request_id, CREATED_TIME, 1)
    ledger.run_command("backup", tmp_path / "common")
    run_query(ledger, format_progress("first", 5))
    ledger.run_command("backup", tmp_path / "first")
    replace_lost_ledger(ledger, tmp_path / "common")
    run_query(ledger, format_progress("second", 9))
    ledger.run_command("backup", tmp_path / "second")
    replace_lost_ledger(ledger, tmp_path / "first")
    expire_records(ledger)

    result = ledger.run_command("restore", tmp_path / "second", "--unverified-keys=keep")

    start_time = CREATED_TIME // 900 * 900
    assert f"tenant acme from Unix time {start_time} to {start_time + 900}" in result.stderr
    [(missing_calls,)] = run_query(ledger, "SELECT max_missing_calls FROM unproven_periods")
    assert 0 <= sum_bills(5, 9)[-1] - fetch_usage(ledger)[-1] <= missing_calls
    with check_known_issue():
        assert fetch_usage(ledger) == sum_bills(5, 9)


def test_a_later_backup_deletes_no_record_that_a_restore_has_recovered(ledger, restore, tmp_path):
    bill_request(ledger, "request", CREATED_TIME - 2000, 9)
    run_query(ledger, "SELECT delete_content('0', 2000)")
    ledger.run_command("backup", tmp_path / "older")
    expire_records(ledger)
    ledger.run_command("backup", tmp_path / "newer")

    for name in ("older", "newer"):
        ledger = restore(ledger, tmp_path / name)

        check_bills(ledger, {"request": 9})


@mark_known_issue("the union skips the ledger's final records that the backup has expired")
def test_a_newer_backup_deletes_no_record_of_a_new_ledger(ledger, tmp_path):
    bill_request(ledger, "request", CREATED_TIME - 2000, 9)
    run_query(ledger, "SELECT delete_content('0', 2000)")
    finalize_periods(ledger, END_TIME)
    ledger.run_command("backup", tmp_path / "older")
    expire_records(ledger)
    ledger.run_command("backup", tmp_path / "newer")
    replace_lost_ledger(ledger, tmp_path / "older")

    ledger.run_command("restore", tmp_path / "newer")

    assert fetch_usage(ledger) == sum_bills(9)
    with check_known_issue():
        check_bills(ledger, {"request": 9})


@mark_known_issue("a record that returns past retention has only the tokens of its backup")
def test_a_report_past_retention_bills_no_token_twice(ledger, dump_file):
    run_query(ledger, format_accept("request", CREATED_TIME)
              + format_progress("request", 2, "NULL"))
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("request", 9))
    expire_records(ledger)
    ledger.run_command("restore", dump_file)
    assert fetch_usage(ledger) == sum_bills(9)

    run_query(ledger, "SELECT replay_deliveries('{request}', '{1}', '{1}', '{9}', '{failed}', "
                      "'{a}')")

    with check_known_issue():
        assert fetch_usage(ledger) == sum_bills(9)


@mark_known_issue("the union posts the calls that the ledger lacks at the time of the restore")
def test_a_newer_backup_keeps_calls_in_the_month_to_which_they_were_deferred(ledger, tmp_path):
    bill_request(ledger, "request", CREATED_TIME, 2)
    ledger.run_command("tenant", "update", "acme", "--monthly-expert-calls=1")
    finalize_periods(ledger, END_TIME)
    ledger.run_command("backup", tmp_path / "older")
    run_query(ledger, "SELECT replay_deliveries('{request}', '{1}', '{1}', '{9}', '{running}', "
                      "'{a}'); SELECT roll_up_usage()")
    ledger.run_command("backup", tmp_path / "newer")
    [(month_end,)] = run_query(ledger, "SELECT get_month_bound(get_month_start(), 1)")
    month_calls = fetch_usage(ledger, month_end)[-1]
    replace_lost_ledger(ledger, tmp_path / "older")

    ledger.run_command("restore", tmp_path / "newer")

    assert fetch_usage(ledger) == sum_bills(9)
    with check_known_issue():
        assert fetch_usage(ledger, month_end)[-1] == month_calls


def test_an_undone_accept_stays_undone(ledger, restore, dump_file):
    run_query(ledger, format_accept("running", CREATED_TIME) + format_accept("ended", CREATED_TIME)
              + "SELECT end_without_owner(streams) FROM streams WHERE id = 'ended'")
    ledger.run_command("backup", dump_file)
    run_query(ledger, "SELECT release_claims('{running, ended}', '{1, 1}')")

    check_bills(restore(ledger, dump_file), {})


def test_a_backup_without_its_records_deletes_none(ledger, create_ledger, dump_file):
    bill_request(ledger, "request", CREATED_TIME - 2000, 9)
    run_query(ledger, "SELECT delete_content('0', 2000)")
    finalize_periods(ledger, END_TIME)
    ledger.run_command("backup", dump_file)
    damaged = load_dump(create_ledger("damaged"), dump_file)
    run_query(damaged, "TRUNCATE requests")
    damaged.run_command("backup", dump_file)

    ledger.run_command("restore", dump_file)

    check_bills(ledger, {"request": 9})


@pytest.mark.parametrize("is_dumped", [False, True])
def test_lost_adjustments_are_not_billed_again(ledger, restore, dump_file, is_dumped):
    run_query(ledger, format_accept("request", CREATED_TIME))
    finalize_periods(ledger, END_TIME)
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("request", 9))
    finalize_periods(ledger, END_TIME)
    if is_dumped:
        ledger.run_command("backup", dump_file)
    run_query(ledger, "TRUNCATE usage_adjustments")

    check_bills(restore(ledger, dump_file, "keep"), {"request": 9})


def test_a_backup_from_before_an_accepted_loss_is_exact_past_retention(
        ledger, create_ledger, restore, tmp_path):
    bill_request(ledger, "both", CREATED_TIME, 1)
    ledger.run_command("backup", tmp_path / "older")
    bill_request(ledger, "lost", CREATED_TIME, 6)
    ledger.run_command("backup", tmp_path / "newer")
    survivor = load_dump(create_ledger("survivor"), tmp_path / "older")
    set_loss_time = f"SET moeserve.accepted_loss_time = {END_TIME};"
    run_query(survivor, set_loss_time + format_accept("new", CREATED_TIME)
              + format_progress("new", 7))
    run_query(survivor, set_loss_time + "SELECT record_accepted_loss()")
    finalize_periods(survivor, END_TIME)
    expire_records(survivor)

    survivor = restore(survivor, tmp_path / "newer")

    assert fetch_usage(survivor) == sum_bills(1, 6, 7)
    assert fetch_usage(survivor, END_TIME) == sum_bills(1, 7)


def test_a_period_that_became_final_after_a_loss_stays(ledger, restore, tmp_path):
    ledger.run_command("backup", tmp_path / "older")
    bill_request(ledger, "lost", CREATED_TIME, 9)
    finalize_periods(ledger, END_TIME)
    ledger.run_command("backup", tmp_path / "newer")
    replace_lost_ledger(ledger, tmp_path / "older")
    finalize_periods(ledger, END_TIME)

    ledger = restore(ledger, tmp_path / "newer")

    assert fetch_usage(ledger, END_TIME) == sum_bills()
    check_bills(ledger, {"lost": 9})


def test_a_damaged_backup_lowers_no_final_period(ledger, restore, dump_file):
    bill_request(ledger, "request", CREATED_TIME - 2000, 9)
    finalize_periods(ledger, END_TIME)
    run_query(ledger, "UPDATE usage_rollups SET expert_calls = expert_calls - 96")
    ledger.run_command("backup", dump_file)
    run_query(ledger, "UPDATE usage_rollups SET expert_calls = expert_calls + 96")

    assert fetch_usage(restore(ledger, dump_file), END_TIME) == sum_bills(9)


def test_a_newer_dump_adds_its_checkpoint_and_its_outcome(ledger, restore, tmp_path):
    run_query(ledger, format_accept("running", CREATED_TIME) + format_accept("ended", CREATED_TIME))
    ledger.run_command("backup", tmp_path / "older")
    run_query(ledger, format_progress("running", 9, "NULL")
              + format_progress("ended", 5, "completed"))
    ledger.run_command("backup", tmp_path / "newer")
    replace_lost_ledger(ledger, tmp_path / "older")

    ledger = restore(ledger, tmp_path / "newer")
    run_query(ledger, format_progress("running", 2))

    check_bills(ledger, {"running": 9, "ended": 5})
    assert run_query(ledger, "SELECT status FROM requests WHERE id = 'ended'") == [("completed",)]


def test_a_request_past_retention_does_not_run_again(ledger, restore, dump_file):
    run_query(ledger, format_accept("expired", CREATED_TIME)
              + format_progress("expired", 2, "NULL"))
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("expired", 9))
    expire_records(ledger)

    for _ in range(2):
        ledger = restore(ledger, dump_file)

        assert run_query(ledger, "SELECT id FROM requests WHERE status = 'running' "
                                 "UNION ALL SELECT id FROM streams") == []
        assert fetch_usage(ledger) == fetch_usage(ledger, END_TIME) == sum_bills(9)


def test_an_adjusted_request_is_billed_once_without_its_usage_by_second(ledger, restore, dump_file):
    end_time = CREATED_TIME // 900 * 900 - 900
    run_query(ledger, format_accept("request", end_time - 100))
    finalize_periods(ledger, end_time)
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("request", 9))
    finalize_periods(ledger, end_time + 1)
    run_query(ledger, f"UPDATE usage_detail SET start_time = {end_time}")

    ledger = restore(ledger, dump_file)

    check_bills(ledger, {"request": 9})
    assert fetch_usage(ledger, end_time) == sum_bills()


def test_another_ledgers_dump_needs_a_ledger_without_usage(ledger, create_ledger, dump_file):
    other = create_ledger("other")
    other.run_command("tenant", "create", "acme")
    for copy, request_id, token_count in ((other, "other", 5), (ledger, "own", 9)):
        bill_request(copy, request_id, CREATED_TIME, token_count)
        finalize_periods(copy, END_TIME)
    other.run_command("backup", dump_file)

    result = ledger.run_command("restore", dump_file, "--unverified-keys=keep", check=False)

    assert fetch_usage(ledger, END_TIME) == sum_bills(9)
    assert result.returncode == 1 and "the dump is of another ledger" in result.stderr
    check_bills(ledger, {"own": 9})


def test_a_new_ledger_takes_the_periods_and_the_later_dumps_of_a_lost_one(
        ledger, create_ledger, tmp_path):
    bill_request(ledger, "first", CREATED_TIME, 5)
    ledger.run_command("backup", tmp_path / "older")
    bill_request(ledger, "second", CREATED_TIME, 9)
    ledger.run_command("backup", tmp_path / "newer")
    new = create_ledger("new")
    new.run_command("tenant", "list")
    finalize_periods(new, END_TIME)

    for name in ("older", "newer"):
        new.run_command("restore", tmp_path / name, "--unverified-keys=keep")

    assert fetch_usage(new, END_TIME) == sum_bills(5, 9)


def test_a_point_in_time_restore_ignores_another_ledger_only_by_choice(
        ledger, create_ledger):
    bill_request(ledger, "own", CREATED_TIME, 9)
    other = create_ledger("other")
    other.run_command("tenant", "create", "acme")
    bill_request(other, "other", CREATED_TIME, 5)

    with pytest.raises(RestoreError, match="another ledger.*Pass --unverified-keys"):
        restore_to_target(other, ledger)
    restore_to_target(other, ledger, "keep")

    check_bills(ledger, {"own": 9})


@mark_known_issue("the usage of two ledgers is not united")
def test_a_point_in_time_restore_keeps_the_bills_of_another_ledger(ledger, create_ledger):
    other = create_ledger("other")
    other.run_command("tenant", "create", "acme")
    bill_request(other, "other", CREATED_TIME, 5)

    restore_to_target(other, ledger, "keep")

    with check_known_issue():
        check_bills(ledger, {"other": 5})


@pytest.mark.parametrize("damage", [
    "DROP TABLE usage_deltas CASCADE", "DROP TABLE usage_rollups", "DROP TABLE usage_adjustments",
    "DROP TABLE usage_detail CASCADE", "DROP TABLE requests CASCADE", "DROP TABLE streams CASCADE",
    "DROP TABLE tenants CASCADE", "ALTER TABLE tenants DROP weight", "DELETE FROM usage_rollups",
    "TRUNCATE requests, streams, payloads"])
def test_damage_and_a_key_choice_discard_no_readable_usage(ledger, restore, dump_file, damage):
    bill_request(ledger, "final", CREATED_TIME - 1, 3)
    run_query(ledger, format_accept("running", CREATED_TIME)
              + format_progress("running", 2, "NULL"))
    finalize_periods(ledger, CREATED_TIME)
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("running", 5))
    bill_request(ledger, "later", CREATED_TIME, 9)
    finalize_periods(ledger, END_TIME)
    run_query(ledger, damage)

    if "DROP" in damage:
        with pytest.raises(RestoreError, match="Pass --unverified-keys"):
            restore(ledger, dump_file)
    ledger = restore(ledger, dump_file, "keep")
    run_query(ledger, "SELECT end_without_owner(streams) FROM streams WHERE ended_at IS NULL")

    assert fetch_usage(ledger) == fetch_usage(ledger, END_TIME) == sum_bills(3, 5, 9)
    assert fetch_usage(ledger, CREATED_TIME) == sum_bills(3)
    assert len(ledger.list_key_ids("acme")) == 1


def test_a_deleted_record_is_resumable_only_if_its_bill_is_known(ledger, restore, dump_file):
    bill_request(ledger, "unchanged", CREATED_TIME - 1, 3)
    bill_request(ledger, "continued", CREATED_TIME, 2)
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("continued", 9) + "TRUNCATE requests, streams, payloads")

    for _ in range(2):
        ledger = restore(ledger, dump_file)

        assert fetch_usage(ledger) == sum_bills(3, 9)
        assert run_query(ledger, "SELECT id FROM streams") == [("unchanged",)]


@mark_known_issue("the usage of a second does not show which of its requests has continued")
def test_a_deleted_record_returns_with_its_whole_bill(ledger, dump_file):
    for request_id in ("unchanged", "continued"):
        bill_request(ledger, request_id, CREATED_TIME, 2)
    ledger.run_command("backup", dump_file)
    run_query(ledger, format_progress("continued", 9) + "TRUNCATE requests, streams, payloads")

    ledger.run_command("restore", dump_file)

    assert fetch_usage(ledger) == sum_bills(2, 9)
    with check_known_issue():
        check_bills(ledger, {"unchanged": 2, "continued": 9})


def test_a_restore_brings_back_lost_payloads(ledger, restore, dump_file):
    bill_request(ledger, "request", CREATED_TIME, 2)
    ledger.run_command("backup", dump_file)
    run_query(ledger, "DROP TABLE payloads")

    assert run_query(restore(ledger, dump_file), "SELECT encode(payload, 'escape') "
                     "FROM get_request(1, 'request', true, true)") == [("prompt",)]


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
@pytest.mark.parametrize("is_migrated", [False, True])
def test_later_bills_reach_a_target_of_an_earlier_release(create_ledger, release, is_migrated):
    latest, target = (load_dump(create_ledger(name), get_released_dump(release))
                      for name in ("new", "old"))
    [(start_time,)] = run_query(target, "SELECT final_time FROM usage_detail")
    end_time = max(int(time.time()), start_time + 86400)
    if is_migrated:
        latest.run_command("tenant", "list")
    # Both copies have issued one id, each to another tenant.
    for copy, names in ((target, ["kept"]), (latest, ["later", "kept"])):
        for tenant_id, name in enumerate(names, 1000):
            run_query(copy, f"""
                INSERT INTO tenants OVERRIDING SYSTEM VALUE
                  VALUES ({tenant_id}, '{name}', -1, -1, 1, false);
                INSERT INTO api_keys VALUES (sha256('{name}'), {tenant_id})""")
    for name, created_time in (("later", end_time - 1), ("kept", end_time - 2),
                               ("kept", start_time - 1000), ("later", end_time)):
        request_id = f"cmpl-{1000 * created_time:012x}{0:020x}"
        bill_request(latest, request_id, created_time, 3, name)
        run_query(latest, f"DELETE FROM streams WHERE id = '{request_id}'; "
                          f"SELECT archive_requests('{{{request_id}}}')")
    finalize_periods(latest, end_time)
    run_query(latest, f"UPDATE archive_state SET retained_since = {start_time - 2000}")

    restore_to_target(latest, target)

    assert run_query(target, "SELECT retained_since FROM archive_state") == [(start_time - 2000,)]
    for name in ("acme", "later", "kept"):
        for report in ("usage", "requests"):
            for bound in (start_time, end_time, end_time + 1):
                arguments = report, "--tenant", name, "--start=0", f"--end={bound}"
                assert target.read_report(*arguments) == latest.read_report(*arguments)
    assert len(target.read_report("requests", "--tenant=kept", "--start=0",
                                  f"--end={end_time}")) == 2


@pytest.mark.parametrize("release", ["0.7.0", None], ids=["earlier_release", "same_release"])
def test_a_later_request_keeps_its_shared_payload(create_ledger, restore, dump_file, release):
    ledger = create_ledger("latest")
    if release:
        load_dump(ledger, get_released_dump(release))
    else:
        ledger.run_command("tenant", "create", "acme")
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "list")
    run_query(ledger, format_accept("request", CREATED_TIME) + """
        UPDATE payloads SET shared_id = 'id' WHERE id = 'request';
        INSERT INTO shared_payloads SELECT 'id', tenant_id, '{request}', ' suffix'
          FROM requests WHERE id = 'request'""")

    [(payload,)] = run_query(restore(ledger, dump_file),
                             "SELECT payload FROM get_request(1, 'request', true, true)")

    assert bytes(payload) == b"prompt suffix"


def test_the_export_is_not_quadratic_in_the_adjustments(ledger, tmp_path):
    run_query(ledger, """
        INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint, prompt_tokens,
                              cached_tokens, prompt_calls, calls_per_token, body_hash)
          SELECT quarter, id, 900 * quarter, 1, 1, 2, 0, 92, 96, ''
          FROM tenants, generate_series(1, 100000) AS quarter;
        INSERT INTO usage_adjustments (tenant_id, start_time, created_time)
          SELECT id, 1e9, 900 * quarter FROM tenants, generate_series(99991, 200000) AS quarter;
        ANALYZE""")

    with open_cursor(ledger) as cursor:
        cursor.execute("SET work_mem = '64kB'; SET statement_timeout = '60s'")
        export = export_ledger(cursor, 5 * 10 ** 8, tmp_path)

    assert len(export.get_path("requests").read_text().splitlines()) == 10
