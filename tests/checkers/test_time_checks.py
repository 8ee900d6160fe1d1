"""Shows that each time rule can fail, and what it allows, on histories with chosen times."""

import json

import pytest

from faults import cap_checks, time_checks
from faults.history import FaultLog, Request
from faults.quota_checks import StreamQuotaCheck
from faults.time_bounds import TimeBounds
from faults.workload import TENANT_LIMITS

TOKEN_COUNT = 10
GAP_SECONDS = 0.01
TOKEN_CHOICE = {"token_ids": [7], "text": "", "logprobs": None, "finish_reason": None}


def make_exchange(kind, start_time, positions=(), waits=None, error_code=None, **fields):
    """Returns the log of a connection. `waits` maps a position to the seconds before its token."""
    events, time = [], start_time
    for position in positions:
        time += (waits or {}).get(position, GAP_SECONDS)
        events.append((time, json.dumps({"position": position, "choices": [TOKEN_CHOICE]})))
    if error_code:
        events.append((time, json.dumps({"error": {"code": error_code}})))
    return {"kind": kind, "gateway": 0, "starting_after": min(positions, default=0) - 1,
            "start_time": start_time, "header_time": start_time + GAP_SECONDS / 2, "status": 200,
            "headers": {"x-request-id": "id"}, "events": events, "content": None,
            "ending": "complete", "end_time": time} | fields


def make_stream(waits=None, **fields):
    return make_exchange("post", 100, range(TOKEN_COUNT), waits, **fields)


def make_fault(node, kind, start_time, end_time):
    return {"role": node.rpartition("-")[0] or node, "nodes": [node], "kind": kind,
            "address": node, "start_time": start_time, "end_time": end_time}


def make_request(*exchanges, billed_count=TOKEN_COUNT, **fields):
    record = {"exchanges": exchanges, "body": {"stream": True}, "behavior": "read",
              "idempotency_key": "key", "tenant": 0} | fields
    return Request(record, {"token_ids": [7] * TOKEN_COUNT},
                   [{"id": "id", "usage": {"completion_tokens": billed_count}}])


def find_violated_rules(*exchanges, faults=(), overloaded_seconds=(), **fields):
    return {rule for rule, _ in time_checks.check_request_times(
        TimeBounds(FaultLog(list(faults)), overloaded_seconds), make_request(*exchanges, **fields))}


@pytest.mark.parametrize("node, waits, expected_rules", [
    (None, {0: 0.9, 3: 0.45}, set()),
    (None, {0: 1.1}, {"first token (no fault)"}),
    (None, {3: 0.55}, {"gap (no fault)"}),
    ("controller-0", {3: 0.55}, {"gap (controller)"}),
    ("postgres", {3: 0.55}, {"gap (postgres)"}),
    ("gateway-1", {3: 0.55}, {"gap (gateway)"}),
    ("expert-host-0", {3: 0.55}, {"gap (expert-host)"}),
    ("orchestrator-0", {0: 4.9, 3: 4.9}, set()),
    ("orchestrator-0", {0: 5.1}, {"first token (orchestrator)"}),
    ("orchestrator-0", {3: 5.1}, {"gap (orchestrator)"})])
def test_limit_of_a_wait_depends_on_the_fault(node, waits, expected_rules):
    faults = [make_fault(node, "freeze", 100, 120)] if node else []
    assert find_violated_rules(make_stream(waits), faults=faults) == expected_rules


@pytest.mark.parametrize("seconds, expected_rules", [(2.9, set()),
                                                     (3.1, {"first token (no fault)"})])
def test_first_token_limit_grows_with_the_prompt(seconds, expected_rules):
    assert find_violated_rules(make_stream({0: seconds}),
                               body={"stream": True, "prompt": [7] * 3000}) == expected_rules


def test_stream_that_starts_after_the_loss_of_an_orchestrator_must_be_good():
    assert find_violated_rules(
        make_stream({3: 0.55}), faults=[make_fault("orchestrator-0", "kill", 97, 110)]) == {
            "gap (other orchestrator)"}


@pytest.mark.parametrize("second, waits, expected_rules", [
    (98, {0: 4.9}, set()),
    (97, {0: 1.1}, {"first token (no fault)"}),
    (100, {0: 5.1, 3: 0.55}, {"first token (overload)", "gap (no fault)"})])
