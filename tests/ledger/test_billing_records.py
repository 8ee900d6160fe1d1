"""Tests what an operator needs to defend a bill: listings, caps, imports and deletions."""

import concurrent.futures
import csv
import json
import time

import pytest

from harness.client import Client
from harness.expectations import count_expert_calls
from harness.load import NO_ADMISSION_LIMITS, wait_for_health, wait_for_status
from harness.program import run_moeserve, wait_until
from harness.replication import open_session

BODY = {"prompt": "Hello", "max_tokens": 4, "seed": 1}
ARCHIVED_ROW_COUNT = 2500
CAP_DELAY_SECONDS = 4


def run_admin(cluster, *arguments, check=True):
    return run_moeserve(*arguments, "--cluster", cluster.description_file, check=check)


def run_admin_json(cluster, *arguments):
    return json.loads(run_admin(cluster, *arguments, "--json").stdout)


def run_sql(cluster, statement):
    with open_session(cluster.read_description()["ledger_url"]) as session:
        return session.run_sql(statement)


def test_spending_of_a_revoked_key_can_be_found(cluster):
    owner = cluster.create_tenant("leak")
    admin = cluster.make_admin_client()
    leaked = admin.request("POST", "/admin/tenants/leak/keys").parse_json(201)
    own_stream = owner.open_stream(BODY).read_to_end()
    stream = Client(admin.base_url, leaked["api_key"]).open_stream(BODY).read_to_end()
    key_id = leaked["key_id"]

    run_admin(cluster, "tenant", "revoke-key", "leak", key_id)

    for keys in (run_admin_json(cluster, "tenant", "list-keys", "leak", "--include-revoked"),
                 admin.get_json("/admin/tenants/leak/keys?include_revoked=true")["data"]):
        assert [key["key_id"] for key in keys if key.get("revoked_at")] == [key_id]
    [record] = admin.get_json(f"/admin/tenants/leak/requests?key_id={key_id}")["data"]
    assert (record["id"], record["key_id"]) == (stream.request_id, key_id)
    text = run_admin(cluster, "requests", "--tenant=leak", "--format=csv").stdout
    assert admin.request("GET", "/admin/tenants/leak/requests?format=csv").content == text.encode()
    assert {row["id"]: int(row["expert_calls"]) for row in csv.DictReader(text.splitlines())} == {
        item.request_id: item.usage["expert_calls"] for item in (stream, own_stream)}
    totals = run_admin_json(cluster, "requests", "--tenant=leak", "--sum-by-key")
    assert [row["expert_calls"] for row in totals if row["key_id"] == key_id] == [
        stream.usage["expert_calls"]]
    assert owner.request("GET", "/admin/tenants/leak/requests").status == 401
    assert owner.request("GET", f"/v1/requests?key_id={key_id}").status == 400
    assert admin.request("GET", "/admin/tenants/leak/requests?key_id=%ff").status == 400


def test_last_month_is_listed_and_survives_a_restore(start_cluster, tmp_path):
    cluster = start_cluster()
    created_time = int(time.time()) - 45 * 86400
    run_sql(cluster, f"""INSERT INTO requests
      SELECT 'cmpl-{created_time * 1000:012x}' || left(md5(n::text), 20),
             (SELECT id FROM tenants WHERE name = 'tenant-0'),
             {created_time} + n / 7, 0, 0, 1, 0, 0, 96, 1, 'completed', NULL, NULL, NULL, ''
      FROM generate_series(1, {ARCHIVED_ROW_COUNT}) AS n""")
    wait_until(lambda: run_sql(cluster, "SELECT count(*) FROM requests") == ["0"], "the archiving")
    run_admin(cluster, "backup", tmp_path / "dump")
    run_admin(cluster, "tenant", "create", "capped", "--monthly-expert-calls=5")
    run_admin(cluster, "tenant", "delete", "tenant-1")
    tenants = run_admin_json(cluster, "tenant", "list")

    run_admin(cluster, "restore", tmp_path / "dump")

    rows = run_admin_json(cluster, "requests", "--tenant=tenant-0")
    assert len({row["id"] for row in rows}) == len(rows) == ARCHIVED_ROW_COUNT
    assert run_admin_json(cluster, "tenant", "list") == tenants
    client = cluster.make_client()
    wait_for_health(client)
    assert client.get_json(f"/v1/requests/{rows[0]['id']}")["usage"]["expert_calls"] == 96
    assert client.request("GET", f"/v1/requests/{rows[0]['id']}/stream").status == 410
    assert "warning" not in client.get_json(f"/v1/requests?start_time={created_time}")


