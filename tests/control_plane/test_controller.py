"""Controller failover, joining and draining nodes, and placement."""

import re
import signal
import subprocess
import time

import pytest

from harness.background_load import make_verified_load
from harness.expectations import assert_stream_matches
from harness.load import freeze_processes, kill_processes
from harness.program import TIMEOUT_SECONDS, wait_until

BODY = {"prompt": "The harbor at night", "max_tokens": 60, "ignore_eos": True, "seed": 11}
# Replicates under the light load of a test, and never packs it onto fewer hosts.
LOADED_FLAGS = ["--loaded-streams=0", "--min-expert-hosts=100"]


def run_verified_streams(cluster):
    return make_verified_load(cluster.make_client(), cluster.read_description()["model_dir"])


def wait_for_cluster_status(cluster, predicate, description):
    admin = cluster.make_admin_client()

    def check_status():
        response = admin.request("GET", "/admin/status")
        return response.status == 200 and predicate(status := response.parse_json()) and status
    return wait_until(check_status, description, timeout=60)


def wait_for_leader(cluster, after_epoch=0):
    """Returns the status from a leader that has published a table and heard from all nodes."""
    expected_addresses = {process["address"] for role in ("orchestrator", "expert-host")
                          for process in cluster.get_processes(role)}
    return wait_for_cluster_status(cluster, lambda status: (
        status["controller"]["is_leader"] and get_epoch(status) > after_epoch
        and {node["address"] for node in status["nodes"]} >= expected_addresses
        and all(node["uptime_seconds"] > 0 for node in status["nodes"])), "a leader")


def get_epoch(status):
    return status["controller"]["table_version"]["epoch"]


def get_serving_hosts(status):
    """Returns the set of hosts that take calls, for each block."""
    return [{replica["host"] for replica in block["replicas"] if replica["share"] > 0}
            for block in status["blocks"]]


def find_node(status, address):
    return next((node for node in status["nodes"] if node["address"] == address), None)


def get_leader_process(cluster, status):
    return next(process for process in cluster.get_processes("controller")
                if process["address"] == status["controller"]["address"])


def get_leader_pid(cluster, status):
    return get_leader_process(cluster, status)["pid"]


@pytest.mark.parametrize("signal_number", [
    pytest.param(signal.SIGKILL, marks=pytest.mark.sanitizer), signal.SIGTERM])
def test_standby_takes_over_and_keeps_placement(start_cluster, signal_number):
    cluster = start_cluster(controllers=2, expert_hosts=3, no_restart=True)
    with run_verified_streams(cluster):
        before = wait_for_leader(cluster)

        kill_processes([get_leader_pid(cluster, before)], signal_number)

        after = wait_for_leader(cluster, after_epoch=get_epoch(before))
    assert after["controller"]["address"] != before["controller"]["address"]
    assert get_serving_hosts(after) == get_serving_hosts(before)


def test_frozen_leader_stands_by_when_it_wakes(start_cluster):
    cluster = start_cluster(controllers=2, expert_hosts=3, no_restart=True)
    with run_verified_streams(cluster):
        before = wait_for_leader(cluster)
        with freeze_processes([get_leader_pid(cluster, before)]):
            successor = wait_for_leader(cluster, after_epoch=get_epoch(before))
        time.sleep(3)  # Time in which the old leader could publish a table.
        after = wait_for_leader(cluster)
    assert after["controller"]["address"] == successor["controller"]["address"]
    assert get_epoch(after) == get_epoch(successor)
    assert get_serving_hosts(after) == get_serving_hosts(before)


def test_superseded_leader_stands_by_without_a_ledger_and_can_lead_again(start_cluster, tmp_path):
    ledger_cluster = start_cluster(expert_hosts=1, no_restart=True)
    kill_processes(ledger_cluster.get_pids("controller"), signal.SIGTERM)  # Releases the lease.
    # A connection attempt on the event loop would outlast the test.
    url_file = tmp_path / "url"
    url_file.write_text(ledger_cluster.read_description()["ledger_url"] + "&connect_timeout=3600")
    cluster = start_cluster(controllers=2, no_restart=True,
                            controller_flag=f"--ledger-url-file={url_file}")
    before = wait_for_leader(cluster)
    old_leader = get_leader_process(cluster, before)
    kill_processes([old_leader["pid"]], signal.SIGSTOP)
    successor = wait_for_leader(cluster, after_epoch=get_epoch(before))

    with ledger_cluster.freeze_postgres():
        kill_processes([old_leader["pid"]], signal.SIGCONT)
        wait_until(lambda: "moeserve_controller_is_leader 0" in cluster.fetch_metrics(old_leader),
                   "the old leader to stand by", timeout=60)

    kill_processes([get_leader_pid(cluster, successor)])
    after = wait_for_leader(cluster, after_epoch=get_epoch(successor))
    assert after["controller"]["address"] == old_leader["address"]


