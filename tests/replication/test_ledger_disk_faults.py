"""Tests that a member which cannot write to its disk leaves the lead to another."""

import contextlib

import pytest

from harness.backups import DATA_DIRECTORY, LEDGER_UNIT, run_backed_up_ledger
from harness.client import Client
from harness.disk_faults import crash_server, fail_promotions, fill_disk
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import SHORT_BODY
from harness.namespaces import can_create_hosts
from harness.program import wait_until
from harness.replicated_ledger import LEASE_SECONDS, Load, fetch_ledger_status

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


@contextlib.contextmanager
def run_loaded_ledger():
    """Checks at the end that the ledger has every accepted request."""
    with run_backed_up_ledger() as ledger:
        with Load(ledger.client) as load:
            load.wait_for_progress()
            yield ledger, load
        load.check_ledger(ledger.client)


def wait_for_successor(ledger, primary):
    standby = next(host for host in ledger.hosts if host is not primary)
    wait_until(lambda: fetch_ledger_status(f"http://{standby.address}:2377")["primary"]
               not in ("", primary.name), "a successor")


def test_a_primary_with_a_full_disk_is_replaced():
    with run_loaded_ledger() as (ledger, load):
        primary = ledger.wait_for_primary()
        with fill_disk(primary):
            wait_for_successor(ledger, primary)
            load.wait_for_progress()
            health = Client(f"http://{primary.address}:2377", None).request("GET", "/health")
            assert health.parse_json(503)["fault"]
            assert "this member cannot lead" in primary.get_log_file(LEDGER_UNIT).read_text()


def test_a_running_primary_that_cannot_open_its_tables_is_replaced():
    with run_loaded_ledger() as (ledger, load):
        primary = ledger.wait_for_primary()

        primary.run("sh", "-c", f"chmod 0 {DATA_DIRECTORY}/base/*")

        wait_for_successor(ledger, primary)
        load.wait_for_progress()
        health = Client(f"http://{primary.address}:2377", None).request("GET", "/health")
        assert "Permission denied" in health.parse_json(503)["fault"]


@mark_known_issue("the disk probe checks only the table files that exist")
def test_a_running_primary_that_has_lost_its_tables_is_unhealthy():
    with run_backed_up_ledger() as ledger:
        primary = ledger.wait_for_primary()
        monitor = Client(f"http://{primary.address}:2377", None)
        oid = ledger.run_sql(primary, "SELECT oid FROM pg_database WHERE datname = 'moeserve'")

        primary.run("rm", "-r", f"{DATA_DIRECTORY}/base/{oid}")

        with check_known_issue():
            wait_until(lambda: monitor.request("GET", "/health").status == 503, "503", timeout=3)


def test_a_crashed_primary_that_cannot_be_promoted_yields():
    with run_loaded_ledger() as (ledger, load):
        primary = ledger.wait_for_primary()
        with fail_promotions(primary):
            wait_for_successor(ledger, primary)
            load.wait_for_progress()

        primary = ledger.wait_for_primary()
        log_offset = len(primary.get_log_file(LEDGER_UNIT).read_text())
        with fill_disk(primary, free_bytes=12 << 20):
            crash_server(primary)
            wait_for_successor(ledger, primary)
            load.wait_for_progress()
        assert "election: reset" not in primary.get_log_file(LEDGER_UNIT).read_text()[log_offset:]


@mark_known_issue("a standby needs a free block to follow another, or to send its WAL")
def test_a_standby_with_a_full_disk_does_not_block_a_failover():
    with run_backed_up_ledger() as ledger:
        primary, standby = ledger.wait_for_primary(), ledger.find_standby()
        # Patroni rewrites this file in place, and so could reuse its block.
        standby.run("truncate", "--size=0", f"{DATA_DIRECTORY}/postgresql.conf")

        with fill_disk(standby), primary.cut_link(), check_known_issue():
            # A block that happens to be freed suffices for an election, but not for a commit.
            wait_until(lambda: ledger.client.complete(SHORT_BODY).status == 200, "a commit",
                       timeout=LEASE_SECONDS + 10)
