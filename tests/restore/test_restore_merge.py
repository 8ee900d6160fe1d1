"""What `moeserve restore` keeps of the ledger that it replaces: ids, keys, bills and streams."""

import shutil
import subprocess
import time

import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.ledger import get_ledger
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          wait_for_record, wait_for_status)
from harness.program import REPOSITORY_ROOT, wait_until

PRIVATE_BODY = {"prompt": list(range(300, 600)), "max_tokens": 2, "ignore_eos": True}


def read_tenant_ids(ledger):
    return dict(row.split("|") for row in ledger.run_sql("SELECT name, id FROM tenants"))


def insert_sequential_tenants(ledger, names):
    """Gives the tenants the ids 1, 2, ..., as releases up to 0.6.0 did."""
    ledger.run_command("tenant", "list")
    for tenant_id, name in enumerate(names, 1):
        ledger.run_sql("INSERT INTO tenants OVERRIDING SYSTEM VALUE "
                       f"VALUES ({tenant_id}, '{name}', -1, -1, 1, false)")


def add_key(cluster, name):
    [key] = get_ledger(cluster).read_report("tenant", "add-key", name)
    return Client(cluster.read_description()["gateways"][0], key["api_key"])


def complete_request(client):
    """Returns the id of a request once it is billed."""
    request_id = wait_for_status(client, SHORT_BODY, 200).parse_json()["id"]
    wait_for_record(client, request_id, "completed")
    return request_id


def erase_usage(ledger):
    ledger.run_sql("BEGIN; SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance')); "
                   "DELETE FROM streams; DELETE FROM payloads; DELETE FROM requests; "
                   "DELETE FROM usage_deltas; DELETE FROM usage_rollups; COMMIT")


def list_all_keys(ledger, name):
    return ledger.read_report("tenant", "list-keys", name, "--include-revoked")


