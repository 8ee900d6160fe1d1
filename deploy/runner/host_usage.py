"""Turns the hosts' samples into rates over a window, and into the core time per token."""

import collections
import statistics
from pathlib import Path
from typing import Any

from runner.sampler import read_samples

WORKER_ROLES = ("orchestrator", "expert-host")

Rates = dict[str, float]  # Growth per second, by counter. A CPU time's rate is in cores.


def compute_host_rates(paths: list[Path], start_time: float, end_time: float) -> dict[str, Rates]:
    """Returns the rates by host, over the part of the window that each host has sampled."""
    totals: dict[str, Rates] = collections.defaultdict(lambda: collections.defaultdict(float))
    sampled_seconds: dict[str, float] = collections.defaultdict(float)
    for samples in map(read_samples, paths):
        for previous, sample in zip(samples, samples[1:]):
            overlap = min(sample["time"], end_time) - max(previous["time"], start_time)
            if overlap <= 0:
                continue
            host = samples[0]["host"]
            sampled_seconds[host] += overlap
            for name, growth in sample["growth"].items():
                totals[host][name] += growth * overlap / (sample["time"] - previous["time"])
    return {host: {name: total / sampled_seconds[host] for name, total in counters.items()}
            for host, counters in totals.items()}


def get_mean_rate(hosts: list[Rates], *names: str) -> float:
    return statistics.fmean(sum(host.get(name, 0) for name in names) for host in hosts)


def describe_distributions(hosts: list[Rates]) -> list[dict[str, Any]]:
    rows = []
    for name in sorted({name for host in hosts for name in host}):
        rates = sorted(host.get(name, 0) for host in hosts)
        rows.append({"per_second": name, "mean": statistics.fmean(rates), "min": rates[0]}
                    | {f"p{percent}": rates[len(rates) * percent // 100]
                       for percent in (10, 50, 90)} | {"max": rates[-1]})
    return rows


def compute_token_budget(report: dict[str, Any], workers: list[Rates],
                         worker_count: int) -> dict[str, float]:
    """Returns microseconds of provisioned core time per received token. workers holds the rates
    of the sampled workers, whose mean stands for all worker_count."""
    def count_cores(*names: str) -> float:
        return get_mean_rate(workers, *names) * worker_count

    worker_cores = count_cores(*{name for host in workers for name in host
                                 if name.startswith("cpu.")})
    role_cores = count_cores(*(f"process.{role}" for role in WORKER_ROLES))
    cores = {"attention": (count_cores("metric.orchestrator_busy_seconds")
                           * report["server"]["threads_per_orchestrator"]),
             "experts": count_cores("metric.expert_host_task_seconds"),
             "idle": count_cores("cpu.idle", "cpu.iowait"),
             "steal": count_cores("cpu.steal")}
    cores["polling_and_messages_in_roles"] = role_cores - cores["attention"] - cores["experts"]
    cores["network_outside_roles"] = worker_cores - sum(cores.values())
    cores["other_machines"] = report["server_cores"] - worker_cores
    cores["total"] = report["server_cores"]
    return {name: count * 1e6 / report["throughput"] for name, count in cores.items()}
