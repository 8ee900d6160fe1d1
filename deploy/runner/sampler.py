"""Samples this host's counters. Usage: sampler.py HOST_NAME CONFIG_DIRECTORY OUTPUT_DIRECTORY

The output is gzipped JSON Lines: a header, and then the growth of the counters in each interval.
`growth` is in the order of the `new_names` of all lines so far.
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
PROTOCOL_COUNTERS = (
    "Tcp.OutSegs", "Tcp.RetransSegs", "TcpExt.TCPTimeouts", "TcpExt.TCPLossProbes",
    "TcpExt.TCPSynRetrans", "TcpExt.ListenDrops", "Udp.OutDatagrams", "Udp.InErrors",
    "Udp.RcvbufErrors", "Udp.SndbufErrors")
CONFIG_PATTERNS = ("orchestrator.toml", "expert-host.toml", "gateway-*.toml")
METRIC_PATTERN = re.compile(r"^moeserve_(\w+)(\{.*\})? (\S+)$", re.MULTILINE)
GAUGES = ("orchestrator_sessions", "orchestrator_round_trip_seconds",
          "orchestrator_utilization_ratio", "gateway_streams")

# By name and source. The growth of a name is summed over its sources, such as processes.
Readings = dict[tuple[str, str], float]


def describe_processor() -> str:
    """A VM may hide the model's name, but not its family and model numbers."""
    fields = dict(re.findall(r"^(.+?)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
    return f"{fields.get('model name')} {fields.get('cpu family')}/{fields.get('model')}"


def read_host_counters() -> Readings:
    ticks = Path("/proc/stat").read_text().split()[1:]
    readings = {(f"cpu.{state}", ""): int(count) / TICKS_PER_SECOND
                for state, count in zip(CPU_STATES, ticks)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *counts = line.replace(":", " ").split()
        for name, column in NETWORK_COLUMNS.items():
            readings[f"network.{interface}.{name}", ""] = int(counts[column])
    for line in Path("/proc/diskstats").read_text().splitlines():
        device, *counts = line.split()[2:]
        readings[f"disk_busy.{device}", ""] = int(counts[9]) / 1e3
    return readings


def read_protocol_counters() -> Readings:
    readings: Readings = {}
    for path in ("/proc/net/snmp", "/proc/net/netstat"):
        lines = [line.replace(":", "").split() for line in Path(path).read_text().splitlines()]
        for (protocol, *names), (_, *counts) in zip(lines[::2], lines[1::2]):
            readings |= {(f"protocol.{protocol}.{name}", ""): int(count)
                         for name, count in zip(names, counts)
                         if f"{protocol}.{name}" in PROTOCOL_COUNTERS}
    return readings


def read_process_counters() -> Readings:
    """Returns CPU seconds, named by the subcommand for moeserve and by the program for others."""
    readings = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):  # The process has exited.
            head, _, tail = (directory / "stat").read_text(errors="replace").rpartition(")")
            name = head.partition("(")[2].partition("/")[0]
            user, kernel = (int(ticks) / TICKS_PER_SECOND for ticks in tail.split()[11:13])
            if name == "moeserve":
                name = (directory / "cmdline").read_text().split("\0")[1]
                readings[f"kernel.{name}", directory.name] = kernel
            readings[f"process.{name}", directory.name] = user + kernel
    return readings


def parse_metrics(text: str) -> dict[str, float]:
    """Returns the counters, the histograms and GAUGES. Buckets are not cumulative."""
    values = {}
    lower_count = 0.0
    for name, labels, number in METRIC_PATTERN.findall(text):
        key = ".".join([name.removesuffix("_total"), *re.findall(r'"(.*?)"', labels)])
        if name in GAUGES:
            values[f"gauge.{key}"] = float(number)
        elif name.endswith("_bucket"):
            values[f"metric.{key}"] = float(number) - lower_count
            lower_count = 0 if key.endswith("+Inf") else float(number)
        elif name.endswith(("_total", "_sum", "_count")):
            values[f"metric.{key}"] = float(number)
    return values


def fetch_metrics(config_file: Path) -> str:
    flags = tomllib.loads(config_file.read_text())
    credentials = base64.b64encode(b":" + Path(flags["metrics-password-file"]).read_bytes())
    tls_context = ssl.create_default_context(cafile=config_file.with_name("metrics-ca.crt"))
    with contextlib.closing(http.client.HTTPSConnection(
            flags["metrics-listen"], timeout=SCRAPE_TIMEOUT_SECONDS,
            context=tls_context)) as connection:
        connection.request("GET", "/metrics",
                           headers={"Authorization": f"Basic {credentials.decode()}"})
        return connection.getresponse().read().decode()


def read_node_counters(config_directory: Path) -> Readings:
    """Omits a node that does not answer."""
    readings: Readings = {}
    for pattern in CONFIG_PATTERNS:
        for config_file in config_directory.glob(pattern):
            with contextlib.suppress(OSError, http.client.HTTPException):
                readings |= {(name, config_file.stem): value
                             for name, value in parse_metrics(fetch_metrics(config_file)).items()}
    return readings


def read_counters(config_directory: Path) -> Readings:
    return (read_host_counters() | read_protocol_counters() | read_process_counters()
            | read_node_counters(config_directory))


def compute_growth(previous: Readings, current: Readings, seconds: float) -> dict[str, float]:
    """The growth of a gauge is its integral over `seconds`, so its rate is its mean."""
    growth: dict[str, float] = collections.defaultdict(float)
    for key, value in current.items():
        is_gauge = key[0].startswith("gauge.")
        difference = value * seconds if is_gauge else value - previous.get(key, 0)
        growth[key[0]] += difference if difference >= 0 else value  # A restart resets a counter.
    return {name: float(f"{value:.3g}") for name, value in growth.items() if value}


def write_samples(host_name: str, config_directory: Path, output_directory: Path) -> None:
    readings, previous_time = read_counters(config_directory), time.time()
    names: list[str] = []
    path = output_directory / f"samples-{host_name}-{previous_time:.0f}.jsonl.gz"
    with gzip.open(path, "wt") as output:
        header = {"host": host_name, "time": previous_time, "processor": describe_processor()}
        print(json.dumps(header), file=output, flush=True)
        while True:
            time.sleep(INTERVAL_SECONDS)
            current, now = read_counters(config_directory), time.time()
            growth = compute_growth(readings, current, now - previous_time)
            new_names = sorted(growth.keys() - names)
            names += new_names
            sample = {"time": round(now, 2), "new_names": new_names,
                      "growth": [growth.get(name, 0) for name in names]}
            print(json.dumps(sample, separators=(",", ":")), file=output, flush=True)
            readings, previous_time = readings | current, now


def read_samples(path: Path) -> list[dict[str, Any]]:
    """Returns the complete lines of a file that may have been copied while it was written, with
    `growth` by name."""
    text = zlib.decompressobj(wbits=16 + zlib.MAX_WBITS).decompress(path.read_bytes())
    samples = [json.loads(line) for line in text.split(b"\n")[:-1]]
    names = []
    for sample in samples[1:]:
        names += sample["new_names"]
        sample["growth"] = {name: value for name, value in zip(names, sample["growth"]) if value}
    return samples


if __name__ == "__main__":
    write_samples(sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]))
