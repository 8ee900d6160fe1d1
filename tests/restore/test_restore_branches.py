"""Each time can be restored, also after restores have forked the archived WAL."""

import datetime
import time

import pytest

from harness.backups import DATA_DIRECTORY, LEDGER_UNIT, run_backed_up_ledger, wait_for_segment
from harness.deployment import get_gateway_unit, try_get_json
from harness.load import SHORT_BODY
from harness.namespaces import can_create_hosts
from harness.program import wait_until

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")


def test_restores_follow_the_timeline_of_their_target_and_keep_restrictions():
    with run_backed_up_ledger() as ledger:
        suspended_client = ledger.deployment.create_tenant("suspended")
        key = ledger.call_admin("POST", "acme/keys", {}, 201)
        bills = ledger.complete_requests(2)
        first_time = ledger.mark_time()
        bills |= ledger.complete_requests(2)
        ledger.set_marker(2)
        second_time = ledger.mark_time()
        ledger.take_backup()
        ledger.call_admin("DELETE", f"acme/keys/{key['key_id']}")
        ledger.call_admin("PUT", "suspended", {"suspended": True})

        ledger.restore(f"--time={first_time}")
        assert (ledger.fetch_marker(), ledger.fetch_bills()) == (1, bills)
        ledger.set_marker(3)
        # This normally precedes the new timeline's first backup.
        third_time = ledger.mark_time()
        ledger.wait_for_backups(3)
        fourth_time = ledger.mark_time()  # Its backup has the settings of a promoted member.

        ledger.archive_wal()
        ledger.stop_for_restore()
        ledger.run_restore(f"--time={fourth_time}")
        ledger.hosts[0].run("rm", "-r", DATA_DIRECTORY)
        ledger.run_restore(f"--time={second_time}")
        ledger.start_restored_ledger()
        assert (ledger.fetch_marker(), ledger.fetch_bills()) == (2, bills)

        ledger.restore(f"--time={third_time}")
        assert (ledger.fetch_marker(), ledger.fetch_bills()) == (3, bills)
        revoked_client = ledger.deployment.make_client(key["api_key"])
        assert [client.request("POST", "/v1/completions", {"prompt": "Hi", "max_tokens": 1}).status
                for client in (ledger.client, revoked_client, suspended_client)] == [200, 401, 403]


def test_two_restores_keep_later_tenants_and_their_restrictions():
    with run_backed_up_ledger() as ledger:
        first_time = ledger.mark_time()
        clients = [ledger.deployment.create_tenant(name)
                   for name in ("unchanged", "rotated", "suspended", "deleted")]
        second_time = ledger.mark_time()
        ledger.call_admin("POST", "rotated/keys", {"revoke_others": True}, 201)
        ledger.call_admin("PUT", "suspended", {"suspended": True})
        ledger.call_admin("DELETE", "deleted")

        ledger.restore(f"--time={first_time}")
        assert ledger.call_admin("GET", "suspended")["suspended"]
        ledger.restore(f"--time={second_time}")

        assert [client.complete(SHORT_BODY).status for client in clients] == [200, 401, 403, 401]


def test_a_time_during_a_failover_is_restored():
    with run_backed_up_ledger() as ledger:
        ledger.archive_wal()  # Restarts archive_timeout.
        bills = ledger.complete_requests(2)
        ledger.set_marker(2)
        segment = ledger.run_sql(ledger.wait_for_primary(),
                                 "SELECT pg_walfile_name(pg_current_wal_lsn())")

        def mark_time_without_primary(primary):
            wait_for_segment(ledger.repositories[0], segment)  # When it demotes itself.
            return datetime.datetime.now(datetime.UTC).isoformat()

        target_time = ledger.fail_over(mark_time_without_primary)
        bills |= ledger.complete_requests(2)
        ledger.set_marker(3)

        ledger.restore(f"--time={target_time}")

        assert (ledger.fetch_marker(), ledger.fetch_bills()) == (2, bills)
        # A later restore would otherwise take this timeline for a failover of replaced hosts.
        assert "\tbefore " in ledger.hosts[0].run(
            "sh", "-c", f"cat {DATA_DIRECTORY}/pg_wal/*.history").stdout


