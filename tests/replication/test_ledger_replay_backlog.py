"""Shows a known issue: PostgreSQL starts a WAL receiver only once its replay runs out of WAL."""

import subprocess

from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import freeze_processes
from harness.program import wait_until
from harness.replicated_ledger import kill_members, wait_for_replication

RECONNECT_TIMEOUT_SECONDS = 10


@mark_known_issue("commits wait for the whole replay backlog")
def test_the_only_standby_reconnects_while_it_has_a_replay_backlog(start_cluster):
    primary, standby, absent = wait_for_replication(start_cluster(ledger_replicas=3))
    kill_members(absent)

    with freeze_processes([standby.find_processes("startup")[0].pid]):
        primary.write_wal_segments(1)
        primary.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
        wait_until(lambda: not primary.find_processes("walsender.*streaming"), "the interruption")

        with check_known_issue(subprocess.TimeoutExpired):
            subprocess.run(["psql", "-qX", "--command=SELECT pg_logical_emit_message(true, '', '')",
                            primary.format_url()], check=True, timeout=RECONNECT_TIMEOUT_SECONDS)
