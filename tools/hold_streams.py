#!/usr/bin/python3
"""Holds many concurrent streams on a new `tiny` cluster on this machine, and reports the result.

One process cannot open enough connections, so the clients are divided among shards of
`moeserve bench`. The servers and the shards share the cores of the affinity mask.
"""

import argparse
import contextlib
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

GAP_LIMIT_SECONDS = 0.12
OUTPUT_SIGMA = 0.3  # The load continues until the longest measured request has ended.
START_DELAY_SECONDS = 5  # For each shard to load the model and read the tenants' usage.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--program", type=Path, help="the moeserve binary",
                        default=Path(__file__).resolve().parents[1] / "build/moeserve")
    parser.add_argument("--streams", type=int, default=30000, help="closed-loop clients")
    parser.add_argument("--tenants", type=int, default=400, help="tenants of the workload")
    parser.add_argument("--prompt-mean", type=float, default=8, help="mean prompt tokens")
    parser.add_argument("--output-mean", type=float, default=60, help="mean output tokens")
    parser.add_argument("--gateways", type=int, default=8, help="gateway processes")
    parser.add_argument("--orchestrators", type=int, default=14, help="orchestrator processes")
    parser.add_argument("--expert-hosts", type=int, default=4, help="expert host processes")
    parser.add_argument("--threads", type=int, default=0,
                        help="unpinned compute threads of each of those; with 0, each is one "
                             "thread on a core of its own")
    parser.add_argument("--shards", type=int, default=2, help="load generator processes")
    parser.add_argument("--warm-up", type=float, default=30, help="seconds before the window")
    parser.add_argument("--duration", type=float, default=60, help="measured seconds")
    parser.add_argument("--verify-fraction", type=float, default=0.05,
                        help="part of the streams to compare with the reference")
    parser.add_argument("--up-flag", action="append", default=[],
                        help="adds or replaces a flag of `moeserve up`: --up-flag=--NAME=VALUE")
    parser.add_argument("--work-dir", type=Path,
                        help="new directory that keeps the logs; temporary if omitted")
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
    arguments = parser.parse_args()
    # Requests of an interrupted run would settle during this one, and fail its usage check.
    if arguments.work_dir and arguments.work_dir.exists():
        parser.error(f"--work-dir must not exist; got {arguments.work_dir}")
    return arguments


@contextlib.contextmanager
def run_process(command: list[str]) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def build_up_command(arguments: argparse.Namespace, directory: Path) -> list[str]:
    flags = [f"--data-dir={directory}", "--preset=tiny", "--port=0", "--no-restart",
             f"--tenants={arguments.tenants}", f"--gateways={arguments.gateways}",
             f"--orchestrators={arguments.orchestrators}",
             f"--expert-hosts={arguments.expert_hosts}",
             f"--controller-flag=--min-expert-hosts={arguments.expert_hosts}",
             f"--orchestrator-flag=--gap-limit={GAP_LIMIT_SECONDS}"]
    if arguments.threads == 0:
        flags.append("--single-threaded")
    else:
        flags.append("--no-pinning")
        flags += [f"--{role}-flag=--threads={arguments.threads}"
                  for role in ("orchestrator", "expert-host")]
    last_flags = {flag.rsplit("=", 1)[0]: flag for flag in flags + arguments.up_flag}
    return [str(arguments.program), "up", *last_flags.values()]


def run_shards(arguments: argparse.Namespace, cluster_file: Path) -> list[Path]:
    """Returns the result files."""
    command = [str(arguments.program), "bench", f"--cluster={cluster_file}",
               f"--concurrency={arguments.streams}", f"--tenants={arguments.tenants}",
               f"--prompt-mean={arguments.prompt_mean}", f"--output-mean={arguments.output_mean}",
               f"--output-sigma={OUTPUT_SIGMA}",
               f"--gap-limit-ms={GAP_LIMIT_SECONDS * 1000}", f"--warm-up={arguments.warm_up}",
               f"--duration={arguments.duration}", f"--verify-fraction={arguments.verify_fraction}",
               f"--seed={secrets.randbits(32)}",
               f"--start-time={time.time() + START_DELAY_SECONDS}"]
    if arguments.threads == 0:  # `up` gives the lowest cores to the processes that poll.
        reserved_core_count = arguments.orchestrators + arguments.expert_hosts
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[reserved_core_count:])
    result_files = [cluster_file.with_name(f"shard-{index}.json")
                    for index in range(arguments.shards)]
    with contextlib.ExitStack() as stack:
        shards = []
        for index, path in enumerate(result_files):
            shards.append(stack.enter_context(run_process(
                [*command, f"--shard={index}/{arguments.shards}", f"--write-result={path}"])))
        for shard in shards:
            shard.wait()  # The merge reports violations and missing results.
    return result_files


def hold_streams(arguments: argparse.Namespace, directory: Path) -> int:
    cluster_file = directory / "cluster.json"
    with run_process(build_up_command(arguments, directory)) as cluster:
        while not cluster_file.exists():
            if cluster.poll() is not None:
                return cluster.returncode
            time.sleep(0.1)
        result_files = run_shards(arguments, cluster_file)
    return subprocess.call([arguments.program, "bench", "--merge", *result_files,
                            *(["--json"] if arguments.json else [])])


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the child processes.
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="moeserve-") as temporary_directory:
        try:
            sys.exit(hold_streams(arguments, arguments.work_dir or Path(temporary_directory)))
        except KeyboardInterrupt:
            sys.exit("interrupted")


if __name__ == "__main__":
    main()
