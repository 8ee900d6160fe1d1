"""The retention values belong to the ledger, and a final period keeps its figures."""

from harness.expectations import assert_error
from harness.ledger import get_ledger
from harness.load import SHORT_BODY, wait_for_status
from harness.program import wait_until

SHORT_FLAGS = ["--resume-window=0.1", "--retention=1s", "--finality-delay=0.1"]
DEFAULT_SECONDS = {"resume_window": 900, "retention": 30 * 86400, "dispute_period": 60 * 86400,
                   "finality_delay": 3600}
# The statements of a 0.7.0 gateway with SHORT_FLAGS.
SHORT_MAINTENANCE = ["SELECT maintain_ledger('12 s', '0.1 s', '1 s', '0.1 s')",
                     "SELECT maintain_archive('0.1 s', '1 s', '0')"]


def read_retention(ledger, *flags):
    return {row["name"]: row["seconds"] for row in ledger.read_report("retention", *flags)}


def wait_for_maintenance(ledger, run_count):
    for _ in range(run_count):
        query = "SELECT observed_at FROM maintenance_clock"
        previous_time = ledger.run_sql(query)
        wait_until(lambda: ledger.run_sql(query) != previous_time, "a run of maintenance")


def test_gateway_with_shorter_values_deletes_nothing(start_cluster):
    cluster = start_cluster()
    request_id = cluster.make_client().open_stream(SHORT_BODY).read_to_end().request_id
    ledger = get_ledger(cluster)
    wait_for_maintenance(ledger, 1)
    cluster.stop()
    cluster.command += [f"--gateway-flag={flag}" for flag in SHORT_FLAGS]
    client = cluster.start().make_client()
    ledger = get_ledger(cluster)

    wait_for_maintenance(ledger, 2)
    for statement in SHORT_MAINTENANCE:
        ledger.run_sql(statement)

    record = client.get_json(f"/v1/requests/{request_id}")
    assert client.resume_stream(request_id).read_to_end().is_done
    assert client.get_json(f"/v1/usage?end_time={record['created']}")["period_status"] == "open"
    assert read_retention(ledger) == DEFAULT_SECONDS
    assert "`moeserve retention` changes the stored value" in cluster.read_logs()


def test_command_changes_the_values_for_running_gateways(start_cluster):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    usage = wait_for_status(client, SHORT_BODY, 200).parse_json()["usage"]

    result = ledger.run_command("retention", "--retention=2s", check=False)
    assert result.returncode == 1 and "at least --resume-window = 900s; got 2s" in result.stderr
    assert read_retention(ledger) == DEFAULT_SECONDS
    expected = DEFAULT_SECONDS | {"resume_window": 1, "retention": 2}
    assert read_retention(ledger, "--resume-window=1", "--retention=2s") == expected
    assert read_retention(ledger, "--dispute-period=0") == expected | {"dispute_period": 0}

    wait_until(lambda: not client.get_json("/v1/requests")["data"], "the deletion of the request")
    assert client.get_json("/v1/usage")["expert_calls"] == usage["expert_calls"]


def test_final_period_never_returns_other_figures(start_cluster):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    [tenant_id] = ledger.run_sql("SELECT id FROM tenants WHERE name = 'tenant-0'")
    [start_time] = map(int, ledger.run_sql(
        "SELECT extract(epoch FROM now() - interval '29 days')::bigint / 900 * 900"))
    ledger.run_sql(f"""INSERT INTO usage_rollups
        SELECT span, {tenant_id}, {start_time + 10} / span * span, 1, 2, 0, 3, 380
        FROM unnest('{{1, 30, 900, 10800, 86400}}'::integer[]) AS span""")
    paths = {offset: f"/v1/usage?end_time={start_time + offset}" for offset in (20, 900, 920)}
    wait_until(lambda: client.get_json(paths[20])["period_status"] == "final", "a final period")
    final_usage = client.get_json(paths[20])
    assert final_usage["expert_calls"] == 380

    ledger.run_sql("SELECT delete_history('28 days', 100)")

    assert "multiple of 900" in assert_error(client.request("GET", paths[20]), 400,
                                             "end_time")["message"]
    assert client.get_json(paths[900]) == client.get_json(paths[920]) == final_usage
    assert client.get_json(f"/v1/usage?start_time={start_time + 20}")["period_status"] == "open"
