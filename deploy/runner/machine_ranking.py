"""Compares the hosts of one group, and names the last ones."""

from typing import Any

from runner.host_usage import Rates, describe_distribution, get_prefix_rate

LAST_MACHINE_COUNT = 3
# The highest value of each is the last.
RANKED_FIELDS = ("decode_call_ms", "mean_gap_ms", "steal_percent", "busy_percent")
# Summed over the sampled part of the window.
COUNTERS = {
    "tcp_retransmissions": ("protocol.Tcp.RetransSegs",),
    "tcp_timeouts": ("protocol.TcpExt.TCPTimeouts",),
    "udp_drops": ("protocol.Udp.InErrors", "protocol.Udp.SndbufErrors"),
    "stalled_calls": ("metric.expert_client_stalled_calls",),
    "refused_sessions": ("metric.orchestrator_refused_sessions",),
    "failovers": ("metric.gateway_failovers",),
    "misses": ("metric.gateway_refused_requests.unavailable",
               *(f"metric.gateway_request_verdicts.{verdict}"
                 for verdict in ("late_first_token", "late_gaps", "failed")))}

Machine = dict[str, Any]


def describe_machine(rates: Rates, sampled_seconds: float, layer_count: int) -> Machine:
    """Omits the fields of roles that did no work on the host."""
    core_count = get_prefix_rate([rates], "cpu.")
    idle, iowait, steal = (100 * rates.get(f"cpu.{state}", 0) / core_count
                           for state in ("idle", "iowait", "steal"))
    machine: Machine = {
        "busy_percent": 100 - idle - iowait - steal, "steal_percent": steal,
        "disk_busy_percent": 100 * max((rate for name, rate in rates.items()
                                        if name.startswith("disk_busy.")), default=0)}
    if token_rate := rates.get("metric.orchestrator_generated_tokens"):
        stream_count = rates.get("gauge.orchestrator_sessions", 0)
        machine |= {"streams": stream_count, "mean_gap_ms": 1e3 * stream_count / token_rate,
                    "round_trip_ms": 1e3 * rates.get("gauge.orchestrator_round_trip_seconds", 0)}
    elif gap_rate := rates.get("metric.gateway_inter_token_latency_seconds_count"):
        gap_seconds = rates["metric.gateway_inter_token_latency_seconds_sum"]
        machine |= {"streams": rates.get("gauge.gateway_streams", 0),
                    "mean_gap_ms": 1e3 * gap_seconds / gap_rate}
    if layer_count and (step_rate := rates.get("metric.orchestrator_steps.decode")):
        call_rate = step_rate * layer_count / (layer_count + 1)  # The output step calls no expert.
        machine["decode_call_ms"] = (1e3 * rates.get("metric.orchestrator_call_seconds.decode", 0)
                                     / call_rate)
    if expert_cores := rates.get("metric.expert_host_task_seconds"):
        machine["expert_cores"] = expert_cores
    return machine | {field: round(sampled_seconds * sum(rates.get(name, 0) for name in names))
                      for field, names in COUNTERS.items()}


def list_numeric_fields(machines: list[Machine]) -> list[str]:
    """Omits those that are zero on every machine."""
    return list(dict.fromkeys(field for machine in machines for field, value in machine.items()
                              if value and not isinstance(value, str)))


def describe_spread(machines: list[Machine]) -> list[dict[str, Any]]:
    return [{"field": field}
            | describe_distribution([machine[field] for machine in machines if field in machine])
            for field in list_numeric_fields(machines)]


def list_last_machines(machines: list[Machine]) -> list[dict[str, Any]]:
    fields = list_numeric_fields(machines)
    reasons: dict[int, list[str]] = {}
    for field in RANKED_FIELDS:
        values = [(machine[field], index) for index, machine in enumerate(machines)
                  if machine.get(field)]
        for _, index in sorted(values, reverse=True)[:LAST_MACHINE_COUNT]:
            reasons.setdefault(index, []).append(field.split("_")[-2])
    return [{"last_in": ",".join(names)}
            | {field: machines[index].get(field, "-") for field in ("host", "processor", *fields)}
            for index, names in reasons.items()]
