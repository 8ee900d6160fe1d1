"""Sends open-loop load to any cluster, and records what clients saw and what the ledger holds.

    PYTHONPATH=tests python3 -m faults.record --cluster cluster.json --output-directory DIR
"""

import argparse
import asyncio
import collections
import concurrent.futures
import gc
import gzip
import http.client
import json
import multiprocessing
import random
import resource
import sys
import time
import uuid
from pathlib import Path

from faults.client import RequestDriver
from faults.exchange import Exchange
from faults.workload import BEHAVIOR_WEIGHTS, TENANT_LIMITS, UNINTERRUPTED_BEHAVIORS, make_request
from harness.client import Client
from harness.program import wait_until

# --rate is this fraction of the capacity. The retries after an outage can exceed the capacity.
LOAD_FRACTION = 0.7
STATUS_INTERVAL_SECONDS = 0.25
SETTLEMENT_TIMEOUT_SECONDS = 90
CLIENT_STALL_SECONDS = 0.05
# Heartbeats carry the counters, and an outcome other than [DONE] may take 1 s to be billed.
COUNTER_DELAY_SECONDS = 2


def add_load_arguments(parser):
    parser.add_argument("--output-directory", type=Path, required=True,
                        help="new directory for the history")
    parser.add_argument("--seed", type=int, default=1, help="seed of the requests and faults")
    parser.add_argument("--rate", type=float, default=50, help="requests per second")
    parser.add_argument("--duration", type=float, default=30, help="seconds of arrivals")
    parser.add_argument("--client-processes", type=int, default=1)
    parser.add_argument("--behaviors", nargs="+", choices=BEHAVIOR_WEIGHTS,
                        default=list(BEHAVIOR_WEIGHTS), help="what clients do; default: all")


def call_any_gateway(cluster, api_key, method, path, body=None):
    """Returns the JSON of the first successful response, trying the gateways until one comes."""
    def try_gateway():
        try:
            response = Client(random.choice(cluster["gateways"]), api_key).request(
                method, path, body)
        except (OSError, http.client.HTTPException):
            return None
        return response.status < 300 and json.loads(response.content)
    return wait_until(try_gateway, f"{method} {path}")


def get_status(cluster):
    status = call_any_gateway(cluster, cluster["admin_key"], "GET", "/admin/status")
    return {"nodes": status["nodes"]}


def create_tenants(cluster):
    """Returns the keys of new tenants, so that their usage is that of this run alone."""
    prefix = f"/admin/tenants/audit-{uuid.uuid4().hex[:8]}"
    api_keys = [call_any_gateway(cluster, cluster["admin_key"], "PUT", f"{prefix}-{index}",
                                 limits)["api_key"] for index, limits in enumerate(TENANT_LIMITS)]
    for url in cluster["gateways"]:
        call_any_gateway({"gateways": [url]}, api_keys[-1], "GET", "/v1/usage")
    return api_keys


def read_tenant_ledger(cluster, api_key):
    rows, query = [], ""
    while True:
        page = call_any_gateway(cluster, api_key, "GET", f"/v1/requests?limit=1000{query}")
        rows += page["data"]
        if not page["has_more"]:
            return {"rows": rows, "usage": call_any_gateway(cluster, api_key, "GET", "/v1/usage")}
        query = f"&after={page['last_id']}"


def read_settled_ledger(cluster, api_keys):
    """Waits for running requests to end. The checker reports those that do not."""
    deadline = time.time() + SETTLEMENT_TIMEOUT_SECONDS
    while True:
        time.sleep(COUNTER_DELAY_SECONDS)
        tenants = [read_tenant_ledger(cluster, api_key) for api_key in api_keys]
        if time.time() > deadline or all(
                row["status"] != "running" for tenant in tenants for row in tenant["rows"]):
            return tenants


async def record_stalls(stalls):
    """Appends (start_time, seconds) whenever this process's event loop is late."""
    while True:
        wake_time = time.time() + CLIENT_STALL_SECONDS
        await asyncio.sleep(CLIENT_STALL_SECONDS)
        if (seconds := time.time() - wake_time) > CLIENT_STALL_SECONDS:
            stalls.append((wake_time, seconds))


