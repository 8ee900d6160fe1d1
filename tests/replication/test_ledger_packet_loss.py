"""Shows a known issue: until the primary's host leads etcd, a standby's host can demote it."""

import re

import pytest

from faults.network import add_table, run_nft
from harness.backups import run_backed_up_ledger
from harness.known_issues import check_known_issue, mark_known_issue
from harness.namespaces import can_create_hosts
from harness.program import wait_until
from harness.replicated_ledger import LEASE_SECONDS

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

MAX_HEARTBEAT_PACKET_BYTES = 160  # A packet with a log entry of etcd is larger.
TRIAL_COUNT = 6  # On a busy machine, etcd may elect another leader by chance.


def move_etcd_leadership(source, destination):
    """Returns whether `destination` leads."""
    listing = destination.run("sh", "/etc/moeserve/etcdctl.sh", "member", "list", check=False)
    if listing.returncode != 0:  # As during an election.
        return False
    [(member_id, is_leader)] = re.findall(rf"(\w+): name={destination.name} .*isLeader=(\w+)",
                                          listing.stdout)
    source.run("etcdctl", f"--endpoints=https://{source.address}:2379",
               "--cacert=/etc/moeserve/ledger-ca.crt", "--cert=/etc/moeserve/etcd.crt",
               "--key=/etc/moeserve/etcd.key", "move-leader", member_id, check=False)
    return is_leader == "true"


@mark_known_issue("a leader of etcd keeps its role while its heartbeats arrive")
def test_packet_loss_on_a_standby_that_still_leads_etcd_does_not_demote_the_primary():
    with run_backed_up_ledger() as ledger:
        primary, standby = ledger.wait_for_primary(), ledger.find_standby()
        # Holds back the request with which a new primary takes over the leadership.
        add_table("transfer", "input", [f"ip saddr {primary.address} tcp dport 2379 reject"],
                  standby)
        for _ in range(TRIAL_COUNT):
            wait_until(lambda: any(move_etcd_leadership(host, standby) for host in ledger.hosts),
                       f"{standby.name} to lead etcd")

            add_table("loss", "output",
                      [f"tcp {field} 2380 meta length > {MAX_HEARTBEAT_PACKET_BYTES} drop"
                       for field in ("sport", "dport")], standby)

            with check_known_issue():  # A demotion ends the session.
                assert ledger.run_sql(primary, f"SELECT pg_sleep({LEASE_SECONDS})",
                                      "SELECT pg_is_in_recovery()") == "f"
            run_nft("delete", "table", "ip", "loss", host=standby)