def test_overload_may_delay_only_the_first_token(second, waits, expected_rules):
    assert find_violated_rules(make_stream(waits), overloaded_seconds=[second]) == expected_rules


@pytest.mark.parametrize("comment_times, expected_rules", [([102, 104], []),
                                                           ([102], ["keep-alive"])])
def test_silent_stream_needs_comments(comment_times, expected_rules):
    request = make_request(make_stream({3: 4.9}, comment_times=comment_times))
    assert [rule for rule, _ in time_checks.check_keep_alive(
        TimeBounds(FaultLog([])), request)] == expected_rules


def test_silence_until_the_timeout_is_a_gap():
    stream = make_exchange("post", 100, range(4), ending="timeout", end_time=112)
    assert find_violated_rules(stream) == {"gap (no fault)"}


@pytest.mark.parametrize("waits, expected_rules", [
    ({2: 4.9, 6: 4.9}, set()),
    ({3: 0.2, 6: 4.9}, set()),  # A short gap does not use up the allowance.
    ({2: 5.1}, {"first token (resume)"}),
    ({6: 5.1}, {"gap (resume)"}),
    ({4: 0.55, 6: 0.55}, {"gap (no fault)"}),
    ({7: 0.55}, {"gap (no fault)"})])  # No checkpoint holds position 6, so none waits after it.
def test_resume_may_wait_once_for_its_replay(waits, expected_rules):
    first = make_exchange("post", 100, range(6), ending="dropped")
    resume = make_exchange("resume", 101, range(2, TOKEN_COUNT), waits)
    assert find_violated_rules(first, resume) == expected_rules


@pytest.mark.parametrize("fields, expected_rule", [
    ({"header_time": 106.1}, "status"),
    ({"status": None, "header_time": None, "ending": "timeout", "end_time": 113}, "no_response")])
def test_catches_resume_that_waits_for_its_status(fields, expected_rule):
    resume = make_exchange("resume", 101, **fields)
    assert find_violated_rules(make_stream(), resume) == {expected_rule}


def test_catches_non_streaming_request_without_response():
    post = make_exchange("post", 100, status=None, header_time=None, ending="timeout", end_time=160)
    assert find_violated_rules(post, body={}) == {"no_response"}


@pytest.mark.parametrize("pause_seconds, repeat_fields, expected_rules", [
    (7, {}, set()),
    (8, {}, {"gap (after pause)"}),
    (7, {"status": 429, "events": []}, {"gap (no fault)"}),
    (7, {"waits": {8: 0.55, 9: 2}}, {"gap (no fault)"})])  # The owner's own gaps.
def test_keyed_connection_may_pause_only_while_another_owns_the_request(
        pause_seconds, repeat_fields, expected_rules):
    repeat = make_exchange("post", 100.03, range(TOKEN_COUNT), **(
        {"waits": dict.fromkeys(range(TOKEN_COUNT), 0.25)} | repeat_fields))
    assert find_violated_rules(make_stream({3: pause_seconds}), repeat) == expected_rules


@pytest.mark.parametrize("takeover_time, pause_seconds, expected_rules", [
    (100.35, 3, set()), (100.35, 5.1, {"gap (after pause)"}), (100.1, 3, {"gap (no fault)"})])
def test_pause_may_start_just_after_a_takeover_that_delivers_nothing(
        takeover_time, pause_seconds, expected_rules):
    silent_owner = make_exchange("post", takeover_time, end_time=106)
    assert find_violated_rules(make_stream({0: 0.4, 1: pause_seconds}),
                               silent_owner) == expected_rules


def test_owner_is_not_excused_by_a_paused_connection():
    paused = make_stream({1: 3})
    owner = make_exchange("post", 100.02, range(TOKEN_COUNT), {5: 2})
    assert find_violated_rules(paused, owner) == {"gap (no fault)"}


@pytest.mark.parametrize("seconds, node, expected_rules", [
    (5.9, "postgres", set()),
    (6.1, "postgres", {"refusal without ledger"}),
    (0.1, "controller-0", {"refused_without_overload"})])
def test_refusal_needs_a_cause_and_is_prompt(seconds, node, expected_rules):
    refusal = make_exchange("post", 100, status=503, header_time=100 + seconds)
    assert find_violated_rules(
        refusal, faults=[make_fault(node, "freeze", 99, 110)]) == expected_rules


@pytest.mark.parametrize("seconds, expected_rules", [(10.9, []),
                                                     (11.1, ["refusal without ledger"])])