def test_old_month_is_final_and_past_retention(cluster, client):
    page = wait_until(lambda: client.get_json("/v1/requests?end_time=1600000000").get("warning"),
                      "the first maintenance")

    assert "past retention" in page
    assert page in run_admin(cluster, "requests", "--tenant=tenant-0", "--month=2020-01").stderr
    for month, expected_status in (("2020-01", "final"), ("2999-01", "open")):
        table = run_admin(cluster, "usage", f"--month={month}").stdout
        assert table.split()[-1] == expected_status


def test_monthly_cap_refuses_without_a_retry_hint(cluster):
    client = cluster.create_tenant("capped", monthly_expert_calls=1)
    client.open_stream(BODY).read_to_end()

    wait_for_status(client, BODY, 429)

    response = client.complete(BODY)
    error = response.parse_json(429)["error"]
    assert error["code"] == error["type"] == "insufficient_quota" and not error["retryable"]
    assert response.headers["x-should-retry"] == "false" and "retry-after" not in response.headers
    assert client.get_json("/v1/usage")["expert_calls"] > 0
    admin = cluster.make_admin_client()
    settings = admin.get_json("/admin/tenants/capped")
    assert settings["state"] == "cap_reached"
    admin.request("PUT", "/admin/tenants/capped", settings | {"monthly_expert_calls": 10**9})
    assert client.complete(BODY).status == 200


def test_monthly_cap_ends_a_running_stream(start_cluster):
    cluster = start_cluster(expert_host_flag=["--fault-delay=20ms", "--fault-delay-fraction=1"])
    client = cluster.create_tenant(monthly_expert_calls=1)

    stream = client.open_stream(BODY | {"max_tokens": 4000, "ignore_eos": True}).read_to_end()

    assert stream.error["code"] == "insufficient_quota"
    wait_until(lambda: client.get_json("/v1/usage")["completion_tokens"] == len(stream.positions),
               "the bill of the delivered tokens")
    assert client.get_json(f"/v1/requests/{stream.request_id}")["error"] == stream.error


def read_token_times(stream):
    token_times = []
    while event := stream.read_event():
        if "position" in event:
            token_times.append(time.monotonic())
    stream.close()
    return token_times


def test_monthly_cap_ends_the_streams_of_all_gateways_within_4_seconds(start_cluster):
    """The two prompts together exceed the cap. Each gateway alone reaches it only after 28 s."""
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay=4ms", "--fault-delay-fraction=1"])
    prompt_size = 400
    api_key = cluster.create_tenant(
        monthly_expert_calls=count_expert_calls(prompt_size, 0, 300)).api_key
    streams = [Client(url, api_key).open_stream(
        {"prompt": [900 + index] * prompt_size, "max_tokens": 1000, "ignore_eos": True})
        for index, url in enumerate(cluster.read_description()["gateways"])]

    with concurrent.futures.ThreadPoolExecutor() as executor:
        stream_times = list(executor.map(read_token_times, streams))

    assert {stream.error["code"] for stream in streams} == {"insufficient_quota"}
    crossing_time = max(token_times[0] for token_times in stream_times)
    assert max(token_times[-1] for token_times in stream_times) - crossing_time < CAP_DELAY_SECONDS


