"""A point-in-time restore reaches its target, or fails and changes nothing."""

import datetime
import json
import re
import shutil

import pytest

from harness.backups import DATA_DIRECTORY, LEDGER_UNIT, run_backed_up_ledger, wait_for_segment
from harness.deployment import get_gateway_unit
from harness.known_issues import check_known_issue, mark_known_issue
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

ETCDCTL = ["sh", "/etc/moeserve/etcdctl.sh"]


def list_files(repository):
    return {path: path.stat().st_mtime_ns for path in repository.rglob("*") if path.is_file()}


def run_failing_restore(ledger, *flags):
    """Returns the error message."""
    result = ledger.run_restore(*flags, check=False)
    assert result.returncode == 1, result.stderr
    assert ledger.hosts[0].run("test", "-e", DATA_DIRECTORY, check=False).returncode == 1
    return result.stderr.splitlines()[-1]


def wait_for_confirmed_position(ledger, primary):
    """Waits until etcd has the primary's current WAL position."""
    lsn = int(ledger.run_sql(primary, "SELECT pg_current_wal_lsn() - '0/0'"))
    wait_until(lambda: json.loads(primary.run(
        *ETCDCTL, "get", "/service/moeserve/confirmed-").stdout)[-1] >= lsn, "the position")


def start_replacement_hosts(ledger):
    """They create an empty ledger."""
    for old_host in ledger.hosts:
        host = ledger.deployment.create_host(old_host.name, old_host.address)
        for unit in host.list_units():
            host.start_unit(unit)


def test_trials_and_failures_change_nothing_and_name_the_last_time():
    with run_backed_up_ledger() as ledger:
        [repository] = ledger.repositories
        first_bills = ledger.complete_requests(2)
        first_time = ledger.mark_time()
        ledger.write_wal_segments(1)
        damaged_segment = ledger.write_wal_segments(1)
        ledger.complete_requests(2)
        ledger.archive_wal()
        ledger.stop_for_restore()
        files = list_files(repository)

        ledger.run_restore(f"--time={first_time}")
        ledger.hosts[0].run("rm", "-r", DATA_DIRECTORY)
        future_time = datetime.datetime.now(datetime.UTC).isoformat()
        assert "the last time that it reached is" in run_failing_restore(
            ledger, f"--time={future_time}")
        last_file = max(repository.glob("archive/*/*/*/*.zst"))
        last_file.chmod(0o000)
        assert f"ended before the end of {last_file.name[:24]}" in run_failing_restore(ledger)
        last_file.chmod(0o640)
        assert list_files(repository) == files

        [damaged_file] = repository.glob(f"archive/*/*/*/{damaged_segment}-*")
        damaged_file.unlink()
        [last_time] = re.findall(r"the last time that it reached is (\S+)$",
                                 run_failing_restore(ledger))
        assert "Pass --unverified-keys" in run_failing_restore(ledger, f"--time={last_time}")
        ledger.run_restore(f"--time={last_time}", "--unverified-keys=revoke")
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == first_bills
        assert ledger.client.request("GET", "/v1/usage").status == 401


def test_a_time_before_the_database_was_dropped_is_restored():
    with run_backed_up_ledger() as ledger:
        bills = ledger.complete_requests(2)
        target_time = ledger.mark_time()
        ledger.run_sql(ledger.wait_for_primary(), "DROP DATABASE moeserve WITH (FORCE)")
        ledger.archive_wal()
        ledger.stop_for_restore()

        assert "Pass --unverified-keys" in run_failing_restore(ledger, f"--time={target_time}")
        ledger.run_restore(f"--time={target_time}", "--unverified-keys=keep")
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills


def test_a_time_in_the_unarchived_wal_of_an_accepted_loss_is_refused():
    with run_backed_up_ledger() as ledger:
        primary, stale_standby = ledger.wait_for_primary(), ledger.find_standby()
        lost_hosts = [host for host in ledger.hosts if host is not stale_standby]
        bills = ledger.complete_requests(1)
        segment = ledger.write_wal_segments(1)
        stale_standby.stop_unit(LEDGER_UNIT)
        ledger.run_sql(primary, "SELECT pg_logical_emit_message(true, '', '')")
        for name in (segment, ledger.run_sql(primary, "SELECT pg_walfile_name(pg_switch_wal())")):
            wait_for_segment(ledger.repositories[0], name)
        ledger.repositories[0].chmod(0o000)
        ledger.complete_requests(1)
        target_time = datetime.datetime.now(datetime.UTC).isoformat()
        for host in sorted(lost_hosts, key=lambda host: host is primary):
            ledger.crash_member(host)
            host.run("rm", "-r", DATA_DIRECTORY)
        ledger.repositories[0].chmod(0o777)
        ledger.start_after_loss(stale_standby)
        ledger.mark_time()
        ledger.archive_wal()
        ledger.stop_for_restore()

        [last_time] = re.findall(r"the last time that it reached is (\S+)$",
                                 run_failing_restore(ledger, f"--time={target_time}"))
        ledger.run_restore(f"--time={last_time}")
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills


