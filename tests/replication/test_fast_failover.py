"""Tests the replacement of a primary within its lease. With -s, prints the durations."""

import contextlib
import time

import psutil
import pytest

from harness.backups import AS_POSTGRES, LEDGER_UNIT, STATE_DIRECTORY, run_backed_up_ledger
from harness.load import freeze_processes
from harness.namespaces import can_create_hosts
from harness.program import wait_until
from harness.replicated_ledger import LEASE_SECONDS, Load, fetch_ledger_status

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

COMMIT_AFTER_PROMOTION = [
    "DO $$ BEGIN WHILE pg_is_in_recovery() LOOP PERFORM pg_sleep(0.02); END LOOP; END $$",
    "SELECT FROM pg_logical_emit_message(true, '', '')",
    "SELECT extract(epoch FROM clock_timestamp())"]


def read_member_log(host):
    return host.get_log_file(LEDGER_UNIT).read_text()


@contextlib.contextmanager
def cut_off_primary(ledger, primary):
    """Yields once a successor has confirmed a commit."""
    standbys = [host for host in ledger.hosts if host is not primary]
    sessions = [host.start_process(*AS_POSTGRES, "psql", "-qAtX", f"--host={STATE_DIRECTORY}",
                                   "--set=ON_ERROR_STOP=1",
                                   *(f"--command={text}" for text in COMMIT_AFTER_PROMOTION))
                for host in standbys]
    offsets = [len(read_member_log(host)) for host in standbys]
    with primary.cut_link():
        cut_time = time.time()
        [session] = wait_until(lambda: [session for session in sessions if session.poll() == 0],
                               "a commit on a successor")
        print(f"cut at {cut_time:.2f}; first commit after "
              f"{float(session.stdout.read()) - cut_time:.2f} s")
        assert any(f"took the leader key from {primary.name}" in read_member_log(host)[offset:]
                   for host, offset in zip(standbys, offsets))
        yield


def test_a_standby_takes_over_from_a_lost_host_and_no_request_is_lost():
    with run_backed_up_ledger() as ledger:
        with Load(ledger.client) as load:
            load.wait_for_progress()
            with cut_off_primary(ledger, ledger.wait_for_primary()):
                load.wait_for_progress()
            ledger.wait_for_primary()
        load.check_ledger(ledger.client)
        assert 0 < ledger.fetch_metric("disk_free_ratio") < 1


def test_a_standby_takes_over_from_a_primary_that_cannot_open_connections():
    with run_backed_up_ledger() as ledger:
        with Load(ledger.client) as load:
            load.wait_for_progress()
            primary = ledger.wait_for_primary()
            standbys = [host for host in ledger.hosts if host is not primary]
            addresses = ", ".join(host.address for host in standbys)

            primary.run("nft", "table ip egress { chain output { type filter hook output priority "
                        f"0; ip daddr {{{addresses}}} tcp dport 2376-5432 drop; }}; }}")

            wait_until(lambda: fetch_ledger_status(f"http://{standbys[0].address}:2377")["primary"]
                       not in ("", primary.name), "a successor")
            load.wait_for_progress()
            assert any(f"took the leader key from {primary.name}" in read_member_log(host)
                       for host in standbys)
            primary.run("nft", "delete table ip egress")
            ledger.wait_for_primary()
        load.check_ledger(ledger.client)


def test_a_standby_takes_over_from_a_server_that_outlived_its_monitor():
    with run_backed_up_ledger() as ledger:
        primary = ledger.wait_for_primary()
        primary.kill_unit(LEDGER_UNIT)
        wait_until(lambda: ledger.run_sql(
            primary, "SELECT count(*) FROM pg_stat_activity "
            "WHERE application_name = 'moeserve-fence'") == "0", "the fence's session to end")
        kill_time = ledger.run_sql(primary, "SELECT now()")
        wait_until(lambda: ledger.run_sql(
            primary, "SELECT count(*) FROM pg_stat_activity WHERE client_addr IS NOT NULL "
            f"AND query ^@ 'SELECT NOT pg_is_in_recovery' AND query_start > '{kill_time}'") == "2",
            "a probe by each standby")

        with cut_off_primary(ledger, primary):
            assert ledger.complete_requests(1)


def test_a_deposed_primary_is_fenced_while_its_patroni_is_frozen():
    with run_backed_up_ledger() as ledger:
        primary = ledger.wait_for_primary()
        patroni = psutil.Process(primary.get_unit_process(LEDGER_UNIT).pid).children()[0]

        with contextlib.ExitStack() as stack:
            # nsenter stops itself with its child, so it must be continued too. If it were stopped
            # first, it could stop itself again after that.
            stack.callback(patroni.parent().resume)
            stack.enter_context(freeze_processes([patroni.pid]))
            with cut_off_primary(ledger, primary):
                assert ledger.run_sql(primary, "SHOW synchronous_standby_names") == (
                    f'ANY 1 ("{primary.name}")')
            wait_until(lambda: "the standbys have deposed it" in read_member_log(primary),
                       "the former primary to stop")

        assert ledger.wait_for_primary() is not primary


def test_the_standbys_wait_for_the_lease_if_fast_failover_is_off():
    with run_backed_up_ledger() as ledger:
        primary, standby = ledger.wait_for_primary(), ledger.find_standby()
        primary.run("patronictl", "-c", f"{STATE_DIRECTORY}/patroni.yml", "edit-config", "--force",
                    "--quiet", "--set", "fast_failover=false")

        with primary.cut_link():
            wait_until(lambda: fetch_ledger_status(f"http://{standby.address}:2377")["primary"]
                       not in ("", primary.name), "a successor", timeout=3 * LEASE_SECONDS)

        assert not any("took the leader key" in read_member_log(host) for host in ledger.hosts)
