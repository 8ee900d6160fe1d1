"""A bill exceeds its monthly cap by less than one delivery, and the whole cap can be spent."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.client import Client, Stream
from harness.expectations import count_expert_calls
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.load import (NO_ADMISSION_LIMITS, freeze_processes, kill_processes,
                          wait_for_health, wait_for_record)
from harness.program import wait_until

CAP = 20000
STREAM_COUNT = 8
FIRST_TOKEN_CALLS = count_expert_calls(2, 0, 1)
DAY_SECONDS = 86400
# The previous month stays open.
LATE_FINALITY_FLAG = f"--finality-delay={70 * DAY_SECONDS}"
MAINTENANCE_LOCK = "SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));"


def make_body(index, **fields):
    return {"prompt": [1, 900 + index], "max_tokens": 4000, "ignore_eos": True} | fields


def create_clients(cluster, cap=CAP):
    """Returns a client of one new tenant on each gateway."""
    name = f"capped-{time.monotonic_ns()}"
    client = cluster.create_tenant(name, monthly_expert_calls=cap, expert_calls_per_second=None)
    return name, [Client(url, client.api_key) for url in cluster.read_description()["gateways"]]


def set_cap(cluster, name, cap):
    cluster.make_admin_client().request(
        "PUT", f"/admin/tenants/{name}", {"monthly_expert_calls": cap}).parse_json()


def open_streams(cluster, clients, **fields):
    """No stream has a token before all are accepted."""
    with freeze_processes(cluster.get_pids("expert-host")):
        return [clients[index % len(clients)].open_stream(make_body(index, **fields))
                for index in range(STREAM_COUNT)]


def read_streams(streams):
    with ThreadPoolExecutor(len(streams)) as executor:
        return list(executor.map(Stream.read_to_end, streams))


def assert_ended_at_cap(streams):
    assert {stream.error["code"] for stream in streams} == {"insufficient_quota"}


def read_settled_calls(client, query=""):
    wait_until(lambda: all(record["status"] != "running"
                           for record in client.get_json("/v1/requests")["data"]), "settlements")
    return client.get_json(f"/v1/usage{query}")["expert_calls"]


def move_to_previous_month(cluster):
    """Backdates all requests and usage, and returns the start of this month."""
    ledger = get_ledger(cluster)
    month_start = int(ledger.run_sql("SELECT get_month_start()")[0])
    shift = (int(time.time()) - month_start) // DAY_SECONDS * DAY_SECONDS + DAY_SECONDS
    ledger.run_sql(f"""BEGIN; {MAINTENANCE_LOCK} SELECT roll_up_usage();
        UPDATE requests SET created_time = created_time - {shift};
        UPDATE usage_rollups SET start_time = start_time - {shift}; COMMIT""")
    return month_start


def read_monthly_calls(client, month_start):
    return (read_settled_calls(client, f"?end_time={month_start}"),
            read_settled_calls(client, f"?start_time={month_start}"))


def test_streams_of_all_gateways_spend_exactly_the_cap(cluster):
    _, clients = create_clients(cluster)

    streams = read_streams(open_streams(cluster, clients))

    assert_ended_at_cap(streams)
    assert CAP <= read_settled_calls(clients[0]) < CAP + FIRST_TOKEN_CALLS


@pytest.mark.parametrize("prompt_count", [1, 3])
def test_one_body_crosses_the_cap(cluster, prompt_count):
    _, clients = create_clients(cluster)
    body = make_body(0, prompt=[[1, 900]] * prompt_count, max_tokens=120 // prompt_count)
    body_calls = prompt_count * count_expert_calls(2, 0, body["max_tokens"])

    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        responses = list(executor.map(lambda index: clients[index % 2].complete(body),
                                      range(STREAM_COUNT)))

    assert sorted(response.status for response in responses) == [200] * 2 + [429] * 6
    assert read_settled_calls(clients[0]) == 2 * body_calls


@mark_known_issue("a delivery is granted whole while the cap has one call left")
def test_body_that_is_larger_than_the_cap_keeps_the_cap(cluster):
    _, [client, _] = create_clients(cluster)

    client.complete(make_body(0, max_tokens=300))

    calls = read_settled_calls(client)
    with check_known_issue():
        assert calls < CAP + FIRST_TOKEN_CALLS


def resume_undelivered_stream(cluster, clients, last_position):
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = clients[0].open_stream(make_body(0))
        stream.close()
    wait_for_record(clients[0], stream.request_id, "failed")  # It has released its grant.
    return clients[1].request(
        "GET", f"/v1/requests/{stream.request_id}/stream?starting_after={last_position}")


def test_resume_cannot_claim_tokens_past_the_cap(cluster):
    _, clients = create_clients(cluster)
    assert count_expert_calls(2, 0, 210) > CAP + FIRST_TOKEN_CALLS

    response = resume_undelivered_stream(cluster, clients, last_position=209)

    assert b"insufficient_quota" in response.content and b'"position"' not in response.content
    assert read_settled_calls(clients[0]) < CAP + FIRST_TOKEN_CALLS


def test_resume_that_races_its_owner_gets_no_token_past_the_cap(cluster):
    _, clients = create_clients(cluster)
    with freeze_processes(cluster.get_pids("expert-host")):
        stream = clients[0].open_stream(make_body(0))
        stream.close()

    response = clients[1].request(
        "GET", f"/v1/requests/{stream.request_id}/stream?starting_after=400")

    assert b"insufficient_quota" in response.content or b"rate_limit_exceeded" in response.content
    assert b'"position"' not in response.content
    assert read_settled_calls(clients[0]) < CAP + FIRST_TOKEN_CALLS


@mark_known_issue("a resume's positions count as reserved until its replay has reached them all")
def test_resume_far_past_the_cap_is_not_retryable(start_cluster):
    # A token takes at least 24 ms, so the replay outlasts the 3 s for a resume's first grant.
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.001"])
    _, clients = create_clients(cluster, cap=1000)

    response = resume_undelivered_stream(cluster, clients, last_position=3900)

    error = response.parse_json(429)["error"]
    assert read_settled_calls(clients[0]) < 1000 + FIRST_TOKEN_CALLS
    with check_known_issue():
        assert error["code"] == "insufficient_quota"


@pytest.mark.parametrize("old_cap", [None, 10**12])
def test_new_cap_applies_to_running_streams(cluster, old_cap):
    name, clients = create_clients(cluster, old_cap)
    with freeze_processes(cluster.get_pids("expert-host")):
        streams = [client.open_stream(make_body(0)) for client in clients]
        set_cap(cluster, name, CAP)
        wait_until(lambda: cluster.make_admin_client(1).get_json(
            f"/admin/tenants/{name}")["monthly_expert_calls"] == CAP, "the cap on gateway 1")

    assert_ended_at_cap(read_streams(streams))

    assert CAP <= read_settled_calls(clients[0]) < CAP + FIRST_TOKEN_CALLS


def test_killed_gateway_leaves_no_reservation(start_cluster):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    _, clients = create_clients(cluster)
    with freeze_processes(cluster.get_pids("expert-host")):
        with contextlib.closing(clients[0].open_stream(make_body(0))):
            kill_processes(cluster.get_pids("gateway")[:1])

    assert_ended_at_cap([clients[1].open_stream(make_body(1)).read_to_end()])

    assert CAP <= clients[1].get_json("/v1/usage")["expert_calls"] < CAP + FIRST_TOKEN_CALLS


def test_spool_that_is_replayed_after_its_grant_expired_keeps_the_cap(start_cluster):
    cluster = start_cluster(
        orchestrator_flag=NO_ADMISSION_LIMITS,
        gateway_flag=["--finality-delay=1", "--resume-window=1", "--settlement-timeout=1"])
    _, [client] = create_clients(cluster)
    ledger = get_ledger(cluster)
    [spool_file] = cluster.data_directory.glob("spool/*/*")
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = client.open_stream(make_body(0, max_tokens=20))
            outage.enter_context(cluster.freeze_postgres())
            # No checkpoint waits in PostgreSQL's socket, because the connection is stalled.
            wait_until(lambda: client.request("GET", "/health").status == 503, "the outage")
        assert len(stream.read_to_end().positions) == 20
        late_file = spool_file.rename(cluster.directory / spool_file.name)
        # The orchestrator has the replica of the spool.
        pids = cluster.get_pids("orchestrator") + cluster.get_pids("gateway")
        kill_processes(pids)
        wait_until(lambda: not any(map(psutil.pid_exists, pids)), "their exits")
    wait_for_health(client)
    ledger.run_sql("SELECT end_without_owner(streams) FROM streams")  # As the lease's expiry does.
    wait_until(lambda: ledger.run_sql("SELECT count(*) FROM grants") == ["0"], "the grant's expiry")
    assert_ended_at_cap([client.open_stream(make_body(1)).read_to_end()])
    spent_calls = read_settled_calls(client)
    assert spent_calls < CAP + FIRST_TOKEN_CALLS

    late_file.rename(spool_file)

    assert wait_for_record(client, stream.request_id, "completed")["usage"]["expert_calls"] == (
        count_expert_calls(2, 0, 20))
    month_end = ledger.run_sql("SELECT get_month_bound(get_month_start(), 1)")[0]
    assert read_monthly_calls(client, month_end) == (spent_calls, count_expert_calls(2, 0, 20))


def test_resumes_of_the_previous_month_spend_exactly_the_new_cap(start_cluster):
    cluster = start_cluster(gateway_flag=LATE_FINALITY_FLAG, orchestrator_flag=NO_ADMISSION_LIMITS)
    name, [client] = create_clients(cluster)
    streams = read_streams(open_streams(cluster, [client]))
    previous_calls = read_settled_calls(client)

    def wait_for_state(state):
        admin = cluster.make_admin_client()
        wait_until(lambda: admin.get_json(f"/admin/tenants/{name}")["state"] == state, state)

    wait_for_state("cap_reached")
    month_start = move_to_previous_month(cluster)
    wait_for_state("active")

    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        responses = list(executor.map(lambda stream: client.request(
            "GET", f"/v1/requests/{stream.request_id}/stream"), streams))

    assert all(b"insufficient_quota" in response.content for response in responses)
    monthly_calls = read_monthly_calls(client, month_start)
    assert monthly_calls[0] == previous_calls
    assert CAP <= monthly_calls[1] < CAP + FIRST_TOKEN_CALLS


def test_stream_of_the_previous_month_spends_exactly_the_cap_across_an_outage(start_cluster):
    cluster = start_cluster(gateways=2, gateway_flag=LATE_FINALITY_FLAG,
                            orchestrator_flag=NO_ADMISSION_LIMITS)
    _, [client, other_client] = create_clients(cluster)
    # The previous month has 60% of its cap.
    client.open_stream(make_body(0, max_tokens=125)).read_to_end()
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            first = client.open_stream(make_body(1))
            month_start = move_to_previous_month(cluster)
            stream = other_client.resume_stream(first.request_id)
            first.close()
            outage.enter_context(cluster.freeze_postgres())
        time.sleep(3)

    assert_ended_at_cap([stream.read_to_end()])

    monthly_calls = read_monthly_calls(client, month_start)
    assert CAP <= monthly_calls[1] < CAP + FIRST_TOKEN_CALLS
    assert monthly_calls[0] == count_expert_calls(2, 0, 125)


def test_lower_usage_lifts_the_cap_at_once(start_cluster):
    """No gateway keeps a count of its own, which would outlast a change of the ledger."""
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    _, [client] = create_clients(cluster, cap=1000)
    assert_ended_at_cap([client.open_stream(make_body(0)).read_to_end()])
    read_settled_calls(client)

    get_ledger(cluster).run_sql(f"""BEGIN; {MAINTENANCE_LOCK} DELETE FROM usage_deltas;
        DELETE FROM usage_rollups; UPDATE tenants SET is_cap_reached = false; COMMIT""")
    time.sleep(1)  # Within which a change of a tenant reaches every gateway.

    assert client.complete(make_body(1, max_tokens=2)).status == 200


def test_follower_does_not_reserve_the_calls_that_its_owner_needs(start_cluster):
    """The first attempt's grant is for one token, and reserves the whole cap."""
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS)
    _, clients = create_clients(cluster, cap=FIRST_TOKEN_CALLS)
    body, headers = make_body(0, max_tokens=5), {"Idempotency-Key": "a"}
    ledger = get_ledger(cluster)

    with ThreadPoolExecutor(len(clients)) as executor:
        with freeze_processes(cluster.get_pids("expert-host")):
            futures = []
            for epoch, client in enumerate(clients, start=1):
                futures.append(executor.submit(client.complete, body, headers))
                wait_until(lambda: ledger.run_sql("SELECT epoch FROM streams") == [str(epoch)],
                           f"epoch {epoch}")

    assert futures[0].result().parse_json() == futures[1].result().parse_json()
    assert read_settled_calls(clients[0]) == count_expert_calls(2, 0, 5)
