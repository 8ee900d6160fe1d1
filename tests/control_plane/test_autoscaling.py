"""Workers of `up --autoscale` follow the demand."""

from pathlib import Path

import psutil

from harness.background_load import BackgroundLoad
from harness.load import SHORT_BODY, freeze_processes, kill_processes
from harness.program import wait_until

BODY = {"prompt": list(range(1, 901)), "max_tokens": 100, "ignore_eos": True, "seed": 3}
# An orchestrator holds only a few of those requests, whatever the machine's speed.
OPTIONS = {"orchestrators": [], "expert_hosts": [], "workers": 4, "autoscale": True,
           "no_pinning": True, "expert_host_flag": "--threads=1",
           "orchestrator_flag": ["--threads=1", "--kv-memory=8MiB", "--first-token-limit=0.05"]}
PF_EXITING = 0x4  # In the flags of /proc/PID/stat.


def start_load(cluster, client, client_count):
    """Each client repeats BODY at once if it is refused, and fails on a wrong answer."""
    [reference] = cluster.run_reference([BODY])

    def send_request():
        response = client.request("POST", "/v1/completions", BODY)
        if response.status in (429, 503):
            return None
        assert response.parse_json()["choices"][0]["text"] == reference["text"]
        return response
    return BackgroundLoad([send_request] * client_count)


def wait_for_capacity(cluster, predicate, description):
    """Returns the leader's status."""
    def check_status():
        response = cluster.make_admin_client().request("GET", "/admin/status")
        status = response.status == 200 and response.parse_json()
        return (status and status["controller"]["is_leader"] and predicate(status["capacity"])
                and status)
    return wait_until(check_status, description, timeout=120)


def count_workers(capacity, state):
    return sum(worker["state"] == state for worker in capacity["workers"])


def test_workers_follow_the_demand_through_a_controller_failover(start_cluster):
    cluster = start_cluster(**OPTIONS, controllers=2, controller_flag="--worker-stop-delay=4")
    assert len(cluster.get_pids("orchestrator")) == 2

    with start_load(cluster, cluster.make_client(), 32):
        status = wait_for_capacity(
            cluster, lambda capacity: (count_workers(capacity, "serving") == 4
                                       and capacity["needed_worker_count"] >= 4), "four workers")
    pids = cluster.get_pids("orchestrator") + cluster.get_pids("expert-host")
    kill_processes([process["pid"] for process in cluster.get_processes("controller")
                    if process["address"] == status["controller"]["address"]])

    idle_status = wait_for_capacity(
        cluster, lambda capacity: count_workers(capacity, "stopped") == 2, "two stopped workers")
    for field in ("needed_orchestrator_count", "needed_expert_host_count"):
        assert idle_status[field] < status[field]
    assert sum(map(has_begun_exit, pids)) == len(pids) - 4
    wait_until(lambda: sum(map(psutil.pid_exists, pids)) == 4, "four reaped processes", timeout=30)
    with start_load(cluster, cluster.make_client(), 1) as load:
        load.wait_for_progress()


def test_throttled_requests_are_no_demand(start_cluster):
    cluster = start_cluster(**OPTIONS)
    client = cluster.create_tenant(expert_calls_per_second=100)

    with start_load(cluster, client, 8):
        wait_until(lambda: cluster.sum_counter("gateway", "throttled_requests_total") > 200,
                   "throttled requests")

    def has_counted_only_unthrottled_requests():
        [report] = cluster.fetch_reports("gateway").values()
        return report["offered_prompts_total"] == (
            report["accepted_requests_total"] + report["refused_requests_total"]) > 0
    wait_until(has_counted_only_unthrottled_requests, "equal counts")


def test_commands_that_fail_or_hang_are_replaced(start_cluster, tmp_path):
    # The working directory of the controller is the parent of the data directory.
    command = (f'case "$1" in worker-2) exit 3;; worker-3) sleep 999 & echo $! > {tmp_path}/pid; '
               'wait;; *) touch "data/running-workers/$1";; esac')
    cluster = start_cluster(**OPTIONS | {"workers": 5}, controller_flag=[
        "--min-workers=3", "--worker-command-timeout=3", f"--worker-start-command={command}"])

    status = wait_for_capacity(
        cluster, lambda capacity: count_workers(capacity, "serving") == 3, "three workers")

    assert [worker["error"] for worker in status["capacity"]["workers"][2:]] == [
        "starting failed: the command exited with code 3",
        "starting failed: the command exceeded its timeout", ""]
    wait_until(lambda: has_exited(int((tmp_path / "pid").read_text())), "the command to be killed")


