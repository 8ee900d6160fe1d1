"""Shows a known issue: clients of several poolers miss a change of primary."""

import contextlib
import re
import subprocess

from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import Ledger, get_ledger
from harness.pooler import run_pooler
from harness.program import wait_until
from harness.replicated_ledger import wait_for_replication


@mark_known_issue("PgBouncer repeats the in_hot_standby of its first server connection")
def test_a_client_finds_the_new_primary_through_a_pooler_for_each_member(start_cluster, tmp_path):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)

    def format_url(address):
        return re.sub("@[^/]+", f"@{address}", get_ledger(cluster).url)

    with contextlib.ExitStack() as stack:
        # A client tries them in order, so each pooler connects to its member.
        addresses = [stack.enter_context(run_pooler(format_url(member.describe()["address"])))
                     for member in (*standbys, primary)]
        ledger = Ledger(format_url(",".join(addresses)), tmp_path / "url")
        ledger.run_command("tenant", "create", "before")

        subprocess.run(["patronictl", "-c", primary.data_directory.parent / "patroni.yml",
                        "switchover", "--force", "--candidate", standbys[0].name], check=True)
        wait_until(lambda: wait_for_replication(cluster)[0].name != primary.name, "the switchover")

        get_ledger(cluster).run_command("tenant", "create", "direct")
        with check_known_issue():
            ledger.run_command("tenant", "create", "after")
