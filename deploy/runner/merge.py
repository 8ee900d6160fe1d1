"""Merges the shards' results and the hosts' samples into one report."""

import collections
import gzip
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from runner.bundle import Bundle, RunnerError
from runner.host_usage import (WORKER_ROLES, HostUsage, compute_token_budget,
                               describe_distributions, sum_counters, sum_samples)
from runner.machine_ranking import describe_machine, describe_spread, list_last_machines
from runner.measurement_check import count_gateway_verdicts, describe_load_host
from runner.sampler import read_samples
from runner.time_breakdown import compute_core_percentages, compute_gap_parts

Report = dict[str, Any]


def find_files(directories: list[Path], pattern: str) -> list[Path]:
    """Of several copies of a growing file, returns the largest."""
    paths = sorted((path for directory in directories for path in directory.rglob(pattern)),
                   key=lambda path: path.stat().st_size)
    return list({path.name: path for path in paths}.values())


def remove_stream_samples(shard_json: bytes) -> bytes:
    return json.dumps(json.loads(shard_json) | {"unverified_streams": []}).encode()


def merge_shards(bundle: Bundle, paths: list[Path], server_cores: float,
                 should_verify: bool) -> Report:
    """If should_verify, also compares the shards' streams with the reference."""
    with tempfile.TemporaryDirectory() as directory:
        if should_verify:
            bundle.generate_model(Path(directory, "model"))
        for path in paths:
            shard_json = gzip.decompress(path.read_bytes())
            Path(directory, path.stem).write_bytes(
                shard_json if should_verify else remove_stream_samples(shard_json))
        bench = subprocess.run(
            [bundle.program, "bench", "--json", *(["--model-dir=model"] if should_verify else []),
             f"--server-cores={server_cores}", "--merge", *(path.stem for path in paths)],
            cwd=directory, stdout=subprocess.PIPE)
    if not bench.stdout:
        raise RunnerError(f"moeserve bench --merge exited with {bench.returncode} and no report")
    return dict(json.loads(bench.stdout))


def describe_group(hosts: dict[str, HostUsage], server: dict[str, Any]) -> dict[str, Any]:
    rates = [usage.compute_rates() for usage in hosts.values()]
    machines = [{"host": name, "processor": usage.processor}
                | describe_machine(host_rates, usage.sampled_seconds, server.get("layer_count", 0))
                for (name, usage), host_rates in zip(hosts.items(), rates)]
    return {"processors": dict(collections.Counter(usage.processor for usage in hosts.values())),
            "core_percent": compute_core_percentages(rates,
                                                     server.get("threads_per_orchestrator", 0)),
            "spread": describe_spread(machines), "last_machines": list_last_machines(machines),
            "rates": describe_distributions(rates), "machines": machines}


def add_host_usage(bundle: Bundle, sample_files: list[Path], report: Report) -> None:
    start_time, window = report["settings"]["start_time"], report["settings"]["window"]
    hosts = bundle.read_hosts()
    samples = [read_samples(path) for path in sample_files]
    window_times = start_time + window["start_s"], start_time + window["end_s"]
    usages = sum_samples(samples, *window_times)
    rates = {name: usage.compute_rates() for name, usage in usages.items()}
    report["hosts"] = rates
    groups: dict[str, dict[str, HostUsage]] = collections.defaultdict(dict)
    for name, usage in usages.items():
        groups["+".join(hosts[name]["roles"]) if name in hosts else "load"][name] = usage
    report["host_groups"] = {name: describe_group(groups[name], report["server"])
                             for name in sorted(groups)}
    window_totals = sum_counters(usages)
    report["gateway_verdicts"] = count_gateway_verdicts(window_totals)
    load_hosts = (describe_load_host(host_samples, *window_times) for host_samples in samples
                  if host_samples and host_samples[0]["host"] not in hosts)
    report["load_hosts"] = sorted(filter(None, load_hosts),
                                  key=lambda host: -float(host["starved_s"]))
    run_totals = sum_counters(sum_samples(samples, start_time,
                                          start_time + len(report["time_series"])))
    report["counters"] = [{"name": name, "window": window_totals.get(name, 0), "whole_load": total}
                          for name, total in sorted(run_totals.items())]
    workers = {address for role in WORKER_ROLES for address in bundle.list_addresses(role)}
    sampled_workers = [rates[address] for address in workers if address in rates]
    if sampled_workers and report["throughput"] and report["server"]:
        report["budget_us_per_token"] = compute_token_budget(report, sampled_workers, len(workers))
        report["gap_parts_ms"] = compute_gap_parts(report["server"], list(rates.values()))
    report["sampled_hosts"] = f"{len(hosts.keys() & rates.keys())} of {len(hosts)}"


def build_report(bundle: Bundle, directories: list[Path], seed: int, server_cores: float,
                 should_verify: bool) -> Report:
    pattern = f"load-{seed}-*.json.gz"
    shard_files = find_files(directories, pattern)
    if not shard_files:
        raise RunnerError(f"found no {pattern} in {', '.join(map(str, directories))}")
    report = merge_shards(bundle, shard_files, server_cores, should_verify)
    if not should_verify:
        report["passed"] = report["conditions"]["no_violation"] = False
        report["check_errors"].append("--skip-verification compared no token with the reference")
    add_host_usage(bundle, find_files(directories, "samples-*.jsonl.gz"), report)
    return report
