"""Shows that the checker can fail: each test falsifies one detail of a real, correct history."""

import copy
import json
import types
from pathlib import Path

import pytest

from faults.check import Checker, add_references
from faults.client import is_successful
from faults.history import read_requests
from faults.probes import find_logged_secrets
from faults.testing import run_harness

RELEASE_EXCERPTS_FILE = Path(__file__).parents[1] / "faults" / "violations-0.4.0.json"


@pytest.fixture(scope="module")
def recorded_history(tmp_path_factory):
    """The flags exclude hedges, retries and migrations, which execute unbilled calls."""
    history = run_harness(tmp_path_factory.mktemp("checker"), "--rate=20", "--duration=6",
                          "--nodes=2", "--behaviors=read", "--orchestrator-flag=--no-hedging",
                          "--orchestrator-flag=--suspect-timeout=60",
                          "--orchestrator-flag=--gap-limit=60", "--faults")
    return types.SimpleNamespace(run=history.run, requests=list(add_references(
        read_requests(history.directory), history.directory / "model")))


@pytest.fixture
def history(recorded_history):
    """A copy, with the `log`, `events`, `tenant` and `row` of one completed stream."""
    history = copy.deepcopy(recorded_history)
    history.record, history.log = next(
        (record, log) for record, _ in history.requests for log in record["exchanges"]
        if is_successful(log) and len(log["events"]) > 8 and "prompt" in record["body"])
    history.events = history.log["events"]
    history.tenant = history.run["tenants"][history.record["tenant"]]
    history.row = next(row for row in history.tenant["rows"]
                       if row["seed"] == history.record["index"])
    return history


def find_violated_rules(history):
    checker = Checker(history.run)
    for record, reference in history.requests:
        checker.check_request(record, reference)
    checker.check_run()
    return set(checker.violations)


def replace_choice_field(event, name, value):
    chunk = json.loads(event[1])
    chunk["choices"][0][name] = value
    event[1] = json.dumps(chunk)


def test_real_history_passes_and_its_billed_calls_equal_executed_calls(history):
    assert history.run["faults"] == [] and history.run["is_uninterrupted"]
    assert find_violated_rules(history) == set()


def test_catches_duplicated_position(history):
    history.events.insert(2, history.events[2])
    assert find_violated_rules(history) == {"duplicate_position"}


def test_catches_gap(history):
    del history.events[2]
    assert "gap" in find_violated_rules(history)


def test_catches_wrong_token(history):
    token_id, = json.loads(history.events[2][1])["choices"][0]["token_ids"]
    replace_choice_field(history.events[2], "token_ids", [token_id ^ 1])
    assert find_violated_rules(history) == {"wrong_token"}


def test_catches_invalid_tls_record(history):
    history.log["tls_error"] = "bad record mac"
    assert find_violated_rules(history) == {"tls_error"}


def test_catches_wrong_text(history):
    replace_choice_field(history.events[2], "text", "?")
    assert find_violated_rules(history) == {"wrong_text"}


def test_catches_missing_last_token(history):
    del history.events[-4]  # The finish_reason, the usage and [DONE] follow it.
    assert "wrong_ending" in find_violated_rules(history)


def test_catches_ending_without_terminal_event(history):
    del history.events[-3:]
    assert "silent_ending" in find_violated_rules(history)


def test_catches_lost_request(history):
    history.tenant["rows"].remove(history.row)
    assert "lost_request" in find_violated_rules(history)


def test_catches_request_that_is_recorded_twice(history):
    history.tenant["rows"].append(history.row | {"id": "cmpl-other"})
    assert "refused_but_recorded" in find_violated_rules(history)


def test_catches_request_that_never_ends(history):
    history.row["status"] = "running"
    assert "no_outcome" in find_violated_rules(history)


@pytest.mark.parametrize("may_be_suspended, code, is_excused", [
    (True, "tenant_suspended", True), (False, "tenant_suspended", False),
    (True, "invalid_api_key", False)])