def test_refusal_may_wait_for_the_failover_of_a_replicated_ledger(seconds, expected_rules):
    bounds = TimeBounds(FaultLog([make_fault("postgres", "freeze", 99, 120)]), is_replicated=True)
    request = make_request(make_exchange("post", 100, status=503, header_time=100 + seconds))
    assert [rule for rule, _ in time_checks.check_request_times(bounds, request)] == expected_rules


@pytest.mark.parametrize("faults", [[], [make_fault("gateway-0", "partition", 99, 111)]])
def test_catches_a_401_for_a_new_key(faults):
    request = make_request(make_exchange("post", 100, status=401))
    assert "unexpected_status" in dict(cap_checks.check_progress(request, FaultLog(faults), None))


def test_catches_late_acceptance_without_a_ledger():
    assert find_violated_rules(make_exchange("post", 100, header_time=111.1), faults=[
        make_fault("postgres", "freeze", 99, 110)]) == {"status without ledger"}


@pytest.mark.parametrize("node, kind, error_code, expected_rules", [
    ("postgres", "kill", "ledger_unavailable", set()),
    ("postgres", "kill", "no_orchestrator", {"interrupted"}),
    ("expert-host-0", "kill_all", "experts_unavailable", {"interrupted"})])
def test_error_event_needs_a_cause(node, kind, error_code, expected_rules):
    assert find_violated_rules(make_stream(error_code=error_code),
                               faults=[make_fault(node, kind, 99, 110)]) == expected_rules


def make_throttled_post(**fields):
    return make_exchange("post", 99.9, error_code="rate_limit_exceeded", end_time=100.3) | fields


@pytest.mark.parametrize("tenant, body, expected_rules", [
    (-1, {"logprobs": 2}, set()), (0, {"logprobs": 2}, {"interrupted"}), (-1, {}, {"interrupted"})])
def test_only_a_follower_with_logprobs_may_be_throttled(tenant, body, expected_rules):
    assert find_violated_rules(make_throttled_post(), make_stream(), tenant=tenant,
                               body={"stream": True} | body) == expected_rules


@pytest.mark.parametrize("throttled, other", [
    (make_throttled_post(kind="resume"), make_stream()),
    (make_throttled_post(), make_exchange("post", 100, range(TOKEN_COUNT - 1))),
    (make_throttled_post(), make_exchange("post", 101, range(TOKEN_COUNT)))])
def test_quota_ends_no_stream_of_an_owner(throttled, other):
    assert "interrupted" in find_violated_rules(throttled, other, tenant=-1,
                                                body={"stream": True, "logprobs": 2})


@pytest.mark.parametrize("other_count, expected_rules", [(0, ["interrupted"]), (1, [])])
def test_follower_is_throttled_only_with_all_slots_taken(other_count, expected_rules):
    check = StreamQuotaCheck(FaultLog([]))
    check.add_request(make_request(make_throttled_post(), make_stream(), tenant=-2,
                                   body={"stream": True, "logprobs": 2}))
    for _ in range(other_count):
        check.add_request(make_request(make_stream(), tenant=-2))
    assert [rule for rule, _ in check.check(gateway_count=1)] == expected_rules


@pytest.mark.parametrize("may_reach_cap, wait_seconds, other_gap, faults, expected_rules", [
    (False, 0.6, 0, [], {"gap (no fault)"}),
    (True, 4.9, 0, [], set()),
    (True, 6, 0, [], {"wait for a free grant"}),
    (True, 6, 3, [], set()),
    (False, 20, 0, [make_fault("postgres", "freeze", 100, 115)], set()),
    (True, 30, 0, [make_fault("postgres", "freeze", 100, 115)], {"wait for a free grant"}),
    (True, 70, 0, [make_fault("gateway-1", "empty_disk", 100, 101)], {"wait for a grant"})])
def test_capped_stream_waits_only_while_a_grant_is_held(may_reach_cap, wait_seconds, other_gap,
                                                        faults, expected_rules):
    request = make_request(make_stream({3: wait_seconds}), may_reach_cap=may_reach_cap)
    request.capped_requests = [request, make_request(make_stream({3: other_gap}))]
    assert expected_rules == {rule for rule, _ in time_checks.check_request_times(
        TimeBounds(FaultLog(faults)), request)}


