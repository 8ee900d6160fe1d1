"""Tests the primary's lease: outages of etcd, and a Patroni that freezes."""

import contextlib
import itertools
import json
import subprocess
import time

import psutil

from harness.client import Client
from harness.load import freeze_processes
from harness.program import wait_until
from harness.replicated_ledger import Load, check_ledger, complete_requests, wait_for_replication

TOLERATED_OUTAGE_SECONDS = 5  # As docs/replication.md promises.


def list_etcd_pids(cluster):
    return [psutil.Process(pid).children()[0].pid for pid in cluster.get_pids("etcd")]


def test_the_primary_survives_a_short_etcd_outage(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary = wait_for_replication(cluster)[0]
    patroni = Client(primary.describe()["patroni_url"], None)
    start_time = primary.run_sql("SELECT pg_postmaster_start_time()")
    pids = list_etcd_pids(cluster)

    for frozen_pids in (pids, *itertools.combinations(pids, 2)):
        with freeze_processes(frozen_pids):
            time.sleep(TOLERATED_OUTAGE_SECONDS)
        end_time = time.time()
        wait_until(lambda: patroni.get_json("/patroni")["dcs_last_seen"] > end_time + 1,
                   "Patroni to reach etcd")

        assert primary.run_sql("SELECT pg_postmaster_start_time()") == start_time


def test_a_long_etcd_outage_demotes_the_primary_before_its_watchdog_fires(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary = wait_for_replication(cluster)[0]
    streams = complete_requests(cluster)
    ttl = Client(primary.describe()["patroni_url"], None).get_json("/config")["ttl"]
    config = json.loads((primary.data_directory.parent / "patroni.yml").read_text())

    with freeze_processes(list_etcd_pids(cluster)):
        # The last keepalive may precede the outage by one loop of 1 s.
        wait_until(lambda: "LOG:  shutting down" in primary.read_log(), "all sessions to end",
                   timeout=ttl - config["watchdog"]["safety_margin"] - 1)

    check_ledger(cluster.make_client(), streams + complete_requests(cluster))


def test_a_primary_whose_patroni_freezes_is_stopped_and_replaced(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        primary = wait_for_replication(cluster)[0]
        with freeze_processes([primary.describe()["pid"]]):
            wait_until(lambda: "immediate shutdown" in primary.read_log(), "the primary to stop")
            load.wait_for_progress()

        assert wait_for_replication(cluster)[0].name != primary.name
    load.check_ledger(cluster.make_client())


def test_standbys_with_the_marker_of_a_takeover_give_the_primary_no_evidence(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    primary, *standbys = wait_for_replication(cluster)
    with contextlib.ExitStack() as stack:
        for standby in standbys:
            stack.enter_context(subprocess.Popen(
                ["psql", "-qX", f"{standby.format_url()}?application_name=moeserve-deposing"],
                stdin=subprocess.PIPE))
            wait_until(lambda: standby.run_sql(
                "SELECT count(*) FROM pg_stat_activity "
                "WHERE application_name = 'moeserve-deposing'") == "1", "the marker")
        offset = len(primary.read_log())

        with freeze_processes(list_etcd_pids(cluster)):
            wait_until(lambda: "commits wait until etcd" in primary.read_log()[offset:],
                       "the fence to expire")