def test_only_the_suspended_tenant_may_lose_its_access(history, may_be_suspended, code, is_excused):
    error = {"code": code, "retryable": False}
    content = json.dumps({"error": error})
    history.record["may_be_suspended"] = may_be_suspended
    history.record["exchanges"].append(history.log | {
        "kind": "resume", "status": 403, "headers": {}, "events": [], "content": content})
    history.events[-3:] = [(history.log["end_time"], content)]
    history.row |= {"status": "failed", "error": error}
    rules = {"unexpected_status", "wrong_ending", "no_outcome"}
    assert find_violated_rules(history) & rules == (set() if is_excused else rules)


@pytest.mark.parametrize("error", [-1, 1])
def test_catches_bill_that_is_off_by_one_call(history, error):
    history.row["usage"]["expert_calls"] += error
    assert find_violated_rules(history) >= {"wrong_bill", "wrong_usage"}


def test_catches_usage_that_is_off_by_one_call(history):
    history.tenant["usage"]["expert_calls"] += 1
    assert find_violated_rules(history) == {"wrong_usage", "billed_differs_from_executed"}


def test_catches_bill_for_token_that_was_not_delivered(history):
    del history.events[-4:]
    history.log["ending"] = "dropped"
    assert "overbilled" in find_violated_rules(history)


def test_catches_delivered_token_that_is_not_billed(history):
    history.row["usage"]["completion_tokens"] -= 1
    assert "underbilled" in find_violated_rules(history)


def test_catches_token_that_only_a_superseded_connection_delivered(history):
    del history.events[4:]
    history.log["ending"] = "closed"
    history.record["exchanges"].append(history.log | {
        "kind": "resume", "start_time": history.log["end_time"], "events": history.events[:2]})
    history.row["usage"]["completion_tokens"] = 2
    assert "underbilled" in find_violated_rules(history)


def add_gateway_fault(history, kind):
    history.run["faults"] = [{"role": "gateway", "nodes": [f"gateway-{history.log['gateway']}"],
                              "kind": kind, "start_time": history.log["start_time"],
                              "end_time": history.log["end_time"]}]


@pytest.mark.parametrize("kind, is_excused", [("empty_disk", True), ("kill", False)])
def test_only_a_lost_spool_may_leave_the_row_of_a_refused_request(history, kind, is_excused):
    history.record["exchanges"].append(history.log | {"status": 503, "headers": {}, "events": []})
    history.tenant["rows"].append(history.row | {"id": "cmpl-other"})
    add_gateway_fault(history, kind)
    assert ("refused_but_recorded" in find_violated_rules(history)) != is_excused


def find_billing_violations(history, billed_count, faults=(), unread_count=0, **fields):
    """The client reads a token at each of the times 100 to 103, and closes at 103.1.

    Each fault is (node, kind, start_time, end_time), where the node "gateway" is the client's.
    """
    events = [(min(100 + index, 103), data) for index, (_, data) in enumerate(history.events)]
    history.log |= {"events": events[:4], "unread": {"events": events[4:4 + unread_count]},
                    "start_time": 99, "end_time": 103.1, "ending": "closed"} | fields
    history.record["exchanges"] = [history.log]
    history.row["usage"]["completion_tokens"] = billed_count
    history.run["faults"] = [
        {"role": node, "nodes": [node.replace("gateway", f"gateway-{history.log['gateway']}")],
         "kind": kind, "start_time": start_time, "end_time": end_time}
        for node, kind, start_time, end_time in faults]
    return find_violated_rules(history) & {"overbilled", "underbilled"}


@pytest.mark.parametrize("fields", [{}, {"is_aborted": True}, {"ending": "timeout"}])
@pytest.mark.parametrize("kind", ["freeze", "partition", "kill"])
@pytest.mark.parametrize("billed_count, expected_rules", [(5, set()), (6, {"overbilled"})])
def test_nothing_excuses_a_bill_above_what_the_tcp_stack_received(
        history, fields, kind, billed_count, expected_rules):
    assert find_billing_violations(history, billed_count, [("gateway", kind, 103, 110)],
                                   unread_count=1, **fields) == expected_rules


@pytest.mark.parametrize("excess, expected_rules", [
    (-1, {"underbilled"}), (0, set()), (1, {"overbilled"})])
