"""Samples the cluster's status and metrics, and the tenants' usage, during the load."""

import asyncio
import base64
import collections
import json
import random
import re

from faults.exchange import Exchange

SAMPLE_INTERVAL_SECONDS = 0.25
KV_METRICS = [f"moeserve_orchestrator_kv_{name}_bytes"
              for name in ("reserved", "resident", "budget")]
KV_COUNTERS = ["fetched_tokens", "failed_fetches", "preempted_sessions"]


def read_counter(content, name):
    """Returns 0 if the release lacks the counter."""
    match = re.search(rf"^{name}\S* (\S+)$", content, re.MULTILINE)
    return int(float(match[1])) if match else 0


class Sampler:
    """Collects these fields of run.json:

    leaders        (time, address) of the leading controller
    kv_samples     KV_METRICS of an orchestrator, if cluster.json has `processes`
    kv_counters    the increase of each of KV_COUNTERS between samples, over all orchestrators
    usage_samples  (tenant, time at which the query was sent, billed expert calls)
    """

    def __init__(self, cluster, api_keys):
        self._cluster = cluster
        self._api_keys = api_keys
        self._samples = {"leaders": [], "kv_samples": [], "usage_samples": [],
                         "kv_counters": collections.Counter()}
        self._last_counter_values = {}

    async def run(self, is_finished):
        orchestrators = [process for process in self._cluster.get("processes", [])
                         if process["role"] == "orchestrator"]
        async with asyncio.TaskGroup() as tasks:
            while not is_finished():
                tasks.create_task(self._sample_status())
                tasks.create_task(self._sample_usage(random.randrange(len(self._api_keys))))
                if orchestrators:
                    tasks.create_task(self._sample_kv_memory(random.choice(orchestrators)))
                await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        self._samples["leaders"].sort()
        return self._samples

    async def _get_json(self, api_key, path):
        """Returns the log of a query of a random gateway, and its JSON or None."""
        gateway, url = random.choice(list(enumerate(self._cluster["gateways"])))
        log = await Exchange("sample", gateway, url).run(
            "GET", path, {"Authorization": f"Bearer {api_key}"})
        return log, json.loads(log["content"]) if log["status"] == 200 and log["content"] else None

    async def _sample_status(self):
        log, status = await self._get_json(self._cluster["admin_key"], "/admin/status")
        if status and status["controller"]["is_leader"]:
            self._samples["leaders"].append((log["header_time"], status["controller"]["address"]))

    async def _sample_kv_memory(self, process):
        credentials = base64.b64encode(f"audit:{self._cluster['metrics_password']}".encode())
        log = await Exchange("sample", None, process["metrics_url"]).run(
            "GET", "/metrics", {"Authorization": f"Basic {credentials.decode()}"})
        if log["content"]:
            self._samples["kv_samples"].append(
                [int(float(re.search(rf"^{name}\S* (\S+)$", log["content"], re.MULTILINE)[1]))
                 for name in KV_METRICS])
            for name in KV_COUNTERS:
                value = read_counter(log["content"], f"moeserve_orchestrator_{name}_total")
                last_value = self._last_counter_values.get((process["name"], name), 0)
                self._last_counter_values[process["name"], name] = value
                self._samples["kv_counters"][name.replace("_", " ")] += max(0, value - last_value)

    async def _sample_usage(self, tenant):
        log, usage = await self._get_json(self._api_keys[tenant], "/v1/usage")
        if usage:
            self._samples["usage_samples"].append(
                (tenant, log["start_time"], usage["expert_calls"]))