@pytest.mark.parametrize("kind", ["kill", "partition"])
@pytest.mark.parametrize("start_time, expected_rules", [(101, set()), (101.1, {"checkpoint age"})])
def test_checkpoint_is_at_most_one_second_old(kind, start_time, expected_rules):
    assert find_violated_rules(make_stream(), billed_count=4, faults=[
        make_fault("gateway-0", kind, start_time, 110)]) == expected_rules


@pytest.mark.parametrize("lookup_time, faults, expected_rules", [
    (101.2, [], {"outcome after disconnect"}),
    (130, [make_fault("gateway-0", "kill", 100, 110)], set()),
    (130.2, [make_fault("gateway-0", "kill", 100, 110)], {"outcome after gateway loss"})])
def test_request_without_a_client_ends(lookup_time, faults, expected_rules):
    lookup = make_exchange("lookup", lookup_time, content='{"status": "running"}')
    assert find_violated_rules(make_stream(), lookup, faults=faults) == expected_rules
    refusal = make_exchange("resume", lookup_time - 1.05, status=409, gateway=1)
    assert find_violated_rules(make_stream(), refusal, lookup, faults=faults) == expected_rules


@pytest.mark.parametrize("lookup_time, expected_rules", [(103.5, set()),
                                                         (103.7, {"outcome after disconnect"})])
def test_stream_of_a_rebooted_client_ends_after_the_next_keep_alive(lookup_time, expected_rules):
    lookup = make_exchange("lookup", lookup_time, content='{"status": "running"}')
    assert find_violated_rules(make_stream(), lookup, behavior="reboot") == expected_rules


def test_catches_stream_that_outlives_its_cancel():
    assert find_violated_rules(make_stream(end_time=101.1), make_exchange("cancel", 100.05),
                               behavior="cancel") == {"end after cancel"}


@pytest.mark.parametrize("election_time, expected_rules", [(104.9, []), (105.1, ["election"])])
def test_standby_leads_within_five_seconds(election_time, expected_rules):
    bounds = TimeBounds(FaultLog([make_fault("controller-0", "freeze", 100, 115)]))
    leaders = [(100.1, "controller-0"), (election_time, "controller-1")]
    assert [rule for rule, _ in time_checks.check_elections(bounds, leaders)] == expected_rules


def test_catches_late_release_of_memory():
    run = {"session_release_seconds": {"cancel": 1.3, "disconnect": 1.2}, "idle_timeout": 60,
           "release_time": 161.1}
    assert [rule for rule, _ in time_checks.check_release_times(TimeBounds(None), run, 100)] == [
        "KV release after cancel", "release of idle memory"]


def test_catches_tenant_above_its_stream_quota():
    tenant, limits = next(entry for entry in enumerate(TENANT_LIMITS) if entry[1]["max_streams"])
    check = StreamQuotaCheck(FaultLog([]))
    for _ in range(limits["max_streams"] + 1):
        check.add_request(make_request(make_stream(), tenant=tenant))
    assert [rule for rule, _ in check.check(gateway_count=1)] == ["quota_exceeded"]
    assert not list(check.check(gateway_count=2))


@pytest.mark.parametrize("suspension, faults, expected_rules", [
    ((100, 103), [], set()),
    ((99, 103), [], {"end after suspension"}),
    ((98, 99.9), [], set()),
    ((99, 103), [make_fault("gateway-0", "freeze", 99, 100)], set())])
def test_suspension_ends_a_stream(suspension, faults, expected_rules):
    violations = time_checks.check_suspension_time(
        TimeBounds(FaultLog(faults), ()), make_request(make_stream()), [suspension])

    assert {rule for rule, _ in violations} == expected_rules


@pytest.mark.parametrize("active_period, faults, expected_rules", [
    ((99.1, 103), [], set()),
    ((98.9, 103), [], {"refusal after suspension"}),
    ((95, 99.9), [], set()),
    ((98.9, 103), [make_fault("postgres", "freeze", 99, 100)], set())])
def test_refusals_end_after_a_suspension(active_period, faults, expected_rules):
    content = json.dumps({"error": {"code": "tenant_suspended", "retryable": False}})
    request = make_request(make_exchange("post", 100, status=403, content=content),
                           make_exchange("lookup", 102, content=content), may_be_suspended=True)

    violations = time_checks.check_unsuspension_time(
        TimeBounds(FaultLog(faults), ()), request, [active_period])

    assert {rule for rule, _ in violations} == expected_rules
