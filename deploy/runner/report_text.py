"""Formats a merged report for a terminal."""

import collections
from typing import Any

LEADING_FIELDS = ("passed", "good_fraction", "misses", "gateway_verdicts", "load_hosts")
JSON_ONLY_FIELDS = ("tenants", "hosts", "errors", "stalls")
PRINTED_STALL_COUNT = 10
MIN_PRINTED_RATE = 0.01


def format_value(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 1000 else f"{value:.4g}"
    if isinstance(value, dict):
        return "  ".join(f"{name} {format_value(member)}" for name, member in value.items()
                         if member not in ({}, []))
    return str(value)


def format_rows(rows: list[Any]) -> list[str]:
    if not isinstance(rows[0], dict):
        return [f"  {row}" for row in rows]
    cells = [list(rows[0]), *([format_value(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells)]
    return ["  " + "  ".join(map(str.ljust, row, widths)).rstrip() for row in cells]


def summarize_seconds(seconds: list[dict[str, Any]]) -> dict[str, Any]:
    def sum_field(name: str) -> int:
        return sum(second[name] for second in seconds)

    misses: collections.Counter[str] = collections.Counter()
    for second in seconds:
        misses.update(second["misses"])
    judged_count = sum_field("arrivals") - misses.pop("unfinished", 0)
    return {"time_s": seconds[0]["time_s"], "arrivals": sum_field("arrivals"),
            "good_fraction": sum_field("good") / judged_count if judged_count else "-",
            "streams": sum_field("streams") // len(seconds),
            "tokens_per_s": sum_field("tokens") // len(seconds),
            "gap_p50_ms": max(second["gap_p50_ms"] for second in seconds),
            "longest_stall_ms": max(second["gap_max_ms"] for second in seconds),
            "stalls": sum_field("stalls"), "misses": dict(misses)}


def format_report(report: dict[str, Any], timeline_step: int) -> str:
    """Each row of the timeline covers timeline_step seconds."""
    fields = {name: report[name] for name in (*LEADING_FIELDS, *report)
              if name not in JSON_ONLY_FIELDS}
    seconds = fields.pop("time_series")
    fields["timeline"] = [summarize_seconds(seconds[start:start + timeline_step])
                          for start in range(0, len(seconds), timeline_step)]
    fields["phase_ms"] = [{"phase": name} | row for name, row in fields["phase_ms"].items()]
    stalls = sorted(report["stalls"], key=lambda stall: -float(stall["gap_ms"]))
    fields["longest_stalls"] = [stall | {"start_time": f"{stall['start_time']:.3f}"}
                                for stall in stalls[:PRINTED_STALL_COUNT]]
    for name, group in fields.pop("host_groups").items():
        fields |= {f"{name}: {part}": group[part]
                   for part in ("processors", "core_percent", "spread", "last_machines")}
        fields[f"{name}: rates"] = [row for row in group["rates"] if row["max"] >= MIN_PRINTED_RATE
                                    and not row["per_second"].startswith("metric.")]
    lines = []
    for name, value in fields.items():
        if not isinstance(value, list):
            lines.append(f"{name:<27} {format_value(value)}")
        elif value:
            lines += [name, *format_rows(value)]
    return "\n".join(lines)
