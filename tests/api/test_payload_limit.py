"""The limits on the payload bytes and the records that tenants store in the ledger."""

from harness.ledger import get_ledger
from harness.program import wait_until

STOP_STRINGS = [f"{index:x}" * 256 for index in range(16)]
BODY = {"prompt": "Hi", "max_tokens": 1, "seed": 1, "stop": STOP_STRINGS}


def wait_for_roll_up(ledger, table):
    wait_until(lambda: ledger.run_sql(f"SELECT count(*) FROM {table}") == ["0"], "the roll-up")


def test_tenant_at_its_limit_gets_429_until_its_payloads_expire(start_cluster):
    cluster = start_cluster(gateways=2, gateway_flag="--max-tenant-payload-size=40KiB")
    client, headers = cluster.make_client(), {"Idempotency-Key": "a"}
    first = client.complete(BODY, headers).parse_json()
    # Each request counts as about 5 KiB, so only both gateways together reach the limit.
    for index in range(7):
        cluster.make_client(gateway=index % 2).complete(BODY).parse_json()
    ledger = get_ledger(cluster)
    wait_for_roll_up(ledger, "payload_changes")

    refusal = client.complete(BODY | {"prompt": ["Hi", "Ho"]})

    assert refusal.parse_json(429)["error"]["retryable"] and "Retry-After" in refusal.headers
    assert "--max-tenant-payload-size" in refusal.parse_json(429)["error"]["message"]
    assert len(client.get_json("/v1/requests")["data"]) == 8
    assert client.complete(BODY, headers).parse_json() == first
    assert client.resume_stream(first["id"]).read_to_end().is_done
    cluster.make_client(tenant=1).complete(BODY).parse_json()
    ledger.run_sql("UPDATE streams SET ended_at = ended_at - interval '1 hour'")
    wait_until(lambda: client.complete(BODY).status == 200, "the deletion of the payloads")


def test_burst_between_two_maintenance_runs_keeps_the_limit(start_cluster):
    cluster = start_cluster(gateway_flag="--max-tenant-payload-size=40KiB")
    client = cluster.make_client()
    get_ledger(cluster).run_sql("""BEGIN;
        SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));
        CREATE OR REPLACE FUNCTION roll_up_payload_changes(row_limit integer DEFAULT NULL)
          RETURNS integer LANGUAGE sql RETURN 0;
        COMMIT""")

    statuses = [client.complete(BODY).status for _ in range(10)]

    assert statuses == [200] * 8 + [429] * 2


def test_large_tenant_is_refused_first_at_the_total_limit(start_cluster):
    cluster = start_cluster(gateway_flag="--max-total-payload-size=72KiB")
    ledger = get_ledger(cluster)

    def fill_share(client):
        for count in range(20):
            wait_for_roll_up(ledger, "payload_changes")
            response = client.complete(BODY | {"prompt": ["Hi"] * 8})
            if response.status != 200:
                assert "--max-total-payload-size" in response.parse_json(429)["error"]["message"]
                return count

    # An array counts as 13 KiB. The first tenant passes 36 KiB, and the second half of the rest.
    assert [fill_share(cluster.make_client(tenant=index)) for index in range(2)] == [3, 2]


def test_tenant_is_refused_at_its_daily_limit(start_cluster):
    cluster = start_cluster(gateway_flag="--max-tenant-daily-requests=3")
    client, ledger = cluster.make_client(), get_ledger(cluster)
    client.complete(BODY | {"prompt": ["Hi"] * 3}).parse_json()
    wait_for_roll_up(ledger, "usage_deltas")
    # The day may end during the test.
    ledger.run_sql("""INSERT INTO usage_rollups
        SELECT span_seconds, tenant_id, start_time + 86400, requests, 0, 0, 0, 0
        FROM usage_rollups WHERE span_seconds = 86400""")

    refusal = client.complete(BODY).parse_json(429)["error"]

    assert "--max-tenant-daily-requests" in refusal["message"] and refusal["retryable"]
    cluster.make_client(tenant=1).complete(BODY).parse_json()
    ledger.run_sql("UPDATE usage_rollups SET start_time = start_time - 3 * 86400")
    client.complete(BODY).parse_json()


def test_array_stores_its_parameters_once_and_is_repeated_from_them(cluster):
    client = cluster.create_tenant()
    body = BODY | {"prompt": [f"Prompt {index}" for index in range(32)], "max_tokens": 3}
    headers = {"Idempotency-Key": "a"}

    first = client.complete(body, headers).parse_json()

    assert client.complete(body, headers).parse_json() == first
    [stored_size] = get_ledger(cluster).run_sql(
        "SELECT (SELECT sum(length(payload)) FROM payloads) "
        "+ (SELECT sum(length(payload)) FROM shared_payloads)")
    assert int(stored_size) < 2 * len("".join(STOP_STRINGS))
