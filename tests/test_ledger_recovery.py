"""Tests that the ledger survives failover, a full disk, and backup and restore."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from harness.background_load import BackgroundLoad
from harness.client import Client
from harness.cluster import Cluster
from harness.load import freeze_processes
from harness.program import wait_until

BODY = {"prompt": "Hello", "max_tokens": 8, "seed": 1, "ignore_eos": True}


class Load(BackgroundLoad):
    """Streams requests one after another, and records those that were accepted."""

    def __init__(self, client):
        def read_stream():
            with contextlib.suppress(AssertionError):  # A refusal, which is not accepted.
                return client.open_stream(BODY).read_to_end()
        super().__init__([read_stream])

    def check_ledger(self, client):
        """Checks that the ledger holds the accepted requests, their bills, and nothing else."""
        def get_records():
            responses = [client.request("GET", f"/v1/requests/{stream.request_id}")
                         for stream in self.streams]
            if any(response.status == 503 for response in responses):
                return None
            records = [response.parse_json() for response in responses]
            return all(record["status"] != "running" for record in records) and records

        records = wait_until(get_records, "all requests to end")
        for stream, record in zip(self.streams, records):
            assert record["usage"]["completion_tokens"] == len(stream.positions)
            assert not stream.is_done or record["status"] == "completed"
        usage = client.get_json("/v1/usage")
        assert usage["requests"] == len(records)
        assert usage["expert_calls"] == sum(record["usage"]["expert_calls"] for record in records)


def get_replicas_by_role(cluster):
    """Maps the Patroni role of each running replica to its entry in cluster.json."""
    processes = {process["name"]: process for process in cluster.get_processes("postgres")}
    for process in processes.values():
        with contextlib.suppress(ConnectionError):
            members = Client(process["patroni_url"], None).get_json("/cluster")["members"]
            return {member["role"]: processes[member["name"]] for member in members
                    if member["state"] in ("running", "streaming")}
    return {}


def wait_for_replication(cluster):
    def get_replicas():
        replicas = get_replicas_by_role(cluster)
        return len(replicas) == 3 and replicas
    return wait_until(get_replicas, "a leader, a synchronous standby and a replica")


def replace_disk(cluster, replica, old_copy=None):
    """Kills replica, and leaves it an empty data directory or old_copy."""
    os.kill(cluster.process.pid, signal.SIGSTOP)  # Delays the restart.
    try:
        os.kill(replica["pid"], signal.SIGKILL)
        data_directory = Path(replica["data_dir"])
        # The lock is free once all of the replica's processes are gone.
        subprocess.run(["flock", data_directory.parent, "true"], check=True)
        wait_until(lambda: shutil.rmtree(data_directory, ignore_errors=True)
                   or not data_directory.exists(), "the deletion")
        if old_copy:
            old_copy.rename(data_directory)
    finally:
        os.kill(cluster.process.pid, signal.SIGCONT)


def copy_disk(replica, destination):
    """Takes a physical backup that has the owner of the replica's data directory."""
    data_directory = Path(replica["data_dir"])
    password = (data_directory.parents[1] / "secrets/postgres-password").read_text()
    subprocess.run(["pg_basebackup", "--checkpoint=fast", "--pgdata", destination, "--dbname",
                    f"postgresql://replicator:{password}@{replica['address']}"], check=True)
    subprocess.run(["chown", "-R", "--reference", data_directory, destination], check=True)
    return destination


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_nothing_accepted_is_lost_with_the_primary_and_its_disk(start_cluster, disk):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        primary = wait_for_replication(cluster)["leader"]
        old_copy = copy_disk(primary, cluster.directory / "copy") if disk == "old" else None
        load.wait_for_progress()

        replace_disk(cluster, primary, old_copy)
        load.wait_for_progress()

        # The first primary has to catch up, or no commit survives the second loss.
        wait_until(lambda: get_replicas_by_role(cluster).get("leader", primary)["name"]
                   != primary["name"], "another leader")
        replace_disk(cluster, wait_for_replication(cluster)["leader"])
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_a_primary_with_an_old_disk_waits_for_a_slow_standby(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        replicas = wait_for_replication(cluster)
        old_copy = copy_disk(replicas["leader"], cluster.directory / "copy")
        load.wait_for_progress()

        with freeze_processes([replicas["sync_standby"]["pid"]]):
            replace_disk(cluster, replicas["leader"], old_copy)
            time.sleep(7)  # Enough for the primary to restart and hold an election.

        assert wait_for_replication(cluster)["leader"]["name"] == replicas["sync_standby"]["name"]
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_a_primary_that_wakes_after_a_failover_loses_nothing(start_cluster):
    cluster = start_cluster(ledger_replicas=3)
    with Load(cluster.make_client()) as load:
        primary = wait_for_replication(cluster)["leader"]
        load.wait_for_progress()
        reaper = psutil.Process(primary["pid"]).parent()
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for process in reaper.children(recursive=True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)
            load.wait_for_progress()

        assert wait_for_replication(cluster)["leader"]["name"] != primary["name"]
        load.wait_for_progress()
    load.check_ledger(cluster.make_client())


def test_replicated_ledger_restarts_under_a_private_parent(tmp_path):
    cluster = Cluster(tmp_path, ledger_replicas=3).start()
    try:
        with Load(cluster.make_client()) as load:
            load.wait_for_progress()
        cluster.process.kill()
        cluster.process.wait()
        load.check_ledger(cluster.start().make_client())
    finally:
        cluster.stop()


def test_a_full_disk_refuses_requests_and_loses_nothing(temporary_directory):
    disk = temporary_directory / "data/postgres"
    disk.mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m,mode=0700", "tmpfs",
                       disk]).returncode != 0:
        pytest.skip("needs permission to mount a tmpfs")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        cluster = Cluster(temporary_directory).start()
        stack.callback(cluster.stop)
        with Load(cluster.make_client()) as load:
            load.wait_for_progress()
            subprocess.run(["cp", "/dev/zero", disk / "filler"], capture_output=True)
            wait_until(lambda: cluster.make_client().request("GET", "/health").status == 503
                       and "No space left" in cluster.read_logs(), "the ledger to fail")
            (disk / "filler").unlink()
            load.wait_for_progress()
        load.check_ledger(cluster.make_client())


def test_a_backup_restores_tenants_requests_and_usage(start_cluster):
    source = start_cluster()
    with Load(source.make_client()) as load:
        load.wait_for_progress()
    backup_file = source.directory / "ledger.dump"
    subprocess.run(["pg_dump", "--format=custom", "--file", backup_file,
                    source.read_description()["ledger_url"]], check=True)

    target = start_cluster()
    subprocess.run(["pg_restore", "--clean", "--if-exists", "--single-transaction", "--no-owner",
                    "--dbname", target.read_description()["ledger_url"], backup_file], check=True)

    client = Client(target.read_description()["gateways"][0], source.make_client().api_key)
    wait_until(lambda: client.request("GET", "/v1/usage").status == 200, "the restored key")
    load.check_ledger(client)
    assert client.resume_stream(load.streams[0].request_id).read_to_end().token_ids == \
        load.streams[0].token_ids
    wait_until(lambda: client.complete(BODY).status == 200, "a new request")
