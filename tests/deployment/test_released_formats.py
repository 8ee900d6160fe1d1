"""The ledger and the model directory of each release open whole in this build."""

import json
import lzma
import subprocess

import pytest

from harness.client import Client
from harness.expectations import assert_stream_matches
from harness.load import wait_for_record, wait_for_status
from harness.program import REPOSITORY_ROOT, run_moeserve
from harness.release import (CHAT_BODY, IDEMPOTENCY_HEADERS, LONG_BODY, RETENTION_FLAGS,
                             hash_files, read_account, read_tenants)
from harness.replication import open_session

RELEASE_DIRECTORIES = sorted((REPOSITORY_ROOT / "tests/releases").iterdir())


def read_expected(release_directory):
    expected = json.loads((release_directory / "expected.json").read_text())
    # Up to 0.6.0, the requests of one second were listed by endpoint instead of newest first.
    expected["account"]["requests"].sort(key=lambda request: request["id"][-32:], reverse=True)
    return expected


def separate_role_chunk(chat_events):
    """Before 0.5.0, the role and the prompt were in the chunk of position 0."""
    first = chat_events[0]
    if "position" in first:
        delta = {"role": first["choices"][0]["delta"].pop("role"), "content": ""}
        chat_events.insert(0, {"id": first["id"], "choices": [{"delta": delta}],
                               "prompt_token_ids": first.pop("prompt_token_ids")})


def assert_contains(actual, expected):
    """Compares JSON values, allowing fields that were added after the release."""
    if isinstance(expected, dict):
        for name, value in expected.items():
            assert_contains(actual[name], value)
    elif isinstance(expected, list):
        for actual_element, expected_element in zip(actual, expected, strict=True):
            assert_contains(actual_element, expected_element)
    else:
        assert actual == expected


def restore_ledger(server_url, release_directory, url_file):
    """Restores into a new database, so that no process has migrated it yet."""
    subprocess.run(["psql", server_url, "--command=CREATE DATABASE released"], check=True)
    url = server_url.replace("/postgres?", "/released?")
    subprocess.run(["pg_restore", "--exit-on-error", "--dbname", url,
                    release_directory / "ledger.dump"], check=True)
    url_file.write_text(url)


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
def test_released_data_opens_whole(release_directory, start_cluster, tmp_path):
    expected = read_expected(release_directory)
    server = start_cluster().read_description()
    # The weights are too large to commit. Equal hashes make these the released files.
    assert hash_files(server["model_dir"]) == expected["model_files"]
    restore_ledger(server["ledger_url"], release_directory, tmp_path / "url")
    url_flag = f"--ledger-url-file={tmp_path / 'url'}"
    spool_directory = tmp_path / "spool"
    spool_directory.mkdir()
    for archive in release_directory.glob("*.xz"):
        (spool_directory / archive.stem).write_bytes(lzma.decompress(archive.read_bytes()))

    cluster = start_cluster(
        model_dir=server["model_dir"], controller_flag=url_flag,
        gateway_flag=[url_flag, f"--spool-dir={spool_directory}", *RETENTION_FLAGS])

    admin = cluster.make_admin_client()
    client = Client(admin.base_url, expected["api_key"])
    assert_contains(read_tenants(admin), expected["tenants"])
    assert Client(admin.base_url, expected["revoked_api_key"]).complete(CHAT_BODY).status == 401
    separate_role_chunk(expected["completed_streams"][-1])
    for events in expected["completed_streams"]:
        assert_contains(client.resume_stream(events[0]["id"]).read_to_end().events, events)
    repeat = client.open_stream(CHAT_BODY, IDEMPOTENCY_HEADERS).read_to_end()
    assert_contains(repeat.events, expected["completed_streams"][-1])
    assert_contains(read_account(client), expected["account"])

    other = Client(admin.base_url, expected["running_api_key"])
    if events := expected.get("spooled_events"):  # Releases before 0.5.0 have no spool.
        record = wait_for_record(other, events[0]["id"], "completed")
        assert record["usage"]["completion_tokens"] == len(events)
        assert_contains(other.resume_stream(record["id"]).read_to_end().token_events, events)

    [reference] = cluster.run_reference([LONG_BODY])
    for owner, request_id in [(client, expected["failed_id"]), (other, expected["running_id"])]:
        stream = owner.resume_stream(request_id).read_to_end()
        assert_stream_matches(stream, reference)
        account = read_account(owner)
        assert account["usage"]["expert_calls"] == sum(
            request["usage"]["expert_calls"] for request in account["requests"])


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
def test_released_backup_replaces_a_newer_ledger(release_directory, start_cluster):
    expected = read_expected(release_directory)
    cluster = start_cluster(gateway_flag=RETENTION_FLAGS)
    cluster_flags = ["--cluster", cluster.description_file, "--json"]
    dump_file = release_directory / "ledger.dump"

    run_moeserve("restore", dump_file, "--unverified-keys=keep", *cluster_flags)

    usage = run_moeserve("usage", "--cluster", cluster.description_file, "--json", "--tenant=acme")
    assert json.loads(usage.stdout)[0]["expert_calls"] == \
        expected["account"]["usage"]["expert_calls"]
    wait_for_status(Client(cluster.make_client().base_url, expected["api_key"]), CHAT_BODY, 200)

    new_key = json.loads(run_moeserve("tenant", "rotate-key", "acme", *cluster_flags).stdout)[0]
    run_moeserve("tenant", "suspend", "tenant-1", *cluster_flags)
    report = json.loads(run_moeserve("restore", dump_file, *cluster_flags).stdout)

    assert {row["tenant"] for row in report if row["suspended"]} == {"suspended", "tenant-1"}
    keys = json.loads(run_moeserve("tenant", "list-keys", "acme", *cluster_flags).stdout)
    assert [key["key_id"] for key in keys] == [new_key["key_id"]]


def test_backup_does_not_migrate_a_released_ledger(cluster, tmp_path):
    url_file = tmp_path / "url"
    restore_ledger(cluster.read_description()["ledger_url"],
                   REPOSITORY_ROOT / "tests/releases/0.4.0", url_file)

    run_moeserve("backup", tmp_path / "ledger.dump", "--ledger-url-file", url_file)

    with open_session(url_file.read_text()) as session:
        assert session.run_sql("SELECT max(version) FROM migrations") == ["9"]