def test_timeout_kills_other_process_groups_and_success_kills_nothing(start_cluster, tmp_path):
    command = (f'setsid sleep 200 & echo $! > {tmp_path}/"$1"; '
               'case "$1" in worker-2) wait;; *) touch "data/running-workers/$1";; esac')
    cluster = start_cluster(**OPTIONS, controller_flag=[
        "--min-workers=3", "--worker-command-timeout=3", f"--worker-start-command={command}"])

    wait_for_capacity(
        cluster, lambda capacity: count_workers(capacity, "serving") == 3, "three workers")

    background_pid = read_pid(tmp_path / "worker-3")
    assert not has_exited(background_pid)
    kill_processes([background_pid])
    wait_until(lambda: has_exited(read_pid(tmp_path / "worker-2")), "the command to be killed",
               timeout=30)


def test_leader_runs_commands_only_while_its_lease_is_certain(start_cluster, tmp_path):
    pid_file = tmp_path / "pid"
    cluster = start_cluster(**OPTIONS, controllers=1, controller_flag=[
        "--min-workers=3", "--worker-command-timeout=900",
        f"--worker-start-command=echo $$ > {pid_file}; exec sleep 200"])
    wait_until(lambda: read_pid(pid_file), "a start command", timeout=60)

    with cluster.freeze_postgres():
        wait_until(lambda: has_exited(read_pid(pid_file)), "the command to be killed", timeout=30)
        wait_for_capacity(cluster, lambda capacity: count_workers(capacity, "starting") == 0,
                          "no start in progress")
        pid_file.unlink()

    wait_until(lambda: read_pid(pid_file), "the command to be repeated", timeout=60)


def test_stopping_worker_takes_no_request(start_cluster):
    cluster = start_cluster(**OPTIONS | {"workers": 3}, controller_flag=[
        "--worker-stop-delay=1", "--worker-command-timeout=900", "--worker-stop-command=true"])
    client = cluster.make_client()
    (cluster.data_directory / "running-workers/worker-2").touch()
    status = wait_for_capacity(
        cluster, lambda capacity: (count_workers(capacity, "stopping") == 1
                                   and count_workers(capacity, "serving") == 2), "a stop")
    serving_addresses = {node["address"] for node in status["nodes"] if node["state"] == "active"}

    with freeze_processes([process["pid"] for process in cluster.get_processes("orchestrator")
                           if process["address"] in serving_addresses]):
        wait_until(lambda: client.request("GET", "/health").status == 503, "no orchestrator",
                   timeout=30)
        assert client.complete(SHORT_BODY).status == 503


def test_dead_worker_counts_as_failed_until_it_serves_and_stopped_one_does_not(start_cluster):
    cluster = start_cluster(**OPTIONS | {"workers": 3}, controllers=1, controller_flag=[
        "--worker-stop-delay=1", "--worker-command-timeout=900", "--worker-start-command=true"])
    [controller] = cluster.get_processes("controller")
    running_directory = cluster.data_directory / "running-workers"

    def has_failed_count(count):
        return f"moeserve_controller_failed_workers {count}\n" in cluster.fetch_metrics(controller)

    (running_directory / "worker-2").touch()
    status = wait_for_capacity(
        cluster, lambda capacity: (count_workers(capacity, "stopped") == 1
                                   and count_workers(capacity, "serving") == 2), "a stop")
    assert has_failed_count(0)

    machine = next(worker["machine"] for worker in status["capacity"]["workers"]
                   if worker["state"] == "serving")
    (running_directory / machine).unlink()
    wait_until(lambda: has_failed_count(1), "a failed worker", timeout=60)

    (running_directory / machine).touch()
    wait_until(lambda: has_failed_count(0), "the worker's return", timeout=60)


def read_pid(path):
    """Returns 0 until a command has written the file."""
    return int(path.read_text() or 0) if path.exists() else 0


def has_exited(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def has_begun_exit(pid):
    """Linux sets PF_EXITING before it closes the sockets, and frees the pid only later."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return bool(int(fields[6]) & PF_EXITING)
