"""Shows whether the clients' misses arose in the servers or on the load hosts."""

from typing import Any

from runner.host_usage import get_prefix_rate
from runner.sampler import CPU_STATES

VERDICT_PREFIX = "metric.gateway_request_verdicts."
REFUSAL_PREFIX = "metric.gateway_refused_requests."
# An interval with less idle time, or more steal time, can delay a client's reads.
MIN_IDLE_PERCENT = 10
MAX_STEAL_PERCENT = 25


def count_gateway_verdicts(totals: dict[str, float]) -> dict[str, float]:
    """Returns the good fraction and the counts of the requests that ended or were refused in the
    period of totals, or nothing if there was none."""
    counts = {name.removeprefix(prefix): round(total) for name, total in sorted(totals.items())
              for prefix in (VERDICT_PREFIX, REFUSAL_PREFIX) if name.startswith(prefix)}
    if not (request_count := sum(counts.values())):
        return {}
    return {"good_fraction": counts.get("good", 0) / request_count, **counts}


def describe_load_host(samples: list[dict[str, Any]], start_time: float,
                       end_time: float) -> dict[str, Any]:
    """Returns the worst intervals of one sample file in the window, or nothing if it has none."""
    steal_percents, idle_percents, starved_seconds = [], [], 0.0
    for previous, sample in zip(samples, samples[1:]):
        overlap = min(sample["time"], end_time) - max(previous["time"], start_time)
        if overlap <= 0:
            continue
        core_seconds = get_prefix_rate([sample["growth"]], "cpu.")
        percents = {state: 100 * sample["growth"].get(f"cpu.{state}", 0) / core_seconds
                    for state in CPU_STATES}
        steal_percents.append(percents["steal"])
        idle_percents.append(percents["idle"] + percents["iowait"])
        if steal_percents[-1] > MAX_STEAL_PERCENT or idle_percents[-1] < MIN_IDLE_PERCENT:
            starved_seconds += overlap
    if not steal_percents:
        return {}
    return {"host": samples[0]["host"], "starved_s": starved_seconds,
            "max_steal_percent": max(steal_percents), "min_idle_percent": min(idle_percents)}
