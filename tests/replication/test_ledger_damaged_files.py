"""Tests members whose files are unreadable or missing, or whose clone is killed."""

import subprocess

from harness.client import Client
from harness.load import freeze_processes
from harness.program import wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, kill_members,
                                       wait_for_replication)


def check_unreadable_configuration(member):
    monitor = Client(member.describe()["monitor_url"], None)
    config_file = member.data_directory.parent / "ledger-member.json"
    config_file.chmod(0)
    wait_until(lambda: "this member cannot lead: cannot open" in member.read_log(), "the warning")
    assert config_file.name in monitor.request("GET", "/health").parse_json(503)["fault"]
    config_file.chmod(0o600)
    wait_until(lambda: monitor.request("GET", "/health").status == 200, "a healthy member")


def check_killed_clone(member, primary):
    old_file = member.data_directory / "old-file"
    old_file.touch()
    command = ["patronictl", "-c", member.data_directory.parent / "patroni.yml", "reinit",
               "--force", "moeserve", member.name]
    # The clone waits for a checkpoint.
    with freeze_processes([process.pid for process in primary.find_processes("checkpointer")]):
        subprocess.run(command, check=True)
        wait_until(lambda: member.find_processes("pg_basebackup"), "the clone")
        for process in member.find_processes("ledger-member .* clone"):
            process.kill()
        wait_until(lambda: "failed to bootstrap" in member.read_log(), "the failure")
        member.wait_for_state("restarted", "standby")
        assert old_file.exists()


def check_unreadable_data(member):
    member.data_directory.chmod(0)
    wait_until(lambda: "repair the data directory" in member.read_log(), "the member to exit")
    member.data_directory.chmod(0o700)


def test_members_report_or_repair_damage_and_keep_their_data(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, standby, damaged = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    kill_members(damaged)
    (damaged.data_directory / "global/pg_control").unlink()
    damaged.start()

    # These run while `damaged` waits for its stall timeout.
    check_unreadable_configuration(standby)
    check_killed_clone(standby, primary)
    check_unreadable_data(standby)

    wait_until(lambda: "this member makes no progress" in damaged.read_log(), "the clone")
    wait_for_replication(cluster)
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
