"""Sends open-loop load to any cluster, and records what clients saw and what the ledger holds.

    PYTHONPATH=tests python3 -m faults.record --cluster cluster.json --output-directory DIR
"""

import argparse
import asyncio
import collections
import concurrent.futures
import functools
import gc
import gzip
import http.client
import itertools
import json
import math
import multiprocessing
import random
import resource
import sys
import time
import uuid
from pathlib import Path

from faults.arrays import send_arrays
from faults.capped_tenants import spend_caps
from faults.choices import CHOICE_CAP_RANGE, make_choice_request
from faults.client import RequestDriver
from faults.connection import BlockingClient
from faults.constraints import constrain_request
from faults.conversations import Conversations
from faults.ledger_checks import sum_counter
from faults.node_checks import list_active_nodes
from faults.samples import Sampler
from faults.workload import (AMPLE_CAP, BEHAVIOR_WEIGHTS, PROMPT_WEIGHTS, SUSPENDED_TENANT,
                             TENANT_LIMITS, UNINTERRUPTED_BEHAVIORS, UNLIMITED, extend_request,
                             make_request)
from harness.program import wait_until

# --rate is this fraction of the capacity. The retries after an outage can exceed the capacity.
LOAD_FRACTION = 0.7
LOW_RATE_FRACTION = 0.05
SETTLEMENT_TIMEOUT_SECONDS = 90
REPORT_DELAY_SECONDS = 0.6  # Over two heartbeat intervals.
REJOIN_TIMEOUT_SECONDS = 30
CLIENT_STALL_SECONDS = 0.05
# Heartbeats carry the counters, and an outcome other than [DONE] may take 1 s to be billed.
COUNTER_DELAY_SECONDS = 2
FINISH_POLL_SECONDS = 0.1
TENANT_DELAY_SECONDS = 0.3  # Until healthy gateways know a new key.
SUSPENSION_SECONDS = (0.1, 3)
SUSPENSION_INTERVAL_SECONDS = (1, 6)


def add_load_arguments(parser):
    parser.set_defaults(tenant_path=make_tenant_path())
    parser.add_argument("--output-directory", type=Path, required=True,
                        help="new directory for the history")
    parser.add_argument("--seed", type=int, default=1, help="seed of the requests and faults")
    parser.add_argument("--rate", type=float, default=50, help="requests per second")
    parser.add_argument("--duration", type=float, default=30, help="least seconds of arrivals")
    parser.add_argument("--client-processes", type=int, default=1)
    parser.add_argument("--behaviors", nargs="+", choices=BEHAVIOR_WEIGHTS,
                        default=list(BEHAVIOR_WEIGHTS), help="what clients do; default: all")
    parser.add_argument("--prompts", choices=PROMPT_WEIGHTS, default="short",
                        help="long prompts share nested prefixes, and some fill the context; "
                             "conversations append to earlier prompts and their output")
    parser.add_argument("--constraints", action="store_true",
                        help="add JSON schemas and tools to most requests")
    parser.add_argument("--extended-api", action="store_true",
                        help="also use /v1/responses, penalties and logit_bias")
    parser.add_argument("--array-rate", type=float, default=0,
                        help="further requests per second: arrays of prompts without a seed, "
                             "repeated with an Idempotency-Key")
    parser.add_argument("--unseeded-streams", action="store_true",
                        help="with --array-rate, also send each array's first prompt as a stream")
    parser.add_argument("--capped-tenant-rate", type=float, default=0,
                        help="further tenants per second, whose requests exceed their monthly cap")
    parser.add_argument("--choice-tenant-rate", type=float, default=0,
                        help="further tenants per second, with a cap, whose requests have `n`, "
                             "`echo` and `prompt_logprobs`")
    parser.add_argument("--suspensions", action="store_true",
                        help="suspend one tenant every few seconds")
    parser.add_argument("--rate-period", type=float, default=math.inf, metavar="SECONDS",
                        help="in the second half of each period, the rate falls to a twentieth")


def call_any_gateway(cluster, api_key, method, path, body=None):
    """Returns the JSON of the first successful response, trying the gateways until one comes."""
    def try_gateway():
        try:
            response = BlockingClient(random.choice(cluster["gateways"]), api_key).request(
                method, path, body)
        except (OSError, http.client.HTTPException):
            return None
        return response.status < 300 and json.loads(response.content)
    return wait_until(try_gateway, f"{method} {path}")


def list_gateway_processes(cluster):
    """Returns a URL of each process. Several may share one entry of `gateways`."""
    return cluster.get("gateway_processes", cluster["gateways"])


