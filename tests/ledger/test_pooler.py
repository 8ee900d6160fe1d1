"""Every role and command works through PgBouncer in session mode, with its default settings."""

import os
import socket
import subprocess
import urllib.parse

import pytest

from harness.expectations import assert_stream_matches
from harness.ledger import Ledger
from harness.load import SHORT_BODY, wait_for_status
from harness.program import wait_until


@pytest.fixture
def pooled_ledger(create_ledger, temporary_directory):
    server = urllib.parse.urlsplit(create_ledger("pooled").url)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (temporary_directory / "users").write_text(
        f'"{server.username}" "{urllib.parse.unquote(server.password)}"\n')
    (temporary_directory / "pgbouncer.ini").write_text(
        f"[databases]\n* = host={server.hostname} port={server.port}\n[pgbouncer]\n"
        f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
        "auth_type = scram-sha-256\nauth_file = users\npool_mode = session\n")
    ledger = Ledger(server.geturl().replace(f":{server.port}/", f":{port}/"),
                    temporary_directory / "url")
    with subprocess.Popen(["/usr/sbin/pgbouncer", "pgbouncer.ini"], cwd=temporary_directory,
                          user="postgres" if os.geteuid() == 0 else None) as process:
        try:
            wait_until(lambda: ledger.run_command("tenant", "list", check=False).returncode == 0,
                       "PgBouncer", timeout=60)
            yield ledger
        finally:
            process.kill()


def test_roles_and_commands_work(pooled_ledger, start_cluster, dump_file, tmp_path):
    url_flag = f"--ledger-url-file={pooled_ledger.url_file}"
    cluster = start_cluster(gateways=2, gateway_flag=url_flag, controller_flag=url_flag)
    client = cluster.create_tenant("acme", monthly_expert_calls=10**9)
    body = SHORT_BODY | {"seed": 1}
    stream = client.open_stream(body).read_to_end()
    assert_stream_matches(stream, cluster.run_reference([body])[0])
    (tmp_path / "tenants.csv").write_text("name\nimported\n")
    pooled_ledger.run_command("tenant", "import", tmp_path / "tenants.csv")
    for command in ("create", "add-key", "rotate-key", "list-keys", "suspend", "unsuspend"):
        pooled_ledger.run_command("tenant", command, "other")
    pooled_ledger.run_command("tenant", "update", "other", "--weight=2")
    pooled_ledger.run_command("tenant", "revoke-key", "other", *pooled_ledger.list_key_ids("other"))
    pooled_ledger.run_command("tenant", "delete", "other")
    pooled_ledger.run_command("backup", dump_file)
    pooled_ledger.run_command("tenant", "update", "imported", "--max-streams=7")
    pooled_ledger.run_sql("DELETE FROM revoked_api_keys")

    pooled_ledger.run_command("restore", dump_file)

    tenants = {row["name"]: row for row in pooled_ledger.read_report("tenant", "list")}
    assert tenants["imported"]["max_streams"] == 7 and tenants["other"]["state"] == "deleted"
    assert pooled_ledger.read_report("tenant", "list-keys", "other", "--include-revoked")
    [usage] = pooled_ledger.read_report("usage", "--tenant=acme")
    assert usage["expert_calls"] == stream.usage["expert_calls"]
    assert stream.request_id in pooled_ledger.run_command("requests", "--tenant=acme").stdout
    wait_for_status(client, SHORT_BODY, 200)
    assert client.resume_stream(stream.request_id).read_to_end().text == stream.text
