"""Samples this host's counters. Usage: sampler.py HOST_NAME CONFIG_DIRECTORY OUTPUT_DIRECTORY

The output is gzipped JSON Lines: a header, and then the growth of the counters in each interval.
"""

import base64
import collections
import contextlib
import gzip
import http.client
import json
import os
import re
import ssl
import sys
import time
import tomllib
import zlib
from pathlib import Path
from typing import Any

INTERVAL_SECONDS = 2
SCRAPE_TIMEOUT_SECONDS = 0.5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NETWORK_COLUMNS = {"received_bytes": 0, "received_packets": 1, "sent_bytes": 8, "sent_packets": 9}
COUNTER_PATTERN = re.compile(r"^moeserve_(\w+)_total(\{.*\})? (\S+)$", re.MULTILINE)

# By name and source. The growth of a name is summed over its sources, such as processes.
Readings = dict[tuple[str, str], float]


def read_host_counters() -> Readings:
    ticks = Path("/proc/stat").read_text().split()[1:]
    readings = {(f"cpu.{state}", ""): int(count) / TICKS_PER_SECOND
                for state, count in zip(CPU_STATES, ticks)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *counts = line.replace(":", " ").split()
        for name, column in NETWORK_COLUMNS.items():
            readings[f"network.{interface}.{name}", ""] = int(counts[column])
    return readings


def read_process_counters() -> Readings:
    """Returns CPU seconds, named by the subcommand for moeserve and by the program for others."""
    readings = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):  # The process has exited.
            head, _, tail = (directory / "stat").read_text(errors="replace").rpartition(")")
            name = head.partition("(")[2].partition("/")[0]
            if name == "moeserve":
                name = (directory / "cmdline").read_text().split("\0")[1]
            ticks = sum(map(int, tail.split()[11:13]))  # utime and stime.
            readings[f"process.{name}", directory.name] = ticks / TICKS_PER_SECOND
    return readings


def read_worker_counters(config_directory: Path) -> Readings:
    """Omits a role that this host lacks, or that does not answer."""
    readings = {}
    for role in ("orchestrator", "expert-host"):
        with contextlib.suppress(OSError, http.client.HTTPException):
            flags = tomllib.loads((config_directory / f"{role}.toml").read_text())
            credentials = base64.b64encode(b":" + Path(flags["metrics-password-file"]).read_bytes())
            tls_context = ssl.create_default_context(cafile=config_directory / "metrics-ca.crt")
            with contextlib.closing(http.client.HTTPSConnection(
                    flags["metrics-listen"], timeout=SCRAPE_TIMEOUT_SECONDS,
                    context=tls_context)) as connection:
                connection.request("GET", "/metrics",
                                   headers={"Authorization": f"Basic {credentials.decode()}"})
                text = connection.getresponse().read().decode()
            for name, labels, value in COUNTER_PATTERN.findall(text):
                parts = ["metric", name, *re.findall(r'"(.*?)"', labels)]
                readings[".".join(parts), role] = float(value)
    return readings


def read_counters(config_directory: Path) -> Readings:
    return read_host_counters() | read_process_counters() | read_worker_counters(config_directory)


def compute_growth(previous: Readings, current: Readings) -> dict[str, float]:
    growth: dict[str, float] = collections.defaultdict(float)
    for key, value in current.items():
        difference = value - previous.get(key, 0)
        growth[key[0]] += difference if difference >= 0 else value  # A restart resets a counter.
    return {name: float(f"{value:.3g}") for name, value in growth.items() if value}


def write_samples(host_name: str, config_directory: Path, output_directory: Path) -> None:
    readings = read_counters(config_directory)
    path = output_directory / f"samples-{host_name}-{time.time():.0f}.jsonl.gz"
    with gzip.open(path, "wt") as output:
        print(json.dumps({"host": host_name, "time": time.time()}), file=output, flush=True)
        while True:
            time.sleep(INTERVAL_SECONDS)
            current = read_counters(config_directory)
            sample = {"time": round(time.time(), 2), "growth": compute_growth(readings, current)}
            print(json.dumps(sample, separators=(",", ":")), file=output, flush=True)
            readings |= current


def read_samples(path: Path) -> list[dict[str, Any]]:
    """Returns the complete lines of a file that may have been copied while it was written."""
    text = zlib.decompressobj(wbits=16 + zlib.MAX_WBITS).decompress(path.read_bytes())
    return [json.loads(line) for line in text.split(b"\n")[:-1]]


if __name__ == "__main__":
    write_samples(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]))
