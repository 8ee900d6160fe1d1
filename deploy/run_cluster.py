#!/usr/bin/python3 -B
"""Runs and measures a generated deployment on disposable hosts; see docs/runner.md."""

import argparse
import ipaddress
import json
import re
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Callable

from runner.admin_client import AdminClient
from runner.bundle import Bundle, RunnerError, format_inventory, pack_program, write_deployment
from runner.load_host import prepare_load_host, run_shard, wait_for_shards
from runner.merge import build_report
from runner.readiness import wait_for_cluster
from runner.report_text import format_report
from runner.server_host import LOG_DIRECTORY, NODE_PATTERNS, start_host, start_sampler, stop_units
from runner.tenants import create_tenants

MAX_RANGE_LENGTH = 10000

# Each configure_ function adds the flags of one command, and returns the action that runs it.
Action = Callable[[Bundle, argparse.Namespace], None]


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def parse_addresses(text: str) -> list[str]:
    """Parses addresses and inclusive ranges, as in 10.0.0.1,10.0.0.5-10.0.1.20."""
    addresses = []
    for part in text.split(","):
        bounds = [int(ipaddress.IPv4Address(bound.strip())) for bound in part.split("-", 1)]
        if not 0 <= bounds[-1] - bounds[0] < MAX_RANGE_LENGTH:
            raise argparse.ArgumentTypeError(
                f"a range must have 1 to {MAX_RANGE_LENGTH} addresses; got {part}")
        addresses += [str(ipaddress.IPv4Address(number))
                      for number in range(bounds[0], bounds[-1] + 1)]
    return addresses


def parse_shard(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise argparse.ArgumentTypeError(f"must be INDEX/COUNT with INDEX < COUNT; got {text}")
    return int(match[1]), int(match[2])


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"must be a positive integer; got {text}")
    return int(text)


def configure_pack(parser: argparse.ArgumentParser) -> Action:
    """Copy a binary and its shared libraries into the bundle."""
    parser.add_argument("binary", type=parse_path)
    return lambda bundle, flags: pack_program(bundle, flags.binary)


def configure_plan(parser: argparse.ArgumentParser) -> Action:
    """Write an inventory, a test certificate and the generator's output into the bundle."""
    for name in ("workers", "orchestrators", "expert-hosts", "gateways", "controllers", "ledgers"):
        parser.add_argument(f"--{name}", type=parse_addresses, default=[], metavar="A,B-C")
    parser.add_argument("--gateway-count", type=parse_count, default=2, help="for each host")
    parser.add_argument("--gap-limit", type=float, default=0.12, help="in seconds")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a further TOML line of the inventory")
    parser.add_argument("--preset", default="standard", help="of the model")
    parser.add_argument("--locality", type=float, default=1, help="of the model")

    def run_plan(bundle: Bundle, flags: argparse.Namespace) -> None:
        inventory = format_inventory(
            {"ledger": flags.ledgers, "controller": flags.controllers, "gateway": flags.gateways,
             "orchestrator": flags.workers + flags.orchestrators,
             "expert-host": flags.workers + flags.expert_hosts}, flags.gateway_count,
            [f"flags.orchestrator.gap-limit = {flags.gap_limit}", *flags.set])
        write_deployment(bundle, inventory, {"preset": flags.preset, "locality": flags.locality})
    return run_plan


def configure_start(parser: argparse.ArgumentParser) -> Action:
    """Install the bundle on this host, and start the units that are not running."""
    parser.add_argument("--host", required=True, help="this host's address, or a name for it")
    parser.add_argument("--output-dir", type=parse_path, required=True, help="receives samples")
    parser.add_argument("--log-dir", type=parse_path, default=LOG_DIRECTORY,
                        help="receives the units' output")
    parser.add_argument("--state-dir", type=parse_path,
                        help="holds the ledger and the spool, instead of /var/lib")
    return lambda bundle, flags: start_host(bundle, socket.gethostbyname(flags.host),
                                            flags.output_dir, flags.log_dir, flags.state_dir)


def configure_stop(parser: argparse.ArgumentParser) -> Action:
    """Stop units of this host."""
    parser.add_argument("--units", nargs="+", default=["*"], help="such as ledger or 'gateway-*'")
    parser.add_argument("--stop-timeout", type=float, default=1,
                        help="seconds from SIGTERM to SIGKILL; 0 sends only SIGKILL")
    return lambda _, flags: stop_units(flags.units, flags.stop_timeout)


def configure_restart(parser: argparse.ArgumentParser) -> Action:
    """Stop units of this host, and start them with the bundle's binary and configuration."""
    actions = [configure_stop(parser), configure_start(parser)]
    parser.set_defaults(units=NODE_PATTERNS)

    def run_restart(bundle: Bundle, flags: argparse.Namespace) -> None:
        for action in actions:
            action(bundle, flags)
    return run_restart


