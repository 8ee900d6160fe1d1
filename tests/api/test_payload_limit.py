"""A tenant cannot store more payload bytes in the ledger than --max-tenant-payload-size."""

from harness.ledger import get_ledger
from harness.program import wait_until

STOP_STRINGS = [f"{index:x}" * 256 for index in range(16)]
BODY = {"prompt": "Hi", "max_tokens": 1, "seed": 1, "stop": STOP_STRINGS}


def test_tenant_at_its_limit_gets_429_until_its_payloads_expire(start_cluster):
    cluster = start_cluster(gateways=2, gateway_flag="--max-tenant-payload-size=40KiB")
    client, headers = cluster.make_client(), {"Idempotency-Key": "a"}
    first = client.complete(BODY, headers).parse_json()
    # Each request counts as about 5 KiB, so only both gateways together reach the limit.
    for index in range(7):
        cluster.make_client(gateway=index % 2).complete(BODY).parse_json()
    ledger = get_ledger(cluster)
    wait_until(lambda: ledger.run_sql("SELECT count(*) FROM payload_changes") == ["0"],
               "the totals")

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
