"""Administration commands whose host is lost, or whose ledger is slow."""

import os
import subprocess

import pytest

from faults import network
from harness.deployment import CLIENT_ADDRESS
from harness.ledger import get_ledger
from harness.load import SHORT_BODY, wait_for_status
from harness.namespaces import enter_private_network
from harness.program import BINARY, wait_until
from harness.replication import open_session


@pytest.fixture
def private_network():
    with enter_private_network(CLIENT_ADDRESS):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and nftables need root")
@pytest.mark.parametrize("command", ["backup", "restore"])
def test_the_session_of_a_lost_host_ends(
        request, private_network, start_cluster, dump_file, command):
    cluster = start_cluster()
    ledger = get_ledger(cluster)
    ledger.run_sql("CREATE TABLE barrier ()")
    ledger.run_command("backup", dump_file)
    with open_session(ledger.url) as blocker:
        blocker.run_sql("BEGIN; LOCK barrier")
        process = subprocess.Popen(
            [BINARY, command, dump_file, "--ledger-url-file", ledger.url_file])
        request.addfinalizer(process.wait)
        request.addfinalizer(process.kill)
        [port] = wait_until(lambda: ledger.run_sql(
            "SELECT client_port FROM pg_stat_activity JOIN pg_locks USING (pid) "
            "WHERE relation = 'barrier'::regclass AND NOT granted"), "the command's transaction")

        network.add_table("partition", "input",
                          [f"tcp sport {port} drop", f"tcp dport {port} drop"])

    query = f"SELECT pid FROM pg_stat_activity WHERE client_port = {port}"
    wait_until(lambda: not ledger.run_sql(query), "the end of the session", timeout=150)
    wait_for_status(cluster.make_client(), SHORT_BODY, 200)


def test_a_usage_report_may_take_over_a_minute(create_ledger, tmp_path):
    ledger = create_ledger("slow")
    csv_file = tmp_path / "tenants.csv"
    csv_file.write_text("name\n" + "".join(f"app-{index}\n" for index in range(31)))
    ledger.run_command("tenant", "import", csv_file)
    ledger.run_sql("CREATE OR REPLACE FUNCTION get_adjustment_calls("
                   "tenant bigint, period_start bigint, period_end bigint) "
                   "RETURNS bigint LANGUAGE sql RETURN (SELECT 0 FROM pg_sleep(2))")

    output = subprocess.check_output(
        [BINARY, "usage", "--format=csv", "--ledger-url-file", ledger.url_file], timeout=150)

    assert output.count(b"app-") == 31