def test_restarted_controller_keeps_placement(start_cluster):
    cluster = start_cluster(controllers=1, expert_hosts=3)
    with run_verified_streams(cluster):
        before = wait_for_leader(cluster)

        kill_processes(cluster.get_pids("controller"))

        after = wait_for_leader(cluster, after_epoch=get_epoch(before))
    assert get_serving_hosts(after) == get_serving_hosts(before)


def test_restarted_controller_keeps_the_age_of_a_lost_node(start_cluster):
    cluster = start_cluster(controllers=1)
    epoch = get_epoch(wait_for_leader(cluster))
    host = cluster.get_processes("expert-host")[0]

    def get_age_seconds(status):
        return (find_node(status, host["address"]) or {}).get("heartbeat_age_seconds", 0)

    with freeze_processes([host["pid"]]):
        wait_for_cluster_status(cluster, lambda status: get_age_seconds(status) > 4, "a lost host")
        kill_processes(cluster.get_pids("controller"))
        status = wait_for_cluster_status(cluster, lambda status: (
            get_epoch(status) > epoch and find_node(status, host["address"])), "a new controller")

    assert get_age_seconds(status) > 4


def test_requests_succeed_without_any_controller(start_cluster):
    cluster = start_cluster(controllers=1, no_restart=True)
    kill_processes(cluster.get_pids("controller"))
    admin = cluster.make_admin_client()
    wait_until(lambda: admin.request("GET", "/admin/status").status == 503, "status 503")

    stream = cluster.make_client().open_stream(BODY).read_to_end()

    assert_stream_matches(stream, cluster.run_reference([BODY])[0])


def test_leader_replaces_failed_host_while_ledger_is_down(start_cluster):
    cluster = start_cluster(controllers=2, expert_hosts=3, no_restart=True)
    before = wait_for_leader(cluster)
    host = cluster.get_processes("expert-host")[0]

    with cluster.freeze_postgres():
        time.sleep(4)  # Longer than the lease.
        kill_processes([host["pid"]])
        after = wait_for_cluster_status(cluster, lambda status: all(
            hosts and host["address"] not in hosts for hosts in get_serving_hosts(status)),
            "a placement without the failed host")

    assert get_epoch(after) == get_epoch(before)
    assert find_node(after, host["address"])["state"] == "unreachable"


def test_host_joins_takes_calls_and_drains(start_cluster):
    cluster = start_cluster(no_restart=True, controller_flag=LOADED_FLAGS)
    known_addresses = {node["address"] for node in wait_for_leader(cluster)["nodes"]}
    command = re.sub(r"(--(?:metrics-)?listen[=\0][\d.]+):\d+", r"\1:0",
                     "\0".join(cluster.get_processes("expert-host")[0]["command"])).split("\0")

    def find_new_host(status):
        return next((node for node in status["nodes"] if node["address"] not in known_addresses
                     and node["expert_host"]["expert_calls_total"] > 0), None)

    with run_verified_streams(cluster), subprocess.Popen(command) as process:
        try:
            address = find_new_host(wait_for_cluster_status(
                cluster, find_new_host, "calls on the new host"))["address"]
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()
        after = wait_for_cluster_status(
            cluster, lambda status: not find_node(status, address), "the host's removal")
    assert all(hosts and hosts <= known_addresses for hosts in get_serving_hosts(after))


def test_orchestrator_under_load_calls_only_other_machines(start_cluster):
    cluster = start_cluster(expert_hosts=3, block_size=64, controller_flag=["--loaded-streams=0"],
                            orchestrator_flag=["--machine=expert-host-0", "--no-latency-routing",
                                               "--suspect-timeout=60"])
    other_hosts = {process["address"] for process in cluster.get_processes("expert-host")[1:]}

    def has_copies_on_other_hosts(status):
        return all(other_hosts <= {replica["host"] for replica in block["replicas"]
                                   if replica["state"] == "warm"} for block in status["blocks"])

    def count_same_machine_calls_after_progress():
        call_count = cluster.sum_counter("orchestrator", "call_messages_total")
        load.wait_for_progress()
        wait_until(lambda: cluster.sum_counter("orchestrator", "call_messages_total") > call_count,
                   "a heartbeat")
        return cluster.sum_counter("orchestrator", "same_machine_calls_total")

    with run_verified_streams(cluster) as load:
        wait_for_cluster_status(cluster, has_copies_on_other_hosts, "copies on other machines")
        assert count_same_machine_calls_after_progress() == 0


def test_blocks_get_warm_spares_under_load_and_release_memory_in_silence(start_cluster):
    cluster = start_cluster(block_size=64, expert_host_flag=["--idle-timeout=3"],
                            controller_flag=[*LOADED_FLAGS, "--spares=under-load"])

    def has_warm_spares(status):
        return all([replica["state"] for replica in block["replicas"]] == ["warm", "warm"]
                   for block in status["blocks"])

    with run_verified_streams(cluster):
        status = wait_for_cluster_status(cluster, has_warm_spares, "two copies of each block")
    assert status["resident_bytes"] == 2 * status["model_expert_bytes"]
    wait_for_cluster_status(cluster, lambda status: status["resident_bytes"] == 0, "no weights")
