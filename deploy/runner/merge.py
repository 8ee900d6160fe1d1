"""Merges the shards' results and the hosts' samples into one report."""

import gzip
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from runner.bundle import Bundle, RunnerError
from runner.host_usage import (WORKER_ROLES, compute_host_rates, compute_token_budget,
                               describe_distributions)

Report = dict[str, Any]


def find_files(directories: list[Path], pattern: str) -> list[Path]:
    """Of several copies of a growing file, returns the largest."""
    paths = sorted((path for directory in directories for path in directory.rglob(pattern)),
                   key=lambda path: path.stat().st_size)
    return list({path.name: path for path in paths}.values())


def merge_shards(bundle: Bundle, paths: list[Path], server_cores: float) -> Report:
    """Also compares the shards' streams with the reference."""
    with tempfile.TemporaryDirectory() as directory:
        bundle.generate_model(Path(directory, "model"))
        for path in paths:
            Path(directory, path.stem).write_bytes(gzip.decompress(path.read_bytes()))
        bench = subprocess.run(
            [bundle.program, "bench", "--json", "--model-dir=model",
             f"--server-cores={server_cores}", "--merge", *(path.stem for path in paths)],
            cwd=directory, stdout=subprocess.PIPE)
    if not bench.stdout:
        raise RunnerError(f"moeserve bench --merge exited with {bench.returncode} and no report")
    return dict(json.loads(bench.stdout))


def add_host_usage(bundle: Bundle, sample_files: list[Path], report: Report) -> None:
    start_time, window = report["settings"]["start_time"], report["settings"]["window"]
    hosts = bundle.read_hosts()
    rates = compute_host_rates(sample_files, start_time + window["start_s"],
                               start_time + window["end_s"])
    report["hosts"] = rates
    groups = {name: "+".join(hosts[name]["roles"]) if name in hosts else "load" for name in rates}
    report["host_groups"] = {
        group: describe_distributions([rates[name] for name in groups if groups[name] == group])
        for group in sorted(set(groups.values()))}
    workers = {address for role in WORKER_ROLES for address in bundle.list_addresses(role)}
    sampled_workers = [rates[address] for address in workers if address in rates]
    if sampled_workers and report["throughput"] and report["server"]:
        report["budget_us_per_token"] = compute_token_budget(report, sampled_workers, len(workers))
    report["sampled_hosts"] = f"{len(hosts.keys() & rates.keys())} of {len(hosts)}"


def build_report(bundle: Bundle, directories: list[Path], seed: int, server_cores: float) -> Report:
    pattern = f"load-{seed}-*.json.gz"
    shard_files = find_files(directories, pattern)
    if not shard_files:
        raise RunnerError(f"found no {pattern} in {', '.join(map(str, directories))}")
    report = merge_shards(bundle, shard_files, server_cores)
    add_host_usage(bundle, find_files(directories, "samples-*.jsonl.gz"), report)
    return report
