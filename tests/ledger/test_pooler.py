"""Every role and command works through PgBouncer in session mode, with its default settings."""

import re

import pytest

from harness.expectations import assert_stream_matches
from harness.ledger import Ledger
from harness.load import SHORT_BODY, wait_for_status
from harness.pooler import run_pooler


@pytest.fixture
def pooled_ledger(create_ledger, temporary_directory):
    url = create_ledger("pooled").url
    with run_pooler(url) as address:
        yield Ledger(re.sub("@[^/]+", f"@{address}", url), temporary_directory / "url")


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