def configure_wait(parser: argparse.ArgumentParser) -> Action:
    """Wait until every node is active and the ledger is replicated."""
    parser.add_argument("--timeout", type=float, default=60, help="in seconds")
    return lambda bundle, flags: wait_for_cluster(bundle, AdminClient(bundle, flags.timeout))


def configure_status(parser: argparse.ArgumentParser) -> Action:
    """Print the JSON of /admin/status."""
    parser.add_argument("--timeout", type=float, default=5, help="in seconds")
    return lambda bundle, flags: print(json.dumps(
        AdminClient(bundle, flags.timeout).fetch_json("GET", "/admin/status")))


def configure_create_tenants(parser: argparse.ArgumentParser) -> Action:
    """On a ledger host: wait for the cluster, and create the load's tenants without quotas."""
    parser.add_argument("--tenants", type=parse_count, default=400, help="their number")
    wait_until_ready = configure_wait(parser)

    def run_create_tenants(bundle: Bundle, flags: argparse.Namespace) -> None:
        wait_until_ready(bundle, flags)
        create_tenants(bundle, flags.tenants)
    return run_create_tenants


def configure_prepare_load(parser: argparse.ArgumentParser) -> Action:
    """Generate the model on this load host, and wait for the tenants."""
    parser.add_argument("--tenants", type=parse_count, default=400, help="their number")
    parser.add_argument("--timeout", type=float, default=90, help="in seconds")
    return lambda bundle, flags: prepare_load_host(bundle, AdminClient(bundle, flags.timeout),
                                                   flags.tenants)


def configure_load(parser: argparse.ArgumentParser) -> Action:
    """Run one shard of a load, after prepare-load."""
    parser.add_argument("--seed", type=int, required=True, help="the same in all shards, and new")
    parser.add_argument("--shard", type=parse_shard, default=(0, 1), metavar="INDEX/COUNT")
    parser.add_argument("--output-dir", type=parse_path, required=True, help="receives the result")
    parser.add_argument("--start-delay", type=float, default=8,
                        help="seconds from the last shard's command to the start of the load")
    parser.add_argument("--start-time", type=float, help="a Unix time, instead of --start-delay")
    parser.add_argument("--timeout", type=float, default=40, help="seconds to wait for all shards")
    parser.add_argument("bench_flags", nargs="*", help="flags of `moeserve bench`, after --")

    def run_load(bundle: Bundle, flags: argparse.Namespace) -> None:
        start_sampler(f"load-{flags.shard[0]}", flags.output_dir, LOG_DIRECTORY)
        start_time = flags.start_time or flags.start_delay + wait_for_shards(
            AdminClient(bundle, flags.timeout), flags.seed, flags.shard[1])
        exit_code = run_shard(bundle, flags.seed, flags.shard, start_time, flags.bench_flags,
                              flags.output_dir)
        print(f"finished {time.time() - start_time:.0f} s after the start")
        sys.exit(exit_code)
    return run_load


def configure_merge(parser: argparse.ArgumentParser) -> Action:
    """Verify and report a load, from copies of the hosts' output directories."""
    parser.add_argument("directories", type=parse_path, nargs="+", help="searched recursively")
    parser.add_argument("--seed", type=int, required=True, help="of the load")
    parser.add_argument("--server-cores", type=parse_count, required=True,
                        help="of all hosts of the inventory")
    parser.add_argument("--timeline-step", type=parse_count, default=1, help="seconds per row")
    parser.add_argument("--json-file", type=parse_path, help="receives the full report")
    parser.add_argument("--skip-verification", action="store_true",
                        help="compare no token with the reference, and exit with 1")

    def run_merge(bundle: Bundle, flags: argparse.Namespace) -> None:
        report = build_report(bundle, flags.directories, flags.seed, flags.server_cores,
                              not flags.skip_verification)
        print(format_report(report, flags.timeline_step))
        if flags.json_file:
            flags.json_file.write_text(json.dumps(report))
        sys.exit(0 if report["conditions"]["no_violation"] else 1)
    return run_merge


COMMANDS = {"pack": configure_pack, "plan": configure_plan, "start": configure_start,
            "stop": configure_stop, "restart": configure_restart, "wait": configure_wait,
            "status": configure_status, "create-tenants": configure_create_tenants,
            "prepare-load": configure_prepare_load, "load": configure_load,
            "merge": configure_merge}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=parse_path, required=True,
                        help="the directory of which every host has a copy")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, configure in COMMANDS.items():
        command = commands.add_parser(name, help=configure.__doc__, description=configure.__doc__,
                                      formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(action=configure(command))
    flags = parser.parse_args()
    try:
        flags.action(Bundle(flags.bundle), flags)
    except subprocess.CalledProcessError as error:
        sys.exit(f"error: `{' '.join(map(str, error.cmd))}` exited with {error.returncode}")
    except (RunnerError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
