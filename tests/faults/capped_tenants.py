"""Creates tenants with small monthly caps, whose clients try to spend more than that."""

import asyncio
import itertools
import random
import time

from faults.client import RequestDriver
from faults.workload import UNLIMITED, make_request

CAP_RANGE = (3000, 30000)
REQUEST_COUNT = 8  # Of each tenant. Together they cost about 60,000 calls.
MAX_TOKENS_RANGE = (10, 120)
# After the load, by which every fault has healed and every spool is replayed.
RESERVATION_TIMEOUT_SECONDS = 45
BEHAVIORS = ["read", "abandon", "repeat", "reconnect", "take_over", "cancel", "close", "pause"]


def make_capped_request(run_seed, index):
    request = make_request(f"capped {run_seed}", index, BEHAVIORS, "short")
    request["body"]["max_tokens"] = random.Random(f"{run_seed} {index}").randint(*MAX_TOKENS_RANGE)
    return request | {"tenant": 0}


async def spend_caps(run_seed, tenant_rate, gateway_urls, create_tenant, is_finished,
                     draw_request=make_capped_request, cap_range=CAP_RANGE):
    """Returns each tenant's `cap`, `api_key`, `start_time` and `requests`.

    create_tenant(limits) blocks, and returns the key.
    """
    tenants, load_end_event = [], asyncio.Event()
    generator = random.Random(f"caps {run_seed}")
    async with asyncio.TaskGroup() as tasks:
        for first_index in itertools.count(step=REQUEST_COUNT):
            if is_finished():
                break
            cap = generator.randint(*cap_range)
            api_key = await asyncio.to_thread(create_tenant,
                                              UNLIMITED | {"monthly_expert_calls": cap})
            requests = [draw_request(run_seed, first_index + offset)
                        for offset in range(REQUEST_COUNT)]
            tenants.append({"cap": cap, "api_key": api_key, "start_time": time.time(),
                            "requests": requests})
            for request in requests:
                tasks.create_task(CappedRequestDriver(
                    request, gateway_urls, [api_key], load_end_event).run())
            await asyncio.sleep(generator.expovariate(tenant_rate))
        load_end_event.set()
    return tenants


class CappedRequestDriver(RequestDriver):
    """Stops at the cap, and at a reservation that outlasts the load, as that of a lost spool."""

    _reservation_deadline = None

    def _should_retry(self):
        logs = self._request["exchanges"]
        if any("insufficient_quota" in text for log in logs
               for text in [log["content"] or "", *(data for _, data in log["events"][-1:])]):
            return False
        if not self._load_end_event.is_set():
            return True
        self._reservation_deadline = (self._reservation_deadline
                                      or time.time() + RESERVATION_TIMEOUT_SECONDS)
        return time.time() < self._reservation_deadline or not any(
            log["status"] == 429 for log in logs[-2:])

    async def _call_as_other_tenant(self):
        """The driver has one key."""
