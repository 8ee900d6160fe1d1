"""`moeserve backup` and `moeserve restore`, on running clusters."""

import re
import stat
import subprocess

import psutil
import pytest

from harness.client import Client
from harness.deployment import try_get_json
from harness.ledger import Ledger, get_ledger
from harness.ledger_copies import run_query
from harness.load import wait_for_status
from harness.program import wait_until
from harness.replication import interrupt_replication_waits, open_session, stall_replication

BODY = {"prompt": "Hello", "max_tokens": 8, "seed": 1, "ignore_eos": True, "stream": True}


def test_a_backup_restores_tenants_requests_and_usage(start_cluster, dump_file):
    source = start_cluster()
    streams = [source.make_client().open_stream(BODY).read_to_end() for _ in range(5)]
    get_ledger(source).run_command("backup", dump_file)
    assert stat.S_IMODE(dump_file.stat().st_mode) == 0o600

    target = start_cluster()
    get_ledger(target).run_command("restore", dump_file, "--unverified-keys=keep")

    client = Client(target.read_description()["gateways"][0], source.make_client().api_key)
    wait_until(lambda: client.request("GET", "/v1/usage").status == 200, "the restored key")
    records = [client.get_json(f"/v1/requests/{stream.request_id}") for stream in streams]
    for stream, record in zip(streams, records):
        assert record["usage"]["completion_tokens"] == len(stream.positions)
        assert record["status"] == "completed"
    usage = client.get_json("/v1/usage")
    assert usage["requests"] == len(records)
    assert usage["expert_calls"] == sum(record["usage"]["expert_calls"] for record in records)
    assert client.resume_stream(streams[0].request_id).read_to_end().token_ids == \
        streams[0].token_ids
    wait_for_status(client, BODY, 200)
    wait_for_status(target.make_client(), BODY, 200)


@pytest.mark.parametrize("starting_after", [None, 998])
def test_a_request_whose_record_was_deleted_is_billed_once(
        start_cluster, dump_file, starting_after):
    cluster = start_cluster()
    ledger, client = get_ledger(cluster), cluster.make_client()
    stream = client.open_stream(BODY | {"max_tokens": 1000})
    [orchestrator] = map(psutil.Process, cluster.get_pids("orchestrator"))
    orchestrator.suspend()
    ledger.run_command("backup", dump_file)
    orchestrator.resume()
    stream.read_to_end()
    usage = client.get_json("/v1/usage")
    run_query(ledger, "TRUNCATE requests, streams, payloads")
    ledger.run_command("restore", dump_file)
    query = "" if starting_after is None else f"?starting_after={starting_after}"

    response = client.request("GET", f"/v1/requests/{stream.request_id}/stream{query}")

    assert client.get_json("/v1/usage") == usage
    assert usage["completion_tokens"] == 1000
    assert response.status == 410


def test_restore_lifts_no_cap(start_cluster, dump_file):
    cluster = start_cluster()
    ledger = get_ledger(cluster)
    client = cluster.create_tenant("acme", monthly_expert_calls=500)
    ledger.run_command("backup", dump_file)
    wait_for_status(client, BODY, 429)

    ledger.run_command("restore", dump_file)

    wait_for_status(cluster.make_client(), BODY, 200)
    assert client.complete(BODY).parse_json(429)["error"]["code"] == "insufficient_quota"


def test_restore_keeps_revocations_suspensions_and_newer_keys(start_cluster, dump_file):
    cluster = start_cluster()
    ledger = get_ledger(cluster)
    revoked_client = cluster.make_client(tenant=0)
    wait_for_status(revoked_client, BODY, 200)
    ledger.run_command("backup", dump_file)
    wait_for_status(revoked_client, BODY, 200)
    [new_key] = ledger.read_report("tenant", "rotate-key", "tenant-0")
    ledger.run_command("tenant", "suspend", "tenant-1")
    ledger.run_command("tenant", "update", "tenant-0", "--weight=5")
    newer_client = cluster.create_tenant("newer")

    # The flag has no effect on a revocation that the ledger knows.
    report = ledger.read_report("restore", dump_file, "--unverified-keys=keep")

    assert report == [{"tenant": name, "suspended": name == "tenant-1", "valid_keys": 1}
                      for name in ["tenant-0", "tenant-1", "newer"]]
    admin = cluster.make_admin_client()
    # A gateway that has read a later change has also read the restored tenants.
    ledger.run_command("tenant", "update", "newer", "--weight=2")
    wait_until(lambda: (try_get_json(admin, "/admin/tenants/newer") or {}).get("weight") == 2,
               "the restored tenants")
    assert admin.get_json("/admin/tenants/tenant-0")["weight"] == 5
    assert revoked_client.complete(BODY).status == 401
    assert cluster.make_client(tenant=1).complete(BODY).status == 403
    wait_until(lambda: ledger.count_requests() == 2, "the bills from before the restore")
    wait_for_status(Client(admin.base_url, new_key["api_key"]), BODY, 200)
    wait_for_status(newer_client, BODY, 200)


@pytest.mark.parametrize("choice", ["revoke", "keep"])
def test_empty_ledger_requires_a_choice_for_the_keys(create_ledger, dump_file, choice):
    source, target = create_ledger("source"), create_ledger("target")
    source.run_command("tenant", "create", "acme")
    source.run_command("backup", dump_file)

    refusal = target.run_command("restore", dump_file, check=False)
    assert refusal.returncode == 1 and "--unverified-keys=revoke" in refusal.stderr
    assert target.read_report("tenant", "list") == []

    target.run_command("restore", dump_file, "--unverified-keys", choice)
    assert target.list_key_ids("acme") == (source.list_key_ids("acme") if choice == "keep" else [])


