"""Divides the hosts' core time and the mean gap between tokens into their parts."""

from typing import Any

from runner.host_usage import Rates, get_mean_rate, get_prefix_rate

MIN_NAMED_PROCESS_SHARE = 0.005
NODE_ROLES = ("orchestrator", "expert-host", "gateway", "controller")
GAP_PARTS = {"attention_queue": "step_queue_us", "attention": "step_compute_us",
             "network": "network_us", "expert_queue": "expert_queue_us",
             "experts": "expert_compute_us"}


def compute_core_percentages(hosts: list[Rates], orchestrator_thread_count: float) -> Rates:
    """The parts add up to 100."""
    total = get_prefix_rate(hosts, "cpu.")
    cores = {"attention": (get_mean_rate(hosts, "metric.orchestrator_busy_seconds")
                           * orchestrator_thread_count),
             "experts": get_mean_rate(hosts, "metric.expert_host_task_seconds"),
             "roles_in_kernel": get_mean_rate(hosts, *(f"kernel.{role}" for role in NODE_ROLES))}
    role_names = {f"process.{role}" for role in NODE_ROLES}
    cores["roles_polling_and_messages"] = get_mean_rate(hosts, *role_names) - sum(cores.values())
    for name in sorted({name for host in hosts for name in host} - role_names):
        if (name.startswith("process.")
                and get_mean_rate(hosts, name) >= MIN_NAMED_PROCESS_SHARE * total):
            cores[name] = get_mean_rate(hosts, name)
    waits = {state: get_mean_rate(hosts, f"cpu.{state}") for state in ("iowait", "steal", "idle")}
    cores["interrupts_and_other"] = total - sum(cores.values()) - sum(waits.values())
    return {name: 100 * count / total for name, count in (cores | waits).items() if count}


def compute_gap_parts(server: dict[str, Any], hosts: list[Rates]) -> Rates:
    """Returns milliseconds of the mean gap at the gateways, or nothing if none was sampled."""
    histogram = "metric.gateway_inter_token_latency_seconds"
    gap_count = get_mean_rate(hosts, f"{histogram}_count")
    if not gap_count:
        return {}
    total = 1e3 * get_mean_rate(hosts, f"{histogram}_sum") / gap_count
    parts = {name: server["decode_layer"][field] * server["layer_count"] / 1e3
             for name, field in GAP_PARTS.items()}
    return parts | {"output_step_and_cohort_wait": total - sum(parts.values()), "total": total}
