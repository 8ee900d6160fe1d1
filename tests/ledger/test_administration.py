"""Tests `moeserve tenant` and `moeserve usage`."""

import csv
import decimal
import json
import time

import pytest

from harness.client import Client
from harness.load import wait_for_status
from harness.program import run_moeserve

BODY = {"prompt": "Hello", "max_tokens": 4, "seed": 1}


def run_admin(cluster, *arguments, check=True):
    return run_moeserve(*arguments, "--cluster", cluster.description_file, check=check)


def run_admin_json(cluster, *arguments):
    return json.loads(run_admin(cluster, *arguments, "--json").stdout)


def wait_for_key_status(cluster, api_key, expected_status):
    for url in cluster.read_description()["gateways"]:
        wait_for_status(Client(url, api_key), BODY, expected_status)


def test_creates_a_tenant_with_finite_quotas_and_updates_them(cluster):
    [tenant] = run_admin_json(cluster, "tenant", "create", "acme", "--weight=2.5")
    assert tenant["max_streams"] > 0 and tenant["expert_calls_per_second"] > 0
    wait_for_key_status(cluster, tenant.pop("api_key"), 200)

    run_admin(cluster, "tenant", "update", "acme", "--max-streams=none")

    assert tenant | {"max_streams": None} in run_admin_json(cluster, "tenant", "list")


def test_rotation_revocation_and_suspension_reach_every_gateway(cluster):
    [first] = run_admin_json(cluster, "tenant", "create", "keys")
    [second] = run_admin_json(cluster, "tenant", "add-key", "keys")
    wait_for_key_status(cluster, second["api_key"], 200)
    wait_for_key_status(cluster, first["api_key"], 200)

    run_admin(cluster, "tenant", "revoke-key", "keys", second["key_id"])
    wait_for_key_status(cluster, second["api_key"], 401)
    [third] = run_admin_json(cluster, "tenant", "rotate-key", "keys")
    wait_for_key_status(cluster, first["api_key"], 401)
    keys = run_admin_json(cluster, "tenant", "list-keys", "keys")
    assert [key["key_id"] for key in keys] == [third["key_id"]]

    run_admin(cluster, "tenant", "suspend", "keys")
    wait_for_key_status(cluster, third["api_key"], 403)
    run_admin(cluster, "tenant", "unsuspend", "keys")
    wait_for_key_status(cluster, third["api_key"], 200)


def test_usage_equals_the_streamed_bill_in_every_format(cluster):
    start_time = int(time.time())
    client = cluster.create_tenant("billed")
    expert_calls = client.open_stream(BODY).read_to_end().usage["expert_calls"]
    arguments = ["usage", "--tenant=billed", "--price-per-million=250"]

    [row] = run_admin_json(cluster, *arguments, f"--start={start_time}")

    assert row["expert_calls"] == expert_calls
    assert decimal.Decimal(row["amount"]) * 1_000_000 == 250 * expert_calls
    expected_cells = {name: str(value) for name, value in row.items()}
    csv_lines = run_admin(cluster, *arguments, "--format=CSV").stdout.splitlines()
    assert list(csv.DictReader(csv_lines)) == [expected_cells]
    header, cells = map(str.split, run_admin(cluster, *arguments).stdout.splitlines())
    assert dict(zip(header, cells)) == expected_cells
    assert run_admin_json(cluster, *arguments, f"--end={start_time}")[0]["requests"] == 0


@pytest.mark.parametrize("arguments, expected_text", [
    (["tenant", "create", "tenant-0"], "already exists"),
    (["tenant", "create", "TENANT-0"], "letter case"),
    (["tenant", "suspend", "nobody"], "nobody"),
    (["tenant", "create", "=1+1"], "name must be"),
    (["tenant", "update", "nobody"], "nobody"),
    (["tenant", "update", "tenant-0", "--max-streams=-1"], "--max-streams"),
    (["tenant", "update", "tenant-0", "--weight=0"], "weight must be"),
    (["tenant", "revoke-key", "tenant-0", "abc"], "abc"),
    (["usage", "--tenant=nobody"], "nobody"),
    (["usage", "--month=January"], "--month"),
    (["usage", "--start=2027-02-01", "--end=2027-01-01"], "--start"),
])
def test_errors_name_their_cause(cluster, arguments, expected_text):
    result = run_admin(cluster, *arguments, check=False)
    assert result.returncode != 0 and expected_text in result.stderr