def test_a_running_cluster_never_takes_one_tenant_for_another(start_cluster, dump_file):
    old, new = start_cluster(), start_cluster()
    insert_sequential_tenants(get_ledger(old), ["alpha", "beta", "gamma"])
    insert_sequential_tenants(get_ledger(new), ["beta", "gamma", "delta"])
    old_clients = {name: add_key(old, name) for name in ["alpha", "beta", "gamma"]}
    request_ids = {name: complete_request(client) for name, client in old_clients.items()}
    get_ledger(old).run_command("backup", dump_file)
    beta = add_key(new, "beta")
    wait_for_record(beta, wait_for_status(beta, PRIVATE_BODY, 200).parse_json()["id"], "completed")
    ledger = get_ledger(new)
    # The prompt stays in the prefix cache, but only a ledger without usage takes the dump.
    erase_usage(ledger)
    previous_ids = read_tenant_ids(ledger)

    ledger.run_command("restore", dump_file, "--unverified-keys=keep")

    assert read_tenant_ids(ledger).items() > previous_ids.items()
    for name, request_id in request_ids.items():
        assert ledger.read_report("usage", "--tenant", name) == \
            get_ledger(old).read_report("usage", "--tenant", name)
        assert [row["id"] for row in ledger.read_report("requests", "--tenant", name)] == \
            [request_id]
    alpha = Client(beta.base_url, old_clients["alpha"].api_key)
    usage = wait_for_status(alpha, PRIVATE_BODY, 200).parse_json()["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == 0


def test_a_dumped_tenant_does_not_get_the_id_of_an_emptied_ledger(create_ledger, dump_file):
    source, target = create_ledger("source"), create_ledger("target")
    insert_sequential_tenants(source, ["dumped"])
    insert_sequential_tenants(target, ["dropped"])
    source.run_command("backup", dump_file)
    target.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")

    target.run_command("restore", dump_file)

    assert read_tenant_ids(target)["dumped"] != "1"


def test_names_that_differ_only_in_case_stay_two_tenants(create_ledger, dump_file):
    source, target = create_ledger("source"), create_ledger("target")
    source.run_command("tenant", "create", "acme")
    source.run_command("backup", dump_file)
    target.run_command("tenant", "create", "ACME")

    assert target.read_report("restore", dump_file, "--unverified-keys=keep") == [
        {"tenant": name, "suspended": False, "valid_keys": 1} for name in ["acme", "ACME"]]


@pytest.mark.parametrize("choice", ["revoke", "keep"])
def test_a_key_seed_revives_no_key_that_the_dump_has_revoked(
        request, start_cluster, temporary_directory, dump_file, choice):
    old = start_cluster()
    get_ledger(old).run_command("tenant", "rotate-key", "tenant-0")
    get_ledger(old).run_command("backup", dump_file)
    new = Cluster(temporary_directory)
    (new.data_directory / "secrets").mkdir(parents=True)
    shutil.copy(old.data_directory / "secrets/tenant-key-seed", new.data_directory / "secrets")
    request.addfinalizer(new.stop)
    ledger = get_ledger(new.start())
    assert new.make_client().api_key == old.make_client().api_key

    ledger.run_command("restore", dump_file, "--unverified-keys", choice)

    for name in ["tenant-0", "tenant-1"]:
        assert ledger.list_key_ids(name) == \
            (get_ledger(old).list_key_ids(name) if choice == "keep" else [])
    assert len(list_all_keys(ledger, "tenant-0")) == 2
    wait_for_status(new.make_client(), SHORT_BODY, 401)


def test_records_of_revoked_keys_stay(create_ledger, dump_file):
    ledger = create_ledger("source")
    ledger.run_command("tenant", "create", "acme")
    ledger.run_command("tenant", "rotate-key", "acme")
    ledger.run_command("backup", dump_file)
    for _ in range(3):
        ledger.run_command("tenant", "rotate-key", "acme")
    ledger.run_sql("UPDATE revoked_api_keys SET revoked_at = revoked_at - interval '1 hour'")
    expected = list_all_keys(ledger, "acme")

    ledger.run_command("restore", dump_file)

    assert list_all_keys(ledger, "acme") == expected


def test_a_key_that_commits_after_the_dump_stays_whatever_its_time(create_ledger, dump_file):
    ledger = create_ledger("source")
    ledger.run_command("tenant", "create", "dumped")
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "create", "imported")
    ledger.run_command("tenant", "add-key", "dumped")
    # created_at is the start of a transaction, which can precede the dump.
    ledger.run_sql("UPDATE api_keys SET created_at = created_at - interval '1 hour'")

    assert [row["valid_keys"] for row in ledger.read_report("restore", dump_file)] == [2, 1]


def test_a_repeated_restore_changes_nothing(create_ledger, dump_file):
    source, target = create_ledger("source"), create_ledger("target")
    target.run_command("tenant", "create", "acme")
    source.run_command("tenant", "create", "acme")
    source.run_command("backup", dump_file)

    for _ in range(2):
        assert target.read_report("restore", dump_file, "--unverified-keys=keep") == \
            [{"tenant": "acme", "suspended": False, "valid_keys": 2}]


def test_a_revocation_from_before_revocation_records_stays(create_ledger):
    ledger = create_ledger("old")
    dump_file = REPOSITORY_ROOT / "tests/releases/0.5.0/ledger.dump"
    subprocess.run(["pg_restore", "--no-owner", "--dbname", ledger.url, dump_file], check=True)
    ledger.run_sql("DELETE FROM api_keys USING tenants WHERE id = tenant_id AND name = 'acme'")

    ledger.run_command("restore", dump_file, "--unverified-keys=keep")

    assert ledger.list_key_ids("acme") == []