def get_status(cluster):
    status = call_any_gateway(cluster, cluster["admin_key"], "GET", "/admin/status")
    return {"nodes": status["nodes"]}


def get_idle_status(cluster):
    """Waits until heartbeats have reported the expert calls of all earlier requests."""
    previous_count = None
    for _ in range(20):  # A cluster with other clients is never idle.
        status = get_status(cluster)
        count = sum_counter(status, "expert_host", "expert_calls_total")
        if count == previous_count:
            break
        previous_count = count
        time.sleep(REPORT_DELAY_SECONDS)
    return status


def make_tenant_path():
    return f"/admin/tenants/audit-{uuid.uuid4().hex[:8]}"


def create_tenants(cluster, path_prefix=None, tenant_limits=TENANT_LIMITS):
    """Returns the keys of new tenants, so that their usage is that of this run alone."""
    prefix = path_prefix or make_tenant_path()
    api_keys = [call_any_gateway(cluster, cluster["admin_key"], "PUT", f"{prefix}-{index}",
                                 limits if index % 2 else AMPLE_CAP | limits)["api_key"]
                for index, limits in enumerate(tenant_limits)]
    for url in list_gateway_processes(cluster):
        call_any_gateway({"gateways": [url]}, api_keys[-1], "GET", "/v1/usage")
    return api_keys


def create_capped_tenant(cluster, limits):
    """Returns the key. Unlike create_tenants(), it tolerates faults and waits for no gateway."""
    def try_creation():
        # A repeat of a PUT whose response was lost returns no key.
        return call_any_gateway(cluster, cluster["admin_key"], "PUT", make_tenant_path(),
                                limits).get("api_key")
    api_key = wait_until(try_creation, "a new tenant")
    time.sleep(TENANT_DELAY_SECONDS)
    return api_key


def suspend_repeatedly(arguments, cluster, is_finished):
    """Returns (start_time, end_time) of each period in which either state was committed."""
    def set_suspended(is_suspended):
        call_any_gateway(cluster, cluster["admin_key"], "PUT",
                         f"{arguments.tenant_path}-{SUSPENDED_TENANT}", {"suspended": is_suspended})

    def record_period(name, seconds_range):
        start_time = time.time()
        end_time = start_time + generator.uniform(*seconds_range)
        # Outlasting the load would delay the measurement of the idle release.
        while (seconds := end_time - time.time()) > 0 and not is_finished():
            time.sleep(min(seconds, FINISH_POLL_SECONDS))
        periods[name].append((start_time, time.time()))

    periods = {"suspensions": [], "active_periods": []}
    generator = random.Random(f"suspensions {arguments.seed}")
    while arguments.suspensions and not is_finished():
        record_period("active_periods", SUSPENSION_INTERVAL_SECONDS)
        set_suspended(True)
        record_period("suspensions", SUSPENSION_SECONDS)
        set_suspended(False)
    return periods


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


def read_recovered_status(cluster, status_before):
    """Waits for nodes to rejoin. The checker reports those that do not."""
    deadline = time.time() + REJOIN_TIMEOUT_SECONDS
    while True:
        status = get_status(cluster)
        if time.time() > deadline or list_active_nodes(status) == list_active_nodes(status_before):
            return status
        time.sleep(COUNTER_DELAY_SECONDS)


async def record_stalls(stalls):
    """Appends (start_time, seconds) whenever this process's event loop is late."""
    while True:
        wake_time = time.time() + CLIENT_STALL_SECONDS
        await asyncio.sleep(CLIENT_STALL_SECONDS)
        if (seconds := time.time() - wake_time) > CLIENT_STALL_SECONDS:
            stalls.append((wake_time, seconds))


async def send_shard(arguments, cluster, api_keys, shard, start_time, faults_end_event):
    """Sends for --duration, and until the faults have ended.

    Returns the number of requests, the number of POSTs in each second, and the client's stalls.
    """
    post_counts, stalls, load_end_event = collections.Counter(), [], asyncio.Event()
    monitor = asyncio.create_task(record_stalls(stalls))
    arrivals = random.Random(f"arrivals {arguments.seed} {shard}")
    path = arguments.output_directory / f"requests-{shard}.jsonl.gz"
    conversations = Conversations()

    async def send_request(index):
        request = make_request(arguments.seed, index, arguments.behaviors, arguments.prompts)
        if arguments.extended_api:
            extend_request(arguments.seed, request)
        if arguments.constraints:
            constrain_request(arguments.seed, request)
        request["may_be_suspended"] = (arguments.suspensions
                                       and request["tenant"] == SUSPENDED_TENANT)
        conversations.add_request(request)
        await RequestDriver(request, cluster["gateways"], api_keys, load_end_event).run()
        history_file.write(json.dumps(request) + "\n")
        post_counts.update(int(log["start_time"]) for log in request["exchanges"]
                           if log["kind"] == "post" and log["ending"] != "unconnected")

    with gzip.open(path, "wt", compresslevel=1) as history_file:
        async with asyncio.TaskGroup() as tasks:
            arrival_time = start_time
            for index in itertools.count(shard, arguments.client_processes):
                if index >= arguments.rate * arguments.duration and faults_end_event.is_set():
                    break
                is_peak = (arrival_time - start_time) / arguments.rate_period % 1 < 0.5
                rate = arguments.rate * (1 if is_peak else LOW_RATE_FRACTION)
                arrival_time += arrivals.expovariate(rate / arguments.client_processes)
                await asyncio.sleep(arrival_time - time.time())
                tasks.create_task(send_request(index))
            load_end_event.set()
    monitor.cancel()
    return index // arguments.client_processes, post_counts, stalls