def test_keys_stay_with_their_tenants_when_ids_collide(create_ledger, dump_file):
    ledgers = {name: create_ledger(name) for name in ["source", "target"]}
    for name, ledger in ledgers.items():
        ledger.run_command("tenant", "create", name)
    expected_ids = {name: ledger.list_key_ids(name) for name, ledger in ledgers.items()}
    ledgers["source"].run_command("backup", dump_file)

    ledgers["target"].run_command("restore", dump_file, "--unverified-keys=keep")

    assert {name: ledgers["target"].list_key_ids(name) for name in ledgers} == expected_ids
    ledgers["target"].run_command("tenant", "create", "third")


def test_a_dump_that_is_newer_than_the_ledger_applies_its_revocations(create_ledger, tmp_path):
    source, target = create_ledger("source"), create_ledger("target")
    source.run_command("tenant", "create", "acme")
    source.run_command("backup", tmp_path / "older")
    target.run_command("restore", tmp_path / "older", "--unverified-keys=keep")
    target.run_command("tenant", "rotate-key", "acme")
    target.run_command("tenant", "suspend", "acme")
    target.run_command("backup", tmp_path / "newer")

    # The ledger cannot tell whether the dump's new key is still valid.
    assert source.run_command("restore", tmp_path / "newer", check=False).returncode == 1
    assert source.read_report("restore", tmp_path / "newer", "--unverified-keys=keep") == \
        [{"tenant": "acme", "suspended": True, "valid_keys": 1}]
    assert source.list_key_ids("acme") == target.list_key_ids("acme")


@pytest.mark.parametrize("statement, removed_byte_count, expected_error", [
    ("SELECT", 40, "end of file"),
    ("INSERT INTO migrations VALUES (999)", 0, "got 999"),
    ("DROP TABLE migrations", 0, '"migrations" does not exist')])
def test_a_bad_dump_changes_nothing(create_ledger, dump_file, statement, removed_byte_count,
                                    expected_error):
    source, target = create_ledger("source"), create_ledger("target")
    source.run_command("tenant", "create", "dumped")
    source.run_sql(statement)
    dump = subprocess.check_output(["pg_dump", "--format=custom", source.url])
    dump_file.write_bytes(dump[:len(dump) - removed_byte_count])
    target.run_command("tenant", "create", "kept")

    result = target.run_command("restore", dump_file, "--unverified-keys=keep", check=False)

    assert result.returncode == 1 and expected_error in result.stderr
    assert [tenant["name"] for tenant in target.read_report("tenant", "list")] == ["kept"]
    assert len(target.list_key_ids("kept")) == 1


def test_a_dump_with_a_changed_function_is_refused(create_ledger, dump_file):
    ledger = create_ledger("source")
    ledger.run_command("tenant", "create", "acme")
    ledger.run_command("backup", dump_file)
    dump_file.write_bytes(dump_file.read_bytes().replace(b"prompt_calls + ", b"prompt_calls * "))

    result = ledger.run_command("restore", dump_file, check=False)

    assert result.returncode == 1 and "does not match its checksum" in result.stderr


def test_backup_refuses_a_database_without_a_ledger(create_ledger, dump_file):
    result = create_ledger("empty").run_command("backup", dump_file, check=False)

    assert result.returncode != 0 and "has no ledger" in result.stderr
    assert not dump_file.exists()


def test_a_failed_backup_keeps_the_previous_dump(create_ledger, dump_file):
    ledger = create_ledger("source")
    ledger.run_command("tenant", "create", "acme")
    ledger.run_command("backup", dump_file)
    previous_dump = dump_file.read_bytes()
    ledger.run_sql("REVOKE ALL ON payloads FROM CURRENT_USER")

    result = ledger.run_command("backup", dump_file, check=False)

    assert result.returncode == 1 and "permission denied" in result.stderr
    assert dump_file.read_bytes() == previous_dump
    assert set(dump_file.parent.iterdir()) == {dump_file, ledger.url_file}
    assert "not a regular file" in \
        ledger.run_command("backup", dump_file.parent, check=False).stderr


def test_restore_reaches_the_primary_and_waits_for_a_standby(start_cluster, dump_file):
    cluster = start_cluster(ledger_replicas=3)
    ledger = get_ledger(cluster)
    ledger.run_command("backup", dump_file)
    url = re.sub("target_session_attrs=[a-z-]+", "target_session_attrs=any", ledger.url)
    hosts = re.search("@([^/]+)/", url)[1].split(",")
    assert len(hosts) == 3

    for index in range(len(hosts)):
        rotated_url = url.replace(",".join(hosts), ",".join(hosts[index:] + hosts[:index]))
        wait_for_status(cluster.make_client(), BODY, 200)
        run_query(ledger, "COMMENT ON TABLE tenants IS 'after the dump'")
        Ledger(rotated_url, dump_file.with_name("url")).run_command("restore", dump_file)
        assert run_query(ledger, "SELECT obj_description('tenants'::regclass)") == [(None,)]
        assert ledger.count_requests() == index + 1

    with open_session(ledger.url) as session, stall_replication(session, cluster.process.pid), \
            interrupt_replication_waits(session, "pg_cancel_backend"):
        result = ledger.run_command("restore", dump_file, check=False)
    assert result.returncode == 1 and "the restore is not confirmed" in result.stderr