@pytest.mark.parametrize("received_text, token_count", [
    (b"abc", 1), (b"abc\\", 1), (b"abc\\n", 2), (b"abc\\n\xc3", 4), (b"abc\\n\xc3\xa9 lon", 5),
    (b"abc\\n\xc3\xa9 long", 6), (b'abc\\n\xc3\xa9 long"', 7)])
def test_part_of_a_body_is_billed_exactly_the_tokens_of_its_text(
        history, received_text, token_count, excess, expected_rules):
    reference = next(result for record, result in history.requests if record is history.record)
    reference |= {"text": "abc\né long",
                  "token_bytes": [b"abc", b"\n", b"", b"\xc3", b"\xa9", b" long", b""]}
    unread = {"events": [],
              "partial_content": [(101, '{"text":"'), (102, received_text.decode("latin-1"))]}
    assert find_billing_violations(history, token_count + excess, events=[],
                                   unread=unread) == expected_rules


LEDGER_OUTAGE = ("postgres", "freeze", 101.5, 120)


@pytest.mark.parametrize("faults, fields, least_count", [
    ([], {}, 4),
    ([], {"is_aborted": True}, 3),
    ([], {"is_aborted": True, "end_time": 103.4}, 4),
    ([], {"is_aborted": True, "end_time": 103.4, "unread_count": 1}, 5),
    ([("gateway", "drop_inbound", 102.2, 110)], {}, 2),
    ([("gateway", "partition", 100, 101.9)], {}, 4),
    ([("gateway", "drop_outbound", 102.2, 110)], {}, 4),
    ([("gateway", "freeze", 102.2, 110)], {}, 4),
    ([("gateway", "kill", 103.1, 110)], {}, 2),
    ([("gateway", "kill", 104.4, 110)], {}, 4),
    ([("gateway", "kill", 90, 98)], {}, 4),
    ([LEDGER_OUTAGE, ("gateway", "drain", 103.1, 110)], {}, 4),
    ([LEDGER_OUTAGE, ("gateway", "kill", 104.4, 110)], {}, 4),
    ([("gateway", "empty_disk", 104.4, 110)], {}, 4),
    ([LEDGER_OUTAGE, ("gateway", "empty_disk", 104.4, 110)], {}, 1)])
@pytest.mark.parametrize("deficit, expected_rules", [(0, set()), (1, {"underbilled"})])
def test_only_a_hidden_lost_or_destroyed_acknowledgement_lowers_a_bill(
        history, faults, fields, least_count, deficit, expected_rules):
    assert find_billing_violations(history, least_count - deficit, faults,
                                   **fields) == expected_rules


@pytest.mark.parametrize("name, expected_rule", [
    ("reset_of_a_stream", "overbilled"), ("reset_before_the_response", "overbilled"),
    ("kill_without_ledger", "underbilled"), ("drain_without_ledger", "underbilled"),
    ("unbilled_prefix", "foreign_prefix")])
def test_catches_wrong_bills_of_release_0_4_0(history, name, expected_rule):
    """Each excerpt has unedited requests, rows and faults of a run of that release."""
    excerpt = json.loads(RELEASE_EXCERPTS_FILE.read_text())[name]
    history.requests = excerpt["requests"]
    history.run["faults"] = excerpt["faults"]
    history.run["tenants"][history.requests[0][0]["tenant"]]["rows"] = excerpt["rows"]
    assert find_violated_rules(history) & {"overbilled", "underbilled", "foreign_prefix"} == {
        expected_rule}


@pytest.mark.parametrize("status, is_frozen, call_difference, is_excused", [
    ("cancelled", True, -96, True), ("cancelled", True, 96, False),
    ("cancelled", False, -96, False), ("completed", True, -96, False)])
def test_only_a_faulty_gateway_may_raise_the_bill_of_a_cancelled_request(
        history, status, is_frozen, call_difference, is_excused):
    history.row["status"] = status
    report = copy.deepcopy(history.row)
    report["usage"]["expert_calls"] += call_difference
    history.record["exchanges"].append(
        history.log | {"kind": "cancel", "events": [], "content": json.dumps(report)})
    if is_frozen:
        add_gateway_fault(history, "freeze")
    assert ("outcome_changed" in find_violated_rules(history)) != is_excused


