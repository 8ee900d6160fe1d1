"""Runs a local cluster under load and seeded faults, then checks the history. Needs root.

    PYTHONPATH=tests unshare --net python3 -m faults.run --output-directory DIR
"""

import argparse
import concurrent.futures
import contextlib
import fnmatch
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from faults import network
from faults.check import add_check_arguments, check_directory
from faults.connection import BlockingClient
from faults.deployed_nodes import run_deployed_nodes
from faults.injector import REPORT_TEXTS, Injector, create_faulty_models
from faults.node_checks import list_active_nodes
from faults.nodes import COMPUTE_ROLES, run_nodes
from faults.probes import find_logged_secrets, measure_session_release, wait_for_idle_release
from faults.record import (add_load_arguments, create_tenants, get_status, list_gateway_processes,
                           record_history)
from faults.schedule import (ALL_FAULTS, DISK_FAULTS, REPLICA_FAULTS, SLOW_FAULT, SPOOL_FAULT,
                             draw_schedule, make_upgrade_schedule)
from faults.workers import INITIAL_WORKER_COUNT
from harness.checkpoints import import_model_like_presets
from harness.program import BINARY, wait_until

# An orchestrator keeps the KV memory of a lost gateway's sessions for this long, for resumes.
COOL_DOWN_SECONDS = 10


def parse_core_range(text):
    first_core, last_core = map(int, text.split("-"))
    if last_core < first_core:
        raise ValueError(text)
    return range(first_core, last_core + 1)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_load_arguments(parser)
    add_check_arguments(parser)
    parser.add_argument("--faults", nargs="*", default=["*"], metavar="ROLE:KIND",
                        help="glob patterns over: " + " ".join(map(":".join, ALL_FAULTS))
                        + "; with --deployment, also " + " ".join(map(":".join, REPLICA_FAULTS))
                        + "; by their full names, also "
                        + " ".join(map(":".join, [SLOW_FAULT, SPOOL_FAULT, *DISK_FAULTS])))
    parser.add_argument("--deployment", action="store_true",
                        help="install the output of deploy/generator on hosts made of namespaces, "
                        "with TLS and three ledger hosts, instead of using `moeserve up`")
    parser.add_argument("--workers", type=int,
                        help="autoscale this many machines, each with an orchestrator and an "
                        "expert host")
    parser.add_argument("--upgrade-from", type=os.path.abspath, metavar="BINARY",
                        help="start with this release, and upgrade one node at a time")
    parser.add_argument("--fault-count", type=int,
                        help="default: one of each type. The load lasts until the last has ended")
    parser.add_argument("--fault-interval", type=float, default=3,
                        help="mean seconds between the starts of faults")
    parser.add_argument("--nodes", type=int, default=3,
                        help="number of gateways and of orchestrators")
    parser.add_argument("--expert-hosts", type=int, default=2,
                        help="under light load, the controller leaves all but two of them unused")
    parser.add_argument("--preset", default="tiny", help="as for `moeserve up`")
    parser.add_argument("--imported", action="store_true",
                        help="serve an imported random checkpoint with 128 experts")
    placement = parser.add_mutually_exclusive_group()
    placement.add_argument("--threads", type=int, default=1,
                           help="compute threads per node, without pinning")
    placement.add_argument("--server-cores", type=parse_core_range, default=(),
                           metavar="FIRST-LAST",
                           help="size and pin threads as `moeserve up` does on these cores; "
                           "clients use the others")
    parser.add_argument("--idle-timeout", type=float, default=60,
                        help="seconds after which blocks and cached prefixes are released")
    for flag in ("--orchestrator-flag", "--expert-host-flag", "--controller-flag"):
        parser.add_argument(flag, action="append", default=[], help="as for `moeserve up`")
    arguments = parser.parse_args()
    arguments.fault_types = [
        fault_type for fault_type in ALL_FAULTS + REPLICA_FAULTS * arguments.deployment
        if any(fnmatch.fnmatch(":".join(fault_type), pattern) for pattern in arguments.faults)]
    arguments.fault_types += [
        fault_type for fault_type in [SLOW_FAULT, SPOOL_FAULT] + DISK_FAULTS * arguments.deployment
        if ":".join(fault_type) in arguments.faults]
    if arguments.workers:  # A worker may be stopped before it has reported the damage.
        arguments.fault_types = [(role, kind) for role, kind in arguments.fault_types
                                 if role not in COMPUTE_ROLES or kind not in REPORT_TEXTS]
    if arguments.upgrade_from and (arguments.server_cores or arguments.workers):
        parser.error("--upgrade-from supports neither --server-cores nor --workers")
    if arguments.faults and not arguments.fault_types:
        parser.error(f"--faults matches no fault type; got {arguments.faults}")
    if arguments.deployment:
        for name in ("preset", "server_cores", "orchestrator_flag", "expert_host_flag",
                     "controller_flag", "workers", "upgrade_from", "imported"):
            if getattr(arguments, name) != parser.get_default(name):
                parser.error(f"--deployment does not support --{name.replace('_', '-')}")
    return arguments


def wait_until_healthy(cluster, nodes):
    def is_healthy(url):
        for node in nodes:
            assert not node.has_exited(), f"{node.name} exited; see its log in the history"
        try:
            return BlockingClient(url, None).request("GET", "/health").status == 200
        except OSError:
            return False
    wait_until(lambda: all(map(is_healthy, list_gateway_processes(cluster))), "healthy gateways")