def test_deleted_prompts_stay_deleted(start_cluster, dump_file):
    cluster = start_cluster()
    ledger = get_ledger(cluster)
    request_id = complete_request(cluster.make_client())
    ledger.run_command("backup", dump_file)
    ledger.run_command("tenant", "delete", "tenant-0")
    ledger.run_command("tenant", "unsuspend", "tenant-0")
    ledger.run_command("tenant", "delete", "tenant-1")
    client = add_key(cluster, "tenant-0")

    ledger.run_command("restore", dump_file)

    assert [row["state"] for row in ledger.read_report("tenant", "list")] == ["active", "deleted"]
    wait_for_status(client, SHORT_BODY, 200)
    assert client.request("GET", f"/v1/requests/{request_id}/stream").status == 410
    wait_until(lambda: not ledger.run_sql(f"SELECT id FROM payloads WHERE id = '{request_id}'"),
               "the purge")


@pytest.mark.parametrize("is_old", [False, True], ids=["by_second", "archived"])
def test_final_periods_do_not_change(start_cluster, dump_file, is_old):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    complete_request(client)
    ledger.run_command("backup", dump_file)
    complete_request(client)
    complete_request(cluster.create_tenant("newer"))
    end_time = (int(time.time()) // 900 + 1) * 900 if is_old else int(time.time()) + 1
    lock = "SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'))"
    ledger.run_sql(f"BEGIN; {lock}; SELECT roll_up_usage(); "
                   f"UPDATE usage_detail SET final_time = {end_time}; COMMIT")
    if is_old:
        ledger.run_sql(f"BEGIN; {lock}; UPDATE usage_detail SET start_time = {end_time}; "
                       "DELETE FROM usage_rollups WHERE span_seconds < 900; DELETE FROM streams; "
                       "SELECT archive_requests(ARRAY(SELECT id FROM requests)); COMMIT")

    def read_bills():
        return (ledger.read_report("usage", f"--end={end_time}"),
                [ledger.read_report("requests", "--tenant", name, f"--end={end_time}")
                 for name in ["tenant-0", "newer"]])

    expected = read_bills()
    assert {row["period_status"] for row in expected[0]} == {"final"}
    assert sum(row["requests"] for row in expected[0]) == 3

    for _ in range(2):
        ledger.run_command("restore", dump_file)
        assert read_bills() == expected
        assert ledger.count_requests() == 3


def test_usage_that_a_final_period_lacks_becomes_an_adjustment(start_cluster, tmp_path):
    cluster = start_cluster()
    ledger = get_ledger(cluster)
    complete_request(cluster.make_client())
    ledger.run_command("backup", tmp_path / "newer")
    [total] = ledger.read_report("usage", "--tenant=tenant-0")
    erase_usage(ledger)  # As by an accepted loss.
    end_time = int(time.time()) + 1
    ledger.run_sql(f"UPDATE usage_detail SET final_time = {end_time}")
    final_usage = ledger.read_report("usage", f"--end={end_time}")

    for _ in range(2):
        ledger.run_command("restore", tmp_path / "newer")
        assert ledger.read_report("usage", f"--end={end_time}") == final_usage
        assert ledger.read_report("usage", "--tenant=tenant-0") == \
            [total | {"adjustment_expert_calls": total["expert_calls"]}]


def test_a_restore_adds_no_owner_of_an_ended_request(start_cluster, dump_file):
    cluster = start_cluster(gateways=2, orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.001"])
    ledger, client = get_ledger(cluster), cluster.make_client()
    cancelled, lost = [cluster.make_client(gateway=index).open_stream(LONG_BODY).read_tokens(1)
                       for index in range(2)]
    path = f"/v1/requests/{cancelled.request_id}"
    owner_query = ("SELECT id FROM unsettled_accepts "
                   "UNION ALL SELECT request_id FROM superseded_owners ORDER BY 1")
    with freeze_processes(cluster.get_pids("gateway")[1:]):
        wait_for_record(client, lost.request_id, "failed")
        ledger.run_command("backup", dump_file)
        client.post_json(f"{path}/cancel")
        cancelled.close()
        wait_until(lambda: client.get_json(path)["usage_is_final"], "final usage")
        owners = ledger.run_sql(owner_query)

        ledger.run_command("restore", dump_file)

        # Maintenance fails on such a row when it deletes the stream.
        assert ledger.run_sql(owner_query) == owners
    lost.close()


def test_a_final_request_that_runs_in_the_dump_is_billed_once(start_cluster, dump_file):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(10)
    ledger.run_command("backup", dump_file)
    ledger.run_sql(f"UPDATE usage_detail SET final_time = {int(time.time()) + 1}")
    assert stream.read_to_end().is_done

    ledger.run_command("restore", dump_file)

    [record] = ledger.read_report("requests", "--tenant=tenant-0")
    [usage] = ledger.read_report("usage", "--tenant=tenant-0")
    assert record["status"] == "completed"
    assert usage["expert_calls"] == usage["adjustment_expert_calls"] == \
        stream.usage["expert_calls"]


@pytest.mark.parametrize("is_streaming", [False, True])
def test_a_request_from_after_the_dump_continues_and_is_billed(
        start_cluster, dump_file, is_streaming):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    ledger, client = get_ledger(cluster), cluster.make_client()
    ledger.run_command("backup", dump_file)
    connection = client.send_request("POST", "/v1/completions",
                                     LONG_BODY | {"max_tokens": 4000, "stream": is_streaming})
    [record] = wait_until(lambda: client.get_json("/v1/requests")["data"], "the accept")

    with freeze_processes(cluster.get_pids("expert-host")):
        ledger.run_command("restore", dump_file)

    response = connection.getresponse()
    assert response.status == 200 and b'"finish_reason":"length"' in response.read()
    usage = wait_for_record(client, record["id"], "completed")["usage"]
    assert usage["completion_tokens"] == 4000
    assert client.get_json("/v1/usage")["expert_calls"] == usage["expert_calls"]


def test_a_stream_that_was_resumed_after_the_dump_continues_and_is_billed_once(
        start_cluster, dump_file):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    ledger, client = get_ledger(cluster), cluster.make_client()
    first_stream = client.open_stream(LONG_BODY | {"max_tokens": 4000}).read_tokens(1)
    first_stream.close()
    wait_for_record(client, first_stream.request_id, "failed")
    ledger.run_command("backup", dump_file)
    stream = client.resume_stream(first_stream.request_id).read_tokens(1)

    with freeze_processes(cluster.get_pids("expert-host")):
        ledger.run_command("restore", dump_file)

    assert stream.read_to_end().is_done
    [usage] = ledger.read_report("usage", "--tenant=tenant-0")
    assert (usage["requests"], usage["expert_calls"]) == (1, stream.usage["expert_calls"])


def test_a_request_that_runs_in_the_dump_of_a_lost_ledger_ends_while_its_gateway_lives(
        start_cluster, dump_file):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(10)
    wait_until(lambda: ledger.run_sql("SELECT id FROM streams WHERE tokens || recent_tokens > ''"),
               "a checkpoint")
    ledger.run_command("backup", dump_file)
    assert stream.read_to_end().is_done
    erase_usage(ledger)

    ledger.run_command("restore", dump_file)

    record = wait_for_record(client, stream.request_id, "failed")
    assert 0 < record["usage"]["expert_calls"] < stream.usage["expert_calls"]
    assert ledger.read_report("usage", "--tenant=tenant-0")[0]["expert_calls"] == \
        record["usage"]["expert_calls"]


def test_a_newer_dump_settles_a_request_that_runs_in_an_older_one(
        start_cluster, create_ledger, tmp_path):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS,
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.001"])
    client = cluster.make_client()
    stream = client.open_stream(LONG_BODY).read_tokens(1)
    get_ledger(cluster).run_command("backup", tmp_path / "older")
    stream.close()
    wait_for_record(client, stream.request_id, "failed")
    get_ledger(cluster).run_command("backup", tmp_path / "newer")
    ledger = create_ledger("new")

    for name in ("older", "newer"):
        ledger.run_command("restore", tmp_path / name, "--unverified-keys=keep")

    assert ledger.run_sql("SELECT status, encode(error_code, 'escape') FROM requests") == [
        "failed|client_disconnected"]