def test_second_repository_restores_on_replaced_hosts():
    with run_backed_up_ledger(repository_count=2) as ledger:
        bills = ledger.complete_requests(2)
        ledger.archive_wal()
        for host in ledger.hosts:
            host.destroy()
        for path in ledger.repositories[0].iterdir():
            shutil.rmtree(path)
        start_replacement_hosts(ledger)
        for host in ledger.hosts:
            log_file = host.get_log_file("moeserve-backup.service")
            wait_until(lambda: "repo2 belongs to another ledger" in log_file.read_text(),
                       "the refusal to back up the empty ledger")

        ledger.stop_for_restore()
        # Nothing shows that repo2 was not behind repo1, even after a trial.
        assert "repo1 is empty or not mounted" in run_failing_restore(ledger)
        ledger.run_restore("--unverified-keys=keep")
        ledger.hosts[0].run("rm", "-r", DATA_DIRECTORY)
        assert "repo1 is empty or not mounted" in run_failing_restore(ledger)
        ledger.run_restore("--unverified-keys=keep")
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills
        ledger.wait_for_backups(2)
        ledger.archive_wal()


def test_a_time_in_the_wal_that_was_lost_with_all_disks_is_refused():
    with run_backed_up_ledger() as ledger:
        primary = ledger.wait_for_primary()
        bills = ledger.complete_requests(1)
        wait_for_segment(ledger.repositories[0], ledger.write_wal_segments(1))
        ledger.repositories[0].chmod(0o000)
        ledger.complete_requests(1)
        target_time = datetime.datetime.now(datetime.UTC).isoformat()
        ledger.worker.stop_unit(get_gateway_unit(0))
        for host in sorted(ledger.hosts, key=lambda host: host is primary):
            ledger.crash_member(host)
            host.run("rm", "-r", DATA_DIRECTORY)
        ledger.repositories[0].chmod(0o777)
        ledger.run_restore("--unverified-keys=keep")
        ledger.start_restored_ledger()
        ledger.mark_time()
        ledger.archive_wal()
        ledger.stop_for_restore()

        result = ledger.run_restore(f"--time={target_time}", check=False)

        assert "the replay ended before" in result.stderr
        assert result.returncode == 1
        ledger.run_restore(f"--time={result.stderr.split()[-1]}")  # The last time that it reached.
        ledger.start_restored_ledger()
        assert ledger.fetch_bills() == bills


@pytest.mark.parametrize("are_hosts_replaced", [True, pytest.param(False, marks=mark_known_issue(
    "a revocation is confirmed before it is archived"))])
def test_a_revocation_in_unarchived_wal_is_not_lost_silently(are_hosts_replaced):
    with run_backed_up_ledger() as ledger:
        primary = ledger.wait_for_primary()
        ledger.archive_wal()
        ledger.repositories[0].chmod(0o000)
        ledger.call_admin("POST", "acme/keys", {"revoke_others": True}, 201)
        wait_for_confirmed_position(ledger, primary)
        for host in sorted(ledger.hosts, key=lambda host: host is primary):
            if are_hosts_replaced:
                host.destroy()
            else:
                ledger.crash_member(host)
                host.run("rm", "-r", DATA_DIRECTORY)
        ledger.repositories[0].chmod(0o777)
        if are_hosts_replaced:
            start_replacement_hosts(ledger)
            ledger.stop_for_restore()

        assert "Pass --unverified-keys" in run_failing_restore(ledger)
        if not are_hosts_replaced:
            ledger.run_restore("--unverified-keys=keep")
            ledger.start_restored_ledger()
            with check_known_issue():
                assert ledger.client.request("GET", "/v1/usage").status == 401


def test_a_key_choice_discards_no_wal_that_the_replaced_data_has():
    with run_backed_up_ledger() as ledger:
        [repository], host = ledger.repositories, ledger.hosts[0]
        ledger.archive_wal()
        repository.chmod(0o000)
        ledger.switch_over(None if ledger.wait_for_primary() is host else host)
        primary = ledger.wait_for_primary()
        bills = ledger.complete_requests(2)
        ledger.call_admin("POST", "acme/keys", {"revoke_others": True}, 201)
        ledger.worker.stop_unit(get_gateway_unit(0))
        ledger.write_wal_segments(1)
        ledger.mark_time()  # A commit in an incomplete segment.
        wait_for_confirmed_position(ledger, primary)
        lsn = ledger.run_sql(primary, "SELECT pg_current_wal_flush_lsn()")
        wait_until(lambda: ledger.run_sql(
            host, f"SELECT NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() >= '{lsn}'") == "t",
            "the WAL on the restoring host")
        for member in sorted(ledger.hosts, key=lambda member: member is primary):
            ledger.crash_member(member)
            member.run("mv", DATA_DIRECTORY, f"{DATA_DIRECTORY}.before-restore")
        repository.chmod(0o777)

        message = run_failing_restore(ledger, "--unverified-keys=keep")

        assert "data.before-restore has WAL that was never archived" in message
        host.run("sh", "-c", message.split("To keep them, run: ")[1])
        assert "last segment is incomplete" in run_failing_restore(ledger, "--unverified-keys=keep")
        host.run("rm", "-r", f"{DATA_DIRECTORY}.before-restore")
        ledger.run_restore("--unverified-keys=keep")
        ledger.start_restored_ledger()
        assert ledger.fetch_bills() == bills
        assert ledger.client.request("GET", "/v1/usage").status == 401
