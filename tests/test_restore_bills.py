"""The bills of final periods after particular sequences of dumps and restores."""

import time

import pytest

from harness.known_issues import check_known_issue, mark_known_issue
from test_later_changes import carry_changes, load_dump, open_cursor

PROMPT_CALLS, CALLS_PER_TOKEN = 92, 96


def run_query(ledger, statement):
    with open_cursor(ledger) as cursor:
        cursor.execute(statement)
        return cursor.fetchall() if cursor.description else None


def accept_request(ledger, request_id, created_time):
    run_query(ledger, f"""
        INSERT INTO requests (id, tenant_id, created_time, seed, model_fingerprint, prompt_tokens,
                              cached_tokens, prompt_calls, calls_per_token, body_hash)
          SELECT '{request_id}', id, {created_time}, 1, 1, 2, 0, {PROMPT_CALLS},
                 {CALLS_PER_TOKEN}, '' FROM tenants""")


def bill_tokens(ledger, request_id, token_count):
    run_query(ledger, f"UPDATE requests SET status = 'failed' WHERE id = '{request_id}'; "
                      f"SELECT bill_after_resume_window('{request_id}', {token_count}, false)")


def finalize_periods(ledger, final_time):
    run_query(ledger, f"SELECT roll_up_usage(); UPDATE usage_detail SET final_time = {final_time}")


def fetch_usage(ledger, end_time=1 << 32):
    [usage] = run_query(ledger, f"SELECT usage.* FROM tenants, get_usage(id, 0, {end_time}) usage")
    return [count or 0 for count in usage]


def check_bills(ledger, token_counts):
    """`token_counts` has None for a request without a bill."""
    assert dict(run_query(ledger, "SELECT id, billed_tokens FROM requests")) == token_counts
    counts = list(filter(None, token_counts.values()))
    assert fetch_usage(ledger) == [len(counts), 2 * len(counts), 0, sum(counts),
                                   PROMPT_CALLS * len(counts) + CALLS_PER_TOKEN * sum(counts)]


@pytest.mark.parametrize("is_new_ledger", [False, True])
@pytest.mark.parametrize("is_past_retention", [False, True])
def test_a_newer_dump_completes_the_bill_of_an_older_one(
        create_ledger, tmp_path, is_new_ledger, is_past_retention):
    ledger = create_ledger("first")
    ledger.run_command("tenant", "create", "acme")
    created_time = int(time.time()) - 100
    accept_request(ledger, "request", created_time)
    ledger.run_command("backup", tmp_path / "older")
    bill_tokens(ledger, "request", 9)
    ledger.run_command("backup", tmp_path / "newer")
    if is_new_ledger:
        ledger = create_ledger("new")
        ledger.run_command("tenant", "list")
        finalize_periods(ledger, created_time + 1)
    ledger.run_command("restore", tmp_path / "older", "--unverified-keys=keep")
    bill_tokens(ledger, "request", 2)
    finalize_periods(ledger, created_time + 1)
    if is_past_retention:
        run_query(ledger, "DELETE FROM requests; "
                          f"UPDATE archive_state SET retained_since = {created_time + 1}")

    for _ in range(2):
        ledger.run_command("restore", tmp_path / "newer", "--unverified-keys=keep")

        check_bills(ledger, {"request": 9})


def test_a_newer_dump_keeps_its_checkpoint(create_ledger, dump_file):
    ledger = create_ledger("first")
    ledger.run_command("tenant", "create", "acme")
    created_time = int(time.time()) - 100
    accept_request(ledger, "request", created_time)
    ledger.run_command("backup", dump_file)
    run_query(ledger, "UPDATE requests SET reported_tokens = 9")
    ledger.run_command("backup", dump_file.with_name("newer"))
    ledger.run_command("restore", dump_file)
    bill_tokens(ledger, "request", 2)
    finalize_periods(ledger, created_time + 1)

    ledger.run_command("restore", dump_file.with_name("newer"))
    bill_tokens(ledger, "request", 2)

    check_bills(ledger, {"request": 9})


def test_undoing_a_foreign_dump_returns_the_final_usage(create_ledger, tmp_path):
    ledger, other = create_ledger("own"), create_ledger("other")
    for copy in (ledger, other):
        copy.run_command("tenant", "create", "acme")
    created_time = int(time.time()) - 100
    accept_request(ledger, "request", created_time)
    bill_tokens(ledger, "request", 9)
    ledger.run_command("backup", tmp_path / "own.dump")
    for copy in (ledger, other):
        finalize_periods(copy, created_time + 1)
    other.run_command("backup", tmp_path / "other.dump")
    final_usage = fetch_usage(ledger, created_time + 1)

    for name in ("other.dump", "own.dump"):
        ledger.run_command("restore", tmp_path / name, "--unverified-keys=keep")

    assert fetch_usage(ledger, created_time + 1) == final_usage


