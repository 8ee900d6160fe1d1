"""Samples the cluster's status and metrics, and the tenants' usage, during the load."""

import asyncio
import base64
import json
import random
import re

from faults.exchange import Exchange

SAMPLE_INTERVAL_SECONDS = 0.25
KV_METRICS = [f"moeserve_orchestrator_kv_{name}_bytes"
              for name in ("reserved", "resident", "budget")]


class Sampler:
    """Collects these fields of run.json:

    leaders        (time, address) of the leading controller
    kv_samples     KV_METRICS of an orchestrator, if cluster.json has `processes`
    usage_samples  (tenant, time at which the query was sent, billed expert calls)
    """

    def __init__(self, cluster, api_keys):
        self._cluster = cluster
        self._api_keys = api_keys
        self._samples = {"leaders": [], "kv_samples": [], "usage_samples": []}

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

    async def _sample_usage(self, tenant):
        log, usage = await self._get_json(self._api_keys[tenant], "/v1/usage")
        if usage:
            self._samples["usage_samples"].append(
                (tenant, log["start_time"], usage["expert_calls"]))