async def send_shard(arguments, cluster, api_keys, shard, start_time):
    """Returns the number of POSTs that were sent in each second, and the client's stalls."""
    post_counts, stalls = collections.Counter(), []
    monitor = asyncio.create_task(record_stalls(stalls))
    arrivals = random.Random(f"arrivals {arguments.seed} {shard}")
    path = arguments.output_directory / f"requests-{shard}.jsonl.gz"

    async def send_request(index):
        request = make_request(arguments.seed, index, arguments.behaviors)
        await RequestDriver(request, cluster["gateways"], api_keys).run()
        history_file.write(json.dumps(request) + "\n")
        post_counts.update(int(log["start_time"]) for log in request["exchanges"]
                           if log["kind"] == "post" and log["ending"] != "unconnected")

    with gzip.open(path, "wt", compresslevel=1) as history_file:
        async with asyncio.TaskGroup() as tasks:
            arrival_time = start_time
            for index in range(shard, round(arguments.rate * arguments.duration),
                               arguments.client_processes):
                arrival_time += arrivals.expovariate(arguments.rate / arguments.client_processes)
                await asyncio.sleep(arrival_time - time.time())
                tasks.create_task(send_request(index))
    monitor.cancel()
    return post_counts, stalls


def run_shard(*arguments):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.set_threshold(100000)  # Frequent collections would stall the reading of streams.
    return asyncio.run(send_shard(*arguments))


async def sample_leaders(cluster, futures):
    """Returns (time, address) of the leading controller, as gateways report it during the load."""
    samples = []

    async def sample_leader(gateway):
        log = await Exchange("status", gateway, cluster["gateways"][gateway]).run(
            "GET", "/admin/status", {"Authorization": f"Bearer {cluster['admin_key']}"})
        if log["status"] == 200 and log["content"]:
            controller = json.loads(log["content"])["controller"]
            if controller["is_leader"]:
                samples.append((log["header_time"], controller["address"]))

    async with asyncio.TaskGroup() as tasks:
        while not all(future.done() for future in futures):
            tasks.create_task(sample_leader(random.randrange(len(cluster["gateways"]))))
            await asyncio.sleep(STATUS_INTERVAL_SECONDS)
    return sorted(samples)


def record_history(arguments, cluster, inject_faults=lambda: None):
    """Writes the requests' history, and returns the content of run.json.

    inject_faults() runs during the load, and returns the fault log.
    """
    api_keys = create_tenants(cluster)
    run = {"gateway_count": len(cluster["gateways"]), "status_before": get_status(cluster),
           "is_uninterrupted": set(arguments.behaviors) <= UNINTERRUPTED_BEHAVIORS,
           "start_time": time.time() + 1,
           "request_count": round(arguments.rate * arguments.duration)}
    with concurrent.futures.ProcessPoolExecutor(
            arguments.client_processes, multiprocessing.get_context("spawn")) as processes, \
            concurrent.futures.ThreadPoolExecutor() as threads:
        shards = [processes.submit(run_shard, arguments, cluster, api_keys, shard,
                                   run["start_time"])
                  for shard in range(arguments.client_processes)]
        leaders = threads.submit(asyncio.run, sample_leaders(cluster, shards))
        run["faults"] = inject_faults()
        shard_post_counts, run["client_stalls"] = zip(*(shard.result() for shard in shards))
        post_counts = sum(shard_post_counts, collections.Counter())
        run["overloaded_seconds"] = [second for second, count in post_counts.items()
                                     if count > arguments.rate / LOAD_FRACTION]
        run |= {"leaders": leaders.result(), "end_time": time.time()}
    print("The load has ended; reading the ledger", file=sys.stderr)
    run |= {"tenants": read_settled_ledger(cluster, api_keys), "status_after": get_status(cluster)}
    return run


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cluster", type=Path, required=True,
                        help="JSON file with `gateways` and `admin_key`")
    add_load_arguments(parser)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    run = record_history(arguments, json.loads(arguments.cluster.read_text()))
    (arguments.output_directory / "run.json").write_text(json.dumps(run))


if __name__ == "__main__":
    main()
