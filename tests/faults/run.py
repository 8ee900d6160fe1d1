"""Runs a local cluster under load and seeded faults, then checks the history. Needs root.

    PYTHONPATH=tests unshare --net python3 -m faults.run --output-directory DIR
"""

import argparse
import fnmatch
import shutil
import sys
import tempfile
from pathlib import Path

from faults import network
from faults.check import add_check_arguments, check_directory
from faults.injector import Injector, create_faulty_models
from faults.nodes import run_nodes
from faults.record import add_load_arguments, record_history
from faults.schedule import ALL_FAULTS, draw_schedule
from harness.client import Client
from harness.program import wait_until

COOL_DOWN_SECONDS = 3


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_load_arguments(parser)
    add_check_arguments(parser)
    parser.add_argument("--faults", nargs="*", default=["*"], metavar="ROLE:KIND",
                        help="glob patterns over: " + " ".join(map(":".join, ALL_FAULTS)))
    parser.add_argument("--fault-count", type=int,
                        help="default: one of each type. The load lasts until the last has ended")
    parser.add_argument("--fault-interval", type=float, default=3,
                        help="mean seconds between the starts of faults")
    parser.add_argument("--nodes", type=int, default=3,
                        help="number of gateways, of orchestrators and of expert hosts")
    parser.add_argument("--threads", type=int, default=1, help="compute threads per node")
    parser.add_argument("--orchestrator-flag", action="append", default=[])
    arguments = parser.parse_args()
    arguments.fault_types = [
        fault_type for fault_type in ALL_FAULTS
        if any(fnmatch.fnmatch(":".join(fault_type), pattern) for pattern in arguments.faults)]
    if arguments.faults and not arguments.fault_types:
        parser.error(f"--faults matches no fault type; got {arguments.faults}")
    return arguments


def wait_until_healthy(cluster):
    def is_healthy(url):
        try:
            return Client(url, None).request("GET", "/health").status == 200
        except OSError:
            return False
    wait_until(lambda: all(map(is_healthy, cluster["gateways"])), "healthy gateways")


def main():
    arguments = parse_arguments()
    schedule = draw_schedule(arguments.seed, arguments.fault_types,
                             arguments.fault_count or len(arguments.fault_types),
                             arguments.fault_interval)
    arguments.duration = max([arguments.duration] + [
        fault["offset"] + fault["duration"] + COOL_DOWN_SECONDS for fault in schedule])
    arguments.output_directory.mkdir(parents=True)
    network.set_up_namespace()
    with tempfile.TemporaryDirectory(prefix="moeserve-") as name:
        directory = Path(name)
        directory.chmod(0o755)
        model_directory = arguments.output_directory.resolve() / "model"
        with run_nodes(directory, arguments.threads, gateways=arguments.nodes,
                       orchestrators=arguments.nodes, expert_hosts=arguments.nodes, controllers=2,
                       model_dir=model_directory, orchestrator_flag=arguments.orchestrator_flag,
                       controller_flag=["--spares=under-load", "--loaded-streams=1",
                                        f"--min-expert-hosts={arguments.nodes}"]
                       ) as (cluster, nodes):
            try:
                network.mark_connections(nodes)
                create_faulty_models(model_directory, directory)
                wait_until_healthy(cluster)
                injector = Injector(cluster, nodes, directory)
                record_history(arguments, cluster, lambda: injector.run_schedule(schedule))
            finally:
                shutil.copytree(directory / "data/logs", arguments.output_directory / "logs")
    return check_directory(arguments.output_directory, model_directory, arguments.time_bounds)


if __name__ == "__main__":
    sys.exit(main())