@pytest.mark.parametrize("method", ["dump", "point_in_time"])
def test_an_adjusted_request_is_billed_once_without_its_usage_by_second(
        create_ledger, dump_file, method):
    ledger = create_ledger("first")
    ledger.run_command("tenant", "create", "acme")
    end_time = int(time.time()) // 900 * 900 - 900
    accept_request(ledger, "request", end_time - 100)
    finalize_periods(ledger, end_time)
    ledger.run_command("backup", dump_file)
    bill_tokens(ledger, "request", 9)
    finalize_periods(ledger, end_time + 1)
    run_query(ledger, f"UPDATE usage_detail SET start_time = {end_time}")

    if method == "point_in_time":
        latest, ledger = ledger, load_dump(create_ledger("target"), dump_file)
        carry_changes(latest, ledger, start_time=end_time)
    else:
        ledger.run_command("restore", dump_file)

    check_bills(ledger, {"request": 9})


def expire_records(ledger, end_time):
    finalize_periods(ledger, end_time)
    run_query(ledger, f"DELETE FROM requests; UPDATE archive_state SET retained_since = {end_time}")


def test_a_foreign_dump_adds_to_a_final_period_until_it_is_undone(create_ledger, tmp_path):
    created_time = int(time.time()) - 100
    for name, token_count in (("other", 5), ("own", 9)):
        ledger = create_ledger(name)
        ledger.run_command("tenant", "create", "acme")
        accept_request(ledger, name, created_time)
        bill_tokens(ledger, name, token_count)
        finalize_periods(ledger, created_time + 1)
        ledger.run_command("backup", tmp_path / f"{name}.dump")

    for name, expected in [("other", {"own": 9, "other": 5})] * 2 + [("own", {"own": 9})]:
        ledger.run_command("restore", tmp_path / f"{name}.dump", "--unverified-keys=keep")

        check_bills(ledger, expected)
        assert fetch_usage(ledger, created_time + 1) == fetch_usage(ledger)


@pytest.mark.parametrize("is_new_ledger", [False, True])
def test_different_requests_without_records_need_an_empty_ledger(
        create_ledger, tmp_path, is_new_ledger):
    ledger = create_ledger("first")
    ledger.run_command("tenant", "create", "acme")
    created_time = int(time.time()) - 100
    for name in ("older", "newer"):
        accept_request(ledger, name, created_time)
        bill_tokens(ledger, name, 9)
        ledger.run_command("backup", tmp_path / name)
    if is_new_ledger:
        ledger = create_ledger("new")
    ledger.run_command("restore", tmp_path / "older", "--unverified-keys=keep")
    expire_records(ledger, created_time + 1)
    usage = fetch_usage(ledger)

    result = ledger.run_command("restore", tmp_path / "newer", check=False)

    assert result.returncode == 1
    assert "tenant acme" in result.stderr and "into an empty ledger" in result.stderr
    assert fetch_usage(ledger) == usage
    run_query(ledger, "DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    ledger.run_command("restore", tmp_path / "newer", "--unverified-keys=keep")
    check_bills(ledger, {"older": 9, "newer": 9})


def bill_on_different_branches(ledger, tmp_path):
    """Returns the requests' creation time. The dump `newer` has the discarded branch."""
    ledger.run_command("tenant", "create", "acme")
    created_time = int(time.time()) - 100
    for request_id in ("first", "second"):
        accept_request(ledger, request_id, created_time)
        bill_tokens(ledger, request_id, 1)
    ledger.run_command("backup", tmp_path / "older")
    bill_tokens(ledger, "first", 5)
    ledger.run_command("backup", tmp_path / "newer")
    ledger.run_command("restore", tmp_path / "older")
    bill_tokens(ledger, "second", 9)
    return created_time


@pytest.mark.parametrize("method", ["dump", "point_in_time"])
@pytest.mark.parametrize("is_past_retention", [False, True])
def test_a_restore_warns_if_it_can_only_compare_sums(
        create_ledger, tmp_path, caplog, method, is_past_retention):
    ledger = create_ledger("first")
    end_time = bill_on_different_branches(ledger, tmp_path) + 1
    (expire_records if is_past_retention else finalize_periods)(ledger, end_time)

    if method == "point_in_time":
        latest, ledger = ledger, load_dump(create_ledger("target"), tmp_path / "newer")
        carry_changes(latest, ledger)
        output = caplog.text
    else:
        output = ledger.run_command("restore", tmp_path / "newer").stderr

    assert ("may stay unbilled" in output) == is_past_retention
    if not is_past_retention:
        check_bills(ledger, {"first": 5, "second": 9})


@mark_known_issue("without the records, a restore can only compare the sums of two requests")
def test_expired_requests_keep_the_bills_of_different_branches(create_ledger, tmp_path):
    ledger = create_ledger("first")
    expire_records(ledger, bill_on_different_branches(ledger, tmp_path) + 1)

    ledger.run_command("restore", tmp_path / "newer")

    usage = fetch_usage(ledger)
    with check_known_issue():
        assert usage[3] == 5 + 9