@pytest.mark.parametrize("source_fields, is_excused", [
    ({}, True), ({"shared_count": 63}, False), ({"tenant_offset": 1}, False),
    ({"cached_count": 64}, False), ({"billed_count": 0}, False), ({"delay": 1000}, False),
    ({"prompt_length": 60, "billed_count": 5}, True),
    ({"prompt_length": 60, "billed_count": 4}, False)])
def test_cached_prefix_needs_an_earlier_request_of_the_tenant_that_paid_for_it(
        history, source_fields, is_excused):
    def add_source(shared_count=64, tenant_offset=0, cached_count=0, billed_count=1, delay=-1,
                   prompt_length=65):
        tokens = [7] * shared_count + [8]
        reference = history.requests[0][1] | {"token_ids": tokens[prompt_length:] + [9] * 300}
        row = copy.deepcopy(history.row) | {"seed": -1}
        row["usage"] |= {"completion_tokens": billed_count,
                         "prompt_tokens_details": {"cached_tokens": cached_count}}
        tenant = (history.record["tenant"] + tenant_offset) % len(history.run["tenants"])
        history.run["tenants"][tenant]["rows"].append(row)
        log = history.log | {"start_time": history.log["start_time"] + delay}
        history.requests.append((history.record | {
            "index": -1, "tenant": tenant, "body": {"prompt": tokens[:prompt_length]},
            "exchanges": [log]}, reference))

    add_source(**source_fields)
    history.record["body"]["prompt"] = [7] * 65
    history.row["usage"]["prompt_tokens_details"]["cached_tokens"] = 64
    assert ("foreign_prefix" in find_violated_rules(history)) != is_excused


@pytest.mark.parametrize("deficit, tenant_offset, omitted_count, is_excused", [
    (0, 0, 0, True), (1, 0, 0, False), (1, 1, 0, True), (1, 0, 1, True)])
def test_next_turn_must_not_pay_for_its_history(history, deficit, tenant_offset, omitted_count,
                                                is_excused):
    history.record["body"]["prompt"] = [7] * 100
    history_length = 100 + history.row["usage"]["completion_tokens"]
    row = copy.deepcopy(history.row) | {"seed": -1}
    row["usage"]["prompt_tokens_details"]["cached_tokens"] = history_length - 1 - deficit
    tenant = (history.record["tenant"] + tenant_offset) % len(history.run["tenants"])
    history.run["tenants"][tenant]["rows"].append(row)
    history.requests.append((history.record | {
        "index": -1, "tenant": tenant, "body": {"prompt": [7] * (history_length + 5)},
        "previous_turn": {"index": history.record["index"], "time": history.log["end_time"] + 1,
                          "token_count": history_length - 100 - omitted_count}},
        history.requests[0][1]))
    assert ("repaid_history" in find_violated_rules(history)) != is_excused


def test_catches_usage_that_omits_a_finished_stream(history):
    assert history.run["usage_samples"]
    history.run["usage_samples"].append((history.record["tenant"], history.run["end_time"], 0))
    assert find_violated_rules(history) == {"stale_usage"}


def test_catches_resume_of_a_cancelled_request(history):
    history.record["exchanges"].append(history.log | {
        "kind": "cancel", "events": [], "end_time": history.log["start_time"] - 1,
        "content": json.dumps(history.row | {"status": "cancelled"})})
    assert "resumed_after_cancel" in find_violated_rules(history)


def test_catches_wrong_logprobs(history):
    replace_choice_field(history.events[2], "logprobs", {"token_logprobs": [0]})
    assert find_violated_rules(history) == {"wrong_logprobs"}


def test_catches_token_after_the_finish_reason(history):
    history.events[-4], history.events[-3] = history.events[-3], history.events[-4]
    assert find_violated_rules(history) == {"token_after_end"}


