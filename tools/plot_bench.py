#!/usr/bin/python3
"""Plots the reports of `moeserve bench --json`."""

import argparse
import itertools
import json
import sys
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore[import]

Report = dict[str, Any]


def read_report(path: Path) -> Report:
    report: Report = json.loads(path.read_bytes())
    return report


def create_panels(x_label: str, titles: list[str], row_count: int = 1) -> tuple[Any, list[Any]]:
    column_count = len(titles) // row_count
    figure = Figure(figsize=(3.8 * column_count, 3 * row_count), layout="constrained")
    panels = list(figure.subplots(row_count, column_count).flat)
    for panel, title in zip(panels, titles):
        panel.set(title=title, xlabel=x_label)
        panel.grid(alpha=0.3)
    return figure, panels


def plot_latency(arguments: argparse.Namespace) -> Any:
    figure, panels = create_panels(
        "Output tokens/s per core", ["p99 first token, ms", "p99 mean gap, ms", "p99 gap, ms"])
    for label, *paths in arguments.series:
        reports = sorted((read_report(Path(path)) for path in paths),
                         key=lambda report: float(report["settings"]["rate"]))
        loads = [report["throughput_per_core"] for report in reports]
        if not loads or None in loads:
            raise ValueError(f"series {label!r} needs reports with server_cores; got {paths}")
        for panel, field in zip(panels, ["ttft_ms", "mean_gap_ms", "gap_ms"]):
            panel.plot(loads, [report[field]["p99"] for report in reports], "o-", label=label)
    gap_limit = reports[0]["settings"]["gap_limit_ms"]
    for panel, limit in zip(panels, [1000, gap_limit, 2 * gap_limit]):
        panel.axhline(limit, color="gray", linestyle="--", label="limit")
        panel.set(yscale="log", xlim=(0, None))
    panels[0].legend()
    return figure


def plot_gaps(arguments: argparse.Namespace) -> Any:
    report = read_report(arguments.report)
    if arguments.case:
        report = report["reports"][arguments.case]
    seconds = [second for second in report["time_series"] if second["tokens"] > 0]
    times = [second["time_s"] for second in seconds]
    figure = Figure(figsize=(10, 5), layout="constrained")
    gaps, streams = figure.subplots(2, 1, sharex=True, height_ratios=[3, 1])
    for percentile in ["max", "p99", "p50"]:
        gaps.plot(times, [second[f"gap_{percentile}_ms"] for second in seconds], label=percentile)
    for time_s, label in arguments.event:
        gaps.axvline(float(time_s), color="gray", linestyle="--")
        gaps.text(float(time_s), 1.02, label, transform=gaps.get_xaxis_transform(), ha="center")
    gaps.set(ylabel="Gap between tokens, ms", yscale="log")
    gaps.legend()
    streams.plot(times, [second["streams"] for second in seconds])
    streams.set(xlabel="Seconds", ylabel="Streams", ylim=(0, None))
    return figure


def plot_block_size(arguments: argparse.Namespace) -> Any:
    titles = {"goodput_per_core": "goodput per core", "gap_p99_ms": "p99 gap, ms",
              "cold_ttft_ms": "cold first token, ms", "night_gb_seconds": "quiet night, GB-seconds"}
    rows_by_preset: dict[str, list[Report]] = {}
    for report in map(read_report, arguments.reports):
        rows_by_preset.setdefault(report["preset"], []).extend(report["figures"]["block_sizes"])
    figure, panels = create_panels("Experts per block", [
        f"{preset}: {title}" for preset in rows_by_preset for title in titles.values()
    ], row_count=len(rows_by_preset))
    for panel, (rows, field) in zip(panels, itertools.product(rows_by_preset.values(), titles)):
        sizes, values = zip(*sorted((row["block_size"], row[field]) for row in rows))
        panel.plot(sizes, values, "o-")
        panel.set_xscale("log", base=2)
        panel.set_xticks(sizes, labels=sizes)
        panel.set_ylim(0, 1.1 * max(values))
    return figure


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    plots = parser.add_subparsers(required=True)
    latency = plots.add_parser("latency", help="latency against load")
    latency.add_argument("--series", nargs="+", action="append", required=True,
                         metavar=("LABEL", "REPORT"), help="one report for each rate; repeatable")
    gaps = plots.add_parser("gaps", help="gap percentiles over time")
    gaps.add_argument("report", type=Path)
    gaps.add_argument("--case", help="the case to plot from a scenario's report")
    gaps.add_argument("--event", nargs=2, action="append", default=[],
                      metavar=("SECONDS", "LABEL"), help="a time to mark; repeatable")
    block_size = plots.add_parser("block-size", help="the sweep of --scenario block-size")
    block_size.add_argument("reports", nargs="+", type=Path, help="joined by preset")
    for command, plot in [(latency, plot_latency), (gaps, plot_gaps),
                          (block_size, plot_block_size)]:
        command.add_argument("--output", type=Path, required=True, help="a .svg or .png file")
        command.set_defaults(plot=plot)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        arguments.plot(arguments).savefig(arguments.output, dpi=130)
    except KeyError as error:
        sys.exit(f"error: a report has no field {error}")
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
