"""Turns the hosts' samples into rates over a window, and into the core time per token."""

import collections
import dataclasses
import statistics
from typing import Any

WORKER_ROLES = ("orchestrator", "expert-host")

Rates = dict[str, float]  # Growth per second, by counter. A CPU time's rate is in cores.


@dataclasses.dataclass
class HostUsage:
    processor: str
    sampled_seconds: float = 0
    totals: dict[str, float] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(float))

    def compute_rates(self) -> Rates:
        return {name: total / self.sampled_seconds for name, total in self.totals.items()}


def sum_samples(sample_lists: list[list[dict[str, Any]]], start_time: float,
                end_time: float) -> dict[str, HostUsage]:
    """Returns the usage by host, over the part of the window that each host has sampled."""
    hosts: dict[str, HostUsage] = {}
    for samples in sample_lists:
        for previous, sample in zip(samples, samples[1:]):
            overlap = min(sample["time"], end_time) - max(previous["time"], start_time)
            if overlap <= 0:
                continue
            usage = hosts.setdefault(samples[0]["host"], HostUsage(samples[0]["processor"]))
            usage.sampled_seconds += overlap
            fraction = overlap / (sample["time"] - previous["time"])
            for name, growth in sample["growth"].items():
                usage.totals[name] += growth * fraction
    return hosts


def sum_counters(hosts: dict[str, HostUsage]) -> dict[str, float]:
    """Returns the growth of the nodes' and the protocols' counters, summed over hosts."""
    totals: dict[str, float] = collections.defaultdict(float)
    for usage in hosts.values():
        for name, total in usage.totals.items():
            if name.startswith(("metric.", "protocol.")):
                totals[name] += total
    return totals


def get_mean_rate(hosts: list[Rates], *names: str) -> float:
    return statistics.fmean(sum(host.get(name, 0) for name in names) for host in hosts)


def get_prefix_rate(hosts: list[Rates], prefix: str) -> float:
    return get_mean_rate(hosts, *{name for host in hosts for name in host
                                  if name.startswith(prefix)})


def describe_distribution(values: list[float]) -> dict[str, float]:
    values = sorted(values)
    return ({"mean": statistics.fmean(values), "min": values[0]}
            | {f"p{percent}": values[len(values) * percent // 100] for percent in (10, 50, 90)}
            | {"max": values[-1]})


def describe_distributions(hosts: list[Rates]) -> list[dict[str, Any]]:
    return [{"per_second": name} | describe_distribution([host.get(name, 0) for host in hosts])
            for name in sorted({name for host in hosts for name in host})]


def compute_token_budget(report: dict[str, Any], workers: list[Rates],
                         worker_count: int) -> dict[str, float]:
    """Returns microseconds of provisioned core time per received token. workers holds the rates
    of the sampled workers, whose mean stands for all worker_count."""
    def count_cores(*names: str) -> float:
        return get_mean_rate(workers, *names) * worker_count

    worker_cores = get_prefix_rate(workers, "cpu.") * worker_count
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
