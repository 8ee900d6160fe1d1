"""Tests that the loss of a configuration file does not weaken a member's commits."""

import contextlib

import pytest

from harness.program import wait_until
from harness.replicated_ledger import Load, check_ledger, complete_requests, wait_for_replication

STANDBY_NAMES_QUERY = "SHOW synchronous_standby_names"


@contextlib.contextmanager
def isolate_primary(primary, standbys):
    """Leaves its fence no evidence, from etcd or from a standby."""
    with contextlib.ExitStack() as stack:
        for member in [*standbys, primary.get_etcd_member(),
                       *(standby.get_etcd_member() for standby in standbys)]:
            stack.enter_context(member.freeze())
        yield


def test_no_lost_file_turns_synchronous_commit_off(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)
    streams = complete_requests(cluster)
    admitted_names = primary.run_sql(STANDBY_NAMES_QUERY)

    # As after Patroni has rewritten it on a full disk.
    (primary.data_directory / "postgresql.conf").write_text("")
    with isolate_primary(primary, standbys):
        wait_until(lambda: primary.run_sql(STANDBY_NAMES_QUERY) != admitted_names, "the fence")
        assert primary.run_sql(STANDBY_NAMES_QUERY) == f'ANY 1 ("{primary.name}")'
        assert primary.run_sql("SHOW log_error_verbosity") == "terse"
        assert primary.run_sql("SHOW moeserve.requires_standby") == "on"

    primary = wait_for_replication(cluster)[0]
    with Load(cluster.make_client()) as load:
        load.wait_for_progress()
        for name in ("postgresql.conf", "postgresql.auto.conf"):
            (primary.data_directory / name).write_text("")
        primary.reload_configuration()
        wait_until(lambda: "synchronous_standby_names is empty" in primary.read_log(),
                   "the primary to stop")
        load.wait_for_progress()

    assert "ANY 1" in wait_for_replication(cluster)[0].run_sql(STANDBY_NAMES_QUERY)
    check_ledger(cluster.make_client(), streams + load.streams)


@pytest.mark.parametrize("can_write", [False, True], ids=["no write", "no reload"])
def test_a_primary_stops_if_its_fence_has_no_effect(start_cluster, can_write):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)
    if can_write:
        (primary.data_directory / "postgresql.conf").unlink()
    else:  # ALTER SYSTEM then fails, as on a full disk.
        (primary.data_directory / "postgresql.auto.conf.tmp").mkdir()

    with isolate_primary(primary, standbys):
        wait_until(lambda: "it cannot revoke its admissions" in primary.read_log(),
                   "the primary to stop")