def run_shard(*arguments):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.set_threshold(100000)  # Frequent collections would stall the reading of streams.
    return asyncio.run(send_shard(*arguments))


def record_history(arguments, cluster, api_keys, inject_faults=lambda: None,
                   on_load_end=lambda: None):
    """Writes the requests' history, and returns the content of run.json.

    inject_faults() runs during the load, and returns the fault log.
    """
    array_keys = create_tenants(cluster, tenant_limits=[UNLIMITED]) if arguments.array_rate else []
    run = {"gateway_count": len(list_gateway_processes(cluster)),
           "status_before": get_idle_status(cluster),
           "is_uninterrupted": set(arguments.behaviors) <= UNINTERRUPTED_BEHAVIORS
           and not (arguments.suspensions or arguments.array_rate or arguments.capped_tenant_rate
                    or arguments.choice_tenant_rate),
           "start_time": time.time() + 1}
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, concurrent.futures.ProcessPoolExecutor(
            arguments.client_processes, context) as processes, \
            concurrent.futures.ThreadPoolExecutor() as threads:
        faults_end_event = manager.Event()
        shards = [processes.submit(run_shard, arguments, cluster, api_keys, shard,
                                   run["start_time"], faults_end_event)
                  for shard in range(arguments.client_processes)]

        def is_finished():
            return all(shard.done() for shard in shards)

        samples = threads.submit(asyncio.run, Sampler(cluster, api_keys).run(is_finished))
        suspensions = threads.submit(suspend_repeatedly, arguments, cluster, is_finished)
        arrays = [threads.submit(asyncio.run, send_arrays(
            arguments, cluster["gateways"], api_key, is_finished)) for api_key in array_keys]
        tenant_groups = {
            name: threads.submit(asyncio.run, spend_caps(
                arguments.seed, rate, cluster["gateways"],
                functools.partial(create_capped_tenant, cluster), is_finished, *workload))
            for name, rate, *workload in [
                ("capped_tenants", arguments.capped_tenant_rate),
                ("choice_tenants", arguments.choice_tenant_rate, make_choice_request,
                 CHOICE_CAP_RANGE)] if rate}
        try:
            run["faults"] = inject_faults()
        finally:
            faults_end_event.set()
        request_counts, shard_post_counts, run["client_stalls"] = zip(
            *(shard.result() for shard in shards))
        run["request_count"] = sum(request_counts)
        post_counts = sum(shard_post_counts, collections.Counter())
        run["overloaded_seconds"] = [second for second, count in post_counts.items()
                                     if count > arguments.rate / LOAD_FRACTION]
        run |= samples.result() | suspensions.result() | {"end_time": time.time()}
    on_load_end()
    print("The load has ended; reading the ledger", file=sys.stderr)
    run |= {"tenants": read_settled_ledger(cluster, api_keys),
            "status_after": read_recovered_status(cluster, run["status_before"])}
    for name, group in tenant_groups.items():
        tenants = group.result()
        ledgers = read_settled_ledger(cluster, [tenant.pop("api_key") for tenant in tenants])
        run[name] = [tenant | ledger for tenant, ledger in zip(tenants, ledgers)]
    if arrays:
        run["arrays"] = {"requests": arrays[0].result(),
                         "rows": read_settled_ledger(cluster, array_keys)[0]["rows"]}
    return run


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cluster", type=Path, required=True,
                        help="JSON file with `gateways` and `admin_key`")
    add_load_arguments(parser)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    cluster = json.loads(arguments.cluster.read_text())
    run = record_history(arguments, cluster, create_tenants(cluster, arguments.tenant_path))
    (arguments.output_directory / "run.json").write_text(json.dumps(run))


if __name__ == "__main__":
    main()