def test_catches_chunk_of_another_request(history):
    history.events[2][1] = json.dumps(json.loads(history.events[2][1]) | {"id": "cmpl-other"})
    assert find_violated_rules(history) == {"request_id"}


def test_catches_client_that_never_reads_the_end(history):
    del history.events[4:]
    history.log["ending"] = "timeout"
    assert "never_completed" in find_violated_rules(history)


def test_catches_status_that_contradicts_the_stream(history):
    history.row["status"] = "cancelled"
    assert "wrong_status" in find_violated_rules(history)


def test_catches_idempotency_key_with_two_rows(history):
    history.record["idempotency_key"] = "key"
    history.tenant["rows"].append(history.row | {"id": "cmpl-other"})
    assert "duplicate_request" in find_violated_rules(history)


def test_catches_history_that_lacks_a_request(history):
    history.run["request_count"] += 1
    assert find_violated_rules(history) == {"incomplete_history"}


def test_catches_row_that_no_client_sent(history):
    history.tenant["rows"].append(history.row | {"seed": -1})
    assert "unknown_row" in find_violated_rules(history)


@pytest.mark.parametrize("kind, status, expected_rule", [
    ("foreign_call", 200, "unexpected_status"), ("post", 429, "throttled_without_quota")])
def test_catches_wrong_http_status(history, kind, status, expected_rule):
    record = next(record for record, _ in history.requests if record["tenant"] == 0)
    record["exchanges"].append(history.log | {"kind": kind, "status": status, "events": []})
    assert find_violated_rules(history) == {expected_rule}


@pytest.mark.parametrize("fields, expected_rule", [
    ({"exit_status": -11}, "crash"), ({"is_reported": False}, "unreported_damage"),
    ({"is_recovered": False}, "ledger_not_recovered")])
def test_catches_node_that_mishandles_a_fault(history, fields, expected_rule):
    add_gateway_fault(history, "drain")
    history.run["faults"][0] |= fields
    assert find_violated_rules(history) == {expected_rule}


def test_catches_node_that_never_rejoins(history):
    history.run["status_after"]["nodes"][0]["state"] = "unreachable"
    assert "lost_node" in find_violated_rules(history)


@pytest.mark.parametrize("index, excess", [(0, 1), (1, 2 << 20)], ids=["reserved", "resident"])
def test_catches_kv_memory_above_its_budget(history, index, excess):
    sample = history.run["kv_samples"][0]
    sample[index] = sample[-1] + excess
    assert find_violated_rules(history) == {"kv_memory_exceeded"}


@pytest.mark.parametrize("secret", ["tenant-key", "ledger-password", "東京"])
def test_catches_secret_in_a_log(history, tmp_path, secret):
    log_file = tmp_path / "gateway.log"
    log_file.write_text(f"level=info\nlevel=error detail={secret}\n", encoding="utf-8")
    history.run["logged_secrets"] = list(find_logged_secrets(
        {"admin_key": "admin-key", "metrics_password": "metrics-password",
         "ledger_url": "postgresql://moeserve:ledger-password@127.0.0.1/moeserve",
         "processes": [{"name": "gateway-0", "log_file": log_file}]}, ["tenant-key"]))
    assert history.run["logged_secrets"] == ["gateway-0:2"]
    assert find_violated_rules(history) == {"logged_secret"}


def test_catches_memory_that_is_never_released(history):
    history.run["release_time"] = float("inf")
    assert find_violated_rules(history) == {"unreleased_memory"}


def test_catches_session_that_outlives_its_client(history):
    history.run["session_release_seconds"]["cancel"] = float("inf")
    assert find_violated_rules(history) == {"leaked_stream"}


def test_catches_refusal_without_retry_hint(history):
    history.record["exchanges"].insert(0, history.log | {
        "status": 503, "headers": {}, "events": [],
        "content": json.dumps({"error": {"code": "overloaded", "retryable": True}})})
    assert find_violated_rules(history) == {"no_retry_hint"}


def test_catches_tenant_above_its_rate_quota(history):
    history.run["tenants"][-1]["usage"]["expert_calls"] += 10**9
    assert "quota_exceeded" in find_violated_rules(history)