def wait_until_joined(cluster, nodes):
    wait_until(lambda: len(list_active_nodes(get_status(cluster)))
               == sum(node.role not in ("controller", "postgres") and node.is_powered
                      for node in nodes),
               "every node to join")


@contextlib.contextmanager
def avoid_cores(cores):
    """Keeps this thread, and what it starts, off those cores if it has others."""
    affinity = os.sched_getaffinity(0)
    os.sched_setaffinity(0, affinity.difference(cores) or affinity)
    yield
    os.sched_setaffinity(0, affinity)


def record_run(arguments, cluster, nodes, inject_faults):
    """Writes the history, with the times at which memory is released before and after the load."""
    probe_key = create_tenants(cluster)[0]
    session_release_seconds = {ending: measure_session_release(cluster, probe_key, ending)
                               for ending in ("disconnect", "cancel")}
    if arguments.workers:  # Rule `lost_node` compares the nodes at the end with these.
        wait_until(lambda: list_active_nodes(get_status(cluster)).count(("orchestrator", "worker"))
                   == INITIAL_WORKER_COUNT, "the workers that the probes started to drain")
    api_keys = create_tenants(cluster, arguments.tenant_path)
    early_releases = []
    with concurrent.futures.ThreadPoolExecutor() as threads:
        # Reading the ledger of many tenants can take longer than the idle timeout.
        def watch_release():
            if arguments.time_bounds:
                early_releases.append(
                    threads.submit(wait_for_idle_release, cluster, arguments.idle_timeout))

        run = record_history(arguments, cluster, api_keys, inject_faults, watch_release)
    if arguments.workers:
        wait_until(lambda: sum(node.is_powered for node in nodes if node.role == "orchestrator")
                   == INITIAL_WORKER_COUNT, "the stop of the idle workers")
    run |= {"session_release_seconds": session_release_seconds,
            "idle_timeout": arguments.idle_timeout, "is_replicated": arguments.deployment,
            "release_time": early_releases[0].result() if early_releases
            else wait_for_idle_release(cluster, arguments.idle_timeout),
            "logged_secrets": list(find_logged_secrets(cluster, api_keys)),
            "worker_stop_count": sum(node.power_off_count for node in nodes
                                     if node.role == "orchestrator"),
            "commands": [process["command"] for process in cluster["processes"]]}
    (arguments.output_directory / "run.json").write_text(json.dumps(run))


def start_cluster(arguments, directory):
    """Returns a context manager that yields the fields of cluster.json, and the nodes."""
    node_counts = {"controller": 2, "gateway": arguments.nodes, "orchestrator": arguments.nodes,
                   "expert-host": arguments.expert_hosts}
    if arguments.deployment:
        return run_deployed_nodes(directory, node_counts, {
            "threads": arguments.threads, "idle-timeout": arguments.idle_timeout})
    idle_flag = f"--idle-timeout={arguments.idle_timeout}"
    if arguments.workers:
        node_counts |= {"worker": arguments.workers, "orchestrator": [], "expert-host": []}
    if arguments.imported:
        import_model_like_presets(directory / "checkpoint", directory / "model")
    return run_nodes(directory, arguments.threads, arguments.server_cores,
                     arguments.upgrade_from or BINARY, preset=arguments.preset,
                     **{f"{role}s".replace("-", "_"): count for role, count in node_counts.items()},
                     model_dir=directory / "model",
                     expert_host_flag=[idle_flag, *arguments.expert_host_flag],
                     orchestrator_flag=[idle_flag, *arguments.orchestrator_flag],
                     controller_flag=arguments.controller_flag)


def inject_faults(cluster, nodes, directory, schedule):
    """Returns the fault log once every gateway reaches the ledger again."""
    logs = Injector(cluster, nodes, directory).run_schedule(schedule)
    wait_until_healthy(cluster, nodes)
    time.sleep(COOL_DOWN_SECONDS if logs else 0)
    return logs


def main():
    arguments = parse_arguments()
    schedule = draw_schedule(arguments.seed, arguments.fault_types,
                             arguments.fault_count or len(arguments.fault_types),
                             arguments.fault_interval, arguments.deployment)
    arguments.output_directory.mkdir(parents=True)
    network.set_up_namespace()
    with tempfile.TemporaryDirectory(prefix="moeserve-") as name, \
            avoid_cores(arguments.server_cores):
        directory = Path(name)
        directory.chmod(0o755)
        model_directory = arguments.output_directory / "model"
        with start_cluster(arguments, directory) as (cluster, nodes):
            try:
                shutil.copytree(cluster["model_dir"], model_directory)
                create_faulty_models(arguments.preset, model_directory, directory)
                wait_until_healthy(cluster, nodes)
                wait_until_joined(cluster, nodes)
                if arguments.upgrade_from:
                    schedule = sorted(schedule + make_upgrade_schedule(nodes),
                                      key=lambda fault: fault["offset"])
                record_run(arguments, cluster, nodes,
                           lambda: inject_faults(cluster, nodes, directory, schedule))
            finally:
                (arguments.output_directory / "logs").mkdir()
                for process in cluster["processes"]:
                    shutil.copy(process["log_file"], arguments.output_directory / "logs")
    return check_directory(arguments.output_directory, model_directory, arguments.time_bounds)


if __name__ == "__main__":
    sys.exit(main())