def test_deletion_removes_keys_and_prompts_and_keeps_bills(cluster):
    client = cluster.create_tenant("former")
    stream = client.open_stream(BODY).read_to_end()

    response = cluster.make_admin_client().request("DELETE", "/admin/tenants/former")

    assert response.parse_json()["state"] == "deleted"
    assert client.complete(BODY).status == 401
    query = f"SELECT id FROM payloads FULL JOIN streams USING (id) WHERE id = '{stream.request_id}'"
    wait_until(lambda: not run_sql(cluster, query), "the deletion of the prompt")
    for command in ("usage", "requests"):
        [row] = run_admin_json(cluster, command, "--tenant=former")
        assert row["expert_calls"] == stream.usage["expert_calls"]


def test_import_is_atomic_and_repeatable(cluster, tmp_path):
    path = tmp_path / "tenants.csv"
    text = "\ufeffName;Max Streams;Weight\r\nnew-1;10;1,5\r\n;;\r\nnew-2;;\r\n"
    tenants = run_admin_json(cluster, "tenant", "list")
    path.write_text(text + "TENANT-0;1;1\r\n")
    assert "letter case" in run_admin(cluster, "tenant", "import", path, check=False).stderr
    assert run_admin_json(cluster, "tenant", "list") == tenants
    path.write_text(text)

    rows = run_admin_json(cluster, "tenant", "import", path)

    assert [(row["name"], row["max_streams"], row["weight"]) for row in rows] == [
        ("new-1", 10, 1.5), ("new-2", 256, 1)]
    wait_for_status(Client(cluster.make_client().base_url, rows[1]["api_key"]), BODY, 200)
    path.write_text(run_admin(cluster, "tenant", "list", "--format=csv").stdout)
    assert not any(row["api_key"] for row in run_admin_json(cluster, "tenant", "import", path))
    assert run_admin(cluster, "tenant", "list", "--format=csv").stdout == path.read_text()


def test_clusters_of_two_models_share_keys_and_bills(start_cluster, tmp_path):
    old_cluster = start_cluster()
    (tmp_path / "url").write_text(old_cluster.read_description()["ledger_url"])
    url_flag = f"--ledger-url-file={tmp_path / 'url'}"

    new_cluster = start_cluster(seed=2, controller_flag=url_flag, gateway_flag=url_flag)

    api_key = old_cluster.read_description()["tenants"][0]["api_key"]
    call_count = 0
    for cluster in (old_cluster, new_cluster):
        client = Client(cluster.make_client().base_url, api_key)
        stream = client.open_stream(BODY).read_to_end()
        assert stream.text == cluster.run_reference([BODY])[0]["text"]
        call_count += stream.usage["expert_calls"]
        assert client.get_json("/v1/usage")["expert_calls"] == call_count


@pytest.mark.parametrize("flag, expected_text", [
    ("--retention=90", "90d for days"),
    ("--dispute-period=60", "60d for days"),
    ("--retention=18m", "months in days"),
    ("--dispute-period=3M", "months in days"),
    ("--retention=3min", "at least --resume-window = 900s; got 180s"),
    ("--retention=0.1 Hours", "got 360s"),
    ("--drain-timeout=3mo", "--drain-timeout: must be a duration"),
])
def test_harmful_durations_are_refused(cluster, flag, expected_text):
    command = cluster.get_processes("gateway")[0]["command"]
    arguments = [item for item in command[1:] if not item.startswith("--drain-timeout")]
    result = run_moeserve(*arguments, flag, check=False)
    assert result.returncode != 0 and expected_text in result.stderr


def test_state_is_cap_reached_as_soon_as_a_request_is_refused(cluster):
    admin = cluster.make_admin_client()
    states = []
    for index in range(5):  # Maintenance can run between a refusal and the next call.
        client = cluster.create_tenant(f"spent-{index}", monthly_expert_calls=1)
        client.open_stream(BODY).read_to_end()
        wait_for_status(client, BODY, 429)
        states.append(admin.get_json(f"/admin/tenants/spent-{index}")["state"])

    assert set(states) == {"cap_reached"}