def test_a_final_period_keeps_its_usage():
    with run_backed_up_ledger() as ledger:
        def run_sql(*statements):
            return ledger.run_sql(ledger.wait_for_primary(), r"\connect moeserve",
                                  "SELECT pg_advisory_lock(hashtext('moeserve maintenance'))",
                                  *statements)

        bills = ledger.complete_requests(1)
        # After this step of the clock, maintenance leaves final_time far before the target.
        run_sql("UPDATE maintenance_clock SET paused_until = 'infinity'",
                "UPDATE usage_detail SET final_time = 0")
        target_time = ledger.mark_time()
        bills |= ledger.complete_requests(1)
        end_time = int(time.time()) + 1
        run_sql("INSERT INTO usage_deltas SELECT id, 1000000000, 1, 1, 0, 1, 96 FROM tenants",
                "SELECT roll_up_usage()", f"UPDATE usage_detail SET final_time = {end_time}")
        path = f"/v1/usage?start_time=0&end_time={end_time}"
        final_usage = ledger.client.get_json(path)
        assert final_usage["expert_calls"] == sum(bills.values()) + 96
        wait_until(lambda: time.time() > end_time, "the next period")
        bills |= ledger.complete_requests(1)

        ledger.restore(f"--time={target_time}")

        assert wait_until(lambda: try_get_json(ledger.client, path), "the usage") == final_usage
        assert ledger.fetch_bills() == bills


def test_a_timeline_that_lacks_confirmed_commits_is_not_restored_silently():
    """Old ledger hosts that still run archive such a timeline when one of them is promoted."""
    with run_backed_up_ledger() as ledger:
        fork_lsn = ledger.run_sql(ledger.wait_for_primary(), "SELECT pg_current_wal_lsn()")
        ledger.complete_requests(1)
        ledger.switch_over()
        ledger.complete_requests(1)
        ledger.take_backup()
        ledger.archive_wal()
        ledger.stop_for_restore()
        [archive] = ledger.repositories[0].glob("archive/*/*-1")
        segment = max(archive.glob("00000002*/*.zst"))
        foreign_segment = archive / "0000000300000000" / f"00000003{segment.name[8:]}"
        foreign_segment.parent.mkdir()
        foreign_segment.hardlink_to(segment)
        (archive / "00000003.history").write_text(f"1\t{fork_lsn}\tno recovery target specified\n")

        result = ledger.run_restore("--unverified-keys=keep", check=False)

        assert result.returncode == 1
        assert "timeline 3 lacks commits that this ledger confirmed" in result.stderr


def test_the_operator_selects_the_timeline_after_replaced_hosts_have_failed_over():
    """The old data and the old keys of etcd stand for the replaced hosts."""
    with run_backed_up_ledger() as ledger:
        ledger.restore()
        ledger.wait_for_backups(2)
        bills = ledger.complete_requests(2)
        ledger.archive_wal()
        for host in ledger.hosts:
            host.run("mv", f"{DATA_DIRECTORY}.before-restore", f"{DATA_DIRECTORY}.replaced")
        ledger.stop_for_restore()
        ledger.hosts[0].run("sh", "/etc/moeserve/etcdctl.sh", "rm", "/service/moeserve/epoch")
        for host in ledger.hosts:
            host.run("mv", f"{DATA_DIRECTORY}.replaced", DATA_DIRECTORY)
            host.start_unit(LEDGER_UNIT)
        ledger.worker.start_unit(get_gateway_unit(0))
        ledger.mark_time()
        target_time = ledger.mark_time()
        ledger.archive_wal()
        ledger.stop_for_restore()

        for flags in ([], [f"--time={target_time}"]):
            result = ledger.run_restore(*flags, "--unverified-keys=keep", check=False)
            assert result.returncode == 1
            assert "timeline 3: ancestors [1, 2], last commit 2" in result.stderr
        ledger.run_restore("--timeline=3", "--unverified-keys=keep")
        ledger.start_restored_ledger()

        assert ledger.fetch_bills() == bills
