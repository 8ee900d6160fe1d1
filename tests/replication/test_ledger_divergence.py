"""Tests former primaries that return with WAL which their successor lacks."""

import shutil
import signal
import subprocess

from harness.load import freeze_processes, kill_processes
from harness.program import wait_until
from harness.replicated_ledger import (check_ledger, complete_requests, expire_leader_key,
                                       kill_members, wait_for_replication)

MARK_QUERY = "SELECT count(*) FROM pg_class WHERE relname = 'diverged'"


def replace_diverged_primary(cluster):
    """Kills the primary with 8 MB of unreplicated WAL in the segment where its successor forks.
    Returns the former primary, the new primary, the third member and the confirmed streams."""
    former, *others = wait_for_replication(cluster)
    former.write_wal_segments(1)
    streams = complete_requests(cluster)
    check_ledger(cluster.make_client(), streams)
    kill_processes([process.pid for process in former.find_processes("walsender")], signal.SIGSTOP)
    former.run_sql("SELECT pg_logical_emit_message(true, '', repeat('x', 8 << 20))",
                   "CREATE TABLE diverged ()")
    kill_members(former)
    expire_leader_key(others[0])
    streams += complete_requests(cluster)
    primary, third = sorted(others, key=lambda member: member.run_sql("SELECT pg_is_in_recovery()"))
    return former, primary, third, streams


def is_confirmed_alone(primary, standbys):
    """Returns whether a commit returns while the standbys are frozen."""
    first, second = standbys
    with first.freeze(), second.freeze():
        session = subprocess.Popen(["psql", "-qX", primary.format_url() + "?application_name=probe",
                                    "--command=SELECT pg_logical_emit_message(true, '', '')"])
        wait_until(lambda: session.poll() is not None or primary.run_sql(
            "SELECT count(*) FROM pg_stat_activity "
            "WHERE application_name = 'probe' AND wait_event = 'SyncRep'") == "1", "the commit")
        is_confirmed = session.poll() is not None
    assert session.wait() == 0
    return is_confirmed


def test_diverged_wal_confirms_no_commit(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    former, primary, third, streams = replace_diverged_primary(cluster)
    diverged_copy = cluster.directory / "diverged"
    subprocess.run(["cp", "--archive", former.data_directory, diverged_copy], check=True)

    former.start()
    wait_for_replication(cluster)
    assert not is_confirmed_alone(primary, [former, third])

    # The primary already counts this member when its old disk brings the diverged WAL back.
    kill_members(former)
    former.replace_disk(diverged_copy)
    former.start()
    wait_for_replication(cluster)
    assert not is_confirmed_alone(primary, [former, third])
    assert former.run_sql(MARK_QUERY) == "0"
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_diverged_member_keeps_its_data_until_the_clone_is_complete(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    former, primary, third, streams = replace_diverged_primary(cluster)

    # pg_basebackup waits for a checkpoint.
    with freeze_processes([primary.find_processes("checkpointer")[0].pid]):
        former.start()
        wait_until(lambda: former.find_processes("pg_basebackup"), "the clone")
        for process in former.find_processes(r"^\S*moeserve .* clone |pg_basebackup"):
            process.kill()
        wait_until(lambda: former.read_log().count("cloning") > 1, "the next clone")
        kill_members(former)
    kill_members(primary)
    former.start()
    former.wait_for_state("restarted")
    assert former.run_sql(MARK_QUERY) == "1"

    primary.start()  # Its restart makes the election depend on the position of `former`.
    assert wait_for_replication(cluster)[0].name != former.name
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_wal_receiver_that_misses_a_change_of_candidate_blocks_no_election(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    former, primary, third, streams = replace_diverged_primary(cluster)
    kill_members(third)
    primary.run_sql("CREATE TABLE newer ()")
    kill_members(primary)
    expire_leader_key(third)
    third.start()
    former.start()
    wait_until(lambda: "forked off" in former.read_log(), "the WAL receiver to reach `third`")

    # Only the startup process restarts the receiver, and it can miss that change.
    with freeze_processes([former.find_processes(": startup")[0].pid]):
        primary.start()  # It has newer WAL, so `third` yields.
        primary.wait_for_state("primary")

    assert wait_for_replication(cluster)[0].name == primary.name
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_diverged_member_with_the_later_history_file_reports_its_own_timeline(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    former, primary, third, streams = replace_diverged_primary(cluster)
    former_wal_directory = former.data_directory / "pg_wal"
    for path in primary.data_directory.glob("pg_wal/*.history"):  # As its WAL receiver would.
        shutil.chown(shutil.copy(path, former_wal_directory), path.stat().st_uid)
    kill_members(primary, third)

    former.start()
    former.wait_for_state("restarted")
    assert not list(former_wal_directory.glob("*.history"))
    primary.start()
    third.start()

    assert wait_for_replication(cluster)[0].name != former.name
    assert former.run_sql(MARK_QUERY) == "0"
    check_ledger(cluster.make_client(), streams + complete_requests(cluster))
