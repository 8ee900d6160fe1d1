"""Drives one request as its behavior says. It judges nothing; that is the checker's job."""

import asyncio
import contextlib
import json
import random
import time

from faults.exchange import Exchange
from faults.responses_api import is_final_event
from faults.workload import ABORTING_BEHAVIORS
from harness.client import get_generation_path

RETRY_DEADLINE_SECONDS = 240
REFUSAL_LIMIT = 4
RETRY_DELAY_SECONDS = 0.2
LOOKUP_FRACTION = 0.1
# After the 1 s within which an outcome must be recorded.
OUTCOME_LOOKUP_DELAY_SECONDS = 1
NON_RESUMING_BEHAVIORS = ("abandon", "close", "half_close", *ABORTING_BEHAVIORS)
# A client that does not stream aborts at a random time before or after its response has arrived.
MEAN_ABORT_DELAY_SECONDS = 0.05
LONG_SILENCE_FRACTION = 0.2
LONG_SILENCE_SECONDS = 65  # Above the gateway's --send-timeout.


class RequestDriver:
    """Appends the log of every exchange to request["exchanges"]."""

    def __init__(self, request, gateway_urls, api_keys, load_end_event):
        self._load_end_event = load_end_event
        self._request = request
        self._behavior = request["behavior"]
        self._gateway_urls = gateway_urls
        self._api_keys = api_keys
        self._random = random.Random(f"client {request['index']}")
        self._deadline = time.time() + RETRY_DEADLINE_SECONDS
        self._request_id = None
        self._position = -1  # The highest that was read.
        self._is_triggered = False
        self._tasks = asyncio.TaskGroup()

    async def run(self):
        async with self._tasks:
            if self._behavior == "repeat":
                self._tasks.create_task(self._read_response())
            await self._read_response()
        if self._request_id is None:
            return
        self._is_triggered = True
        if self._behavior == "reread":
            await self._resume(self._random.randint(-1, self._position))
        elif self._behavior == "cancel" and self._has_read_end():
            await self._resume(self._position)
        if self._behavior in NON_RESUMING_BEHAVIORS and not self._has_read_end():
            await self._wait_for_outcome()
        elif self._random.random() < LOOKUP_FRACTION:
            await self._look_up()
            await self._call_as_other_tenant()

    async def _send(self, kind, method, path, body=None, starting_after=-1):
        gateway = self._random.randrange(len(self._gateway_urls))
        exchange = Exchange(kind, gateway, self._gateway_urls[gateway], starting_after)
        self._request["exchanges"].append(exchange.log)
        tenant = self._request["tenant"]
        if kind == "foreign_call":
            tenant = 1 if tenant == 0 else 0  # These have no quota, whose 429 would precede a 404.
        headers = {"Authorization": f"Bearer {self._api_keys[tenant]}"}
        if starting_after >= 0:
            if self._random.random() < 0.5:
                path += f"?starting_after={starting_after}"
            else:
                headers["Last-Event-ID"] = starting_after
        if kind == "post":
            headers["Content-Type"] = "application/json"
            if self._request["idempotency_key"]:
                headers["Idempotency-Key"] = self._request["idempotency_key"]
            if self._behavior.startswith("pause"):
                exchange.connection.shrink_receive_buffer()
        log = await exchange.run(method, path, headers, body, self._handle_progress)
        if kind == "post" and log["status"] == 200:
            self._request_id = log["headers"]["x-request-id"]
        return log

    async def _post(self):
        body = self._request["body"]
        return await self._send("post", "POST", get_generation_path(body), body)

    async def _resume(self, position):
        return await self._send("resume", "GET", f"/v1/requests/{self._request_id}/stream",
                                starting_after=position)

    async def _look_up(self):
        return await self._send("lookup", "GET", f"/v1/requests/{self._request_id}")

    async def _call_as_other_tenant(self):
        method, suffix = self._random.choice([("GET", ""), ("GET", "/stream"), ("POST", "/cancel")])
        await self._send("foreign_call", method, f"/v1/requests/{self._request_id}{suffix}")

    async def _cancel(self):
        while time.time() < self._deadline:
            log = await self._send("cancel", "POST", f"/v1/requests/{self._request_id}/cancel")
            if log["status"] not in (None, 403, 503):
                return
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _wait_for_outcome(self):
        while time.time() < self._deadline:
            await asyncio.sleep(OUTCOME_LOOKUP_DELAY_SECONDS)
            log = await self._look_up()
            if log["content"] and log["status"] not in (403, 503):
                if json.loads(log["content"]).get("status") != "running":
                    return

    def _has_read_end(self):
        return any(is_successful(log) for log in self._request["exchanges"])

    def _should_retry(self):
        return True

    async def _read_response(self):
        """Retries until the response ends, the behavior gives up, or the request is refused."""
        has_key = self._request["idempotency_key"] is not None
        is_possibly_accepted = self._request_id is not None
        refusal_count = 0
        while time.time() < self._deadline:
            should_post = self._request_id is None or (has_key and self._random.random() < 0.3)
            log = await (self._post() if should_post else self._resume(self._position))
            if is_successful(log) or log["status"] not in (None, 200, 403, 429, 503):
                return
            if log["status"] in (None, 200) and log["ending"] != "unconnected":
                is_possibly_accepted = True
                if self._behavior in NON_RESUMING_BEHAVIORS or not (self._request_id or has_key):
                    return
                if log.get("is_taken_over"):
                    return
            elif log["status"] and not is_possibly_accepted:
                refusal_count += 1
                if log["status"] == 429 or refusal_count == REFUSAL_LIMIT:
                    return
            if not self._should_retry():
                return
            if log["ending"] != "closed":
                await asyncio.sleep(float(log["headers"].get("retry-after", RETRY_DELAY_SECONDS)))

    async def _handle_progress(self, exchange, position):
        if position is None:
            if self._behavior not in ABORTING_BEHAVIORS or exchange.log["kind"] != "post" or (
                    "stream" in self._request["body"]):
                return False
            await asyncio.sleep(self._random.expovariate(1 / MEAN_ABORT_DELAY_SECONDS))
            await self._prepare_abort(exchange)
            return True
        self._request_id = exchange.log["headers"]["x-request-id"]
        self._position = max(self._position, position)
        if self._is_triggered or position < self._request["trigger_position"]:
            return False
        self._is_triggered = True
        if self._random.random() < LOOKUP_FRACTION:
            self._tasks.create_task(self._look_up())
            self._tasks.create_task(self._call_as_other_tenant())
        if self._behavior.startswith("pause"):
            exchange.log["is_paused"] = True
            await asyncio.sleep(self._random.uniform(0.5, 3))
        if self._behavior.endswith("cancel"):
            self._tasks.create_task(self._cancel())
        if self._behavior == "pause_and_cancel":
            # The read races with the gateway's settlement of the unacknowledged tokens.
            await asyncio.sleep(self._random.uniform(0, 1.2))
        elif self._behavior == "take_over":
            exchange.log["is_taken_over"] = True
            self._tasks.create_task(self._read_response())
        elif self._behavior == "half_close":
            exchange.close_sending_side()
        elif self._behavior in ABORTING_BEHAVIORS:
            await self._prepare_abort(exchange)
        return self._behavior in ("reconnect", "close", *ABORTING_BEHAVIORS)

    async def _prepare_abort(self, exchange):
        exchange.drop_incoming_packets()
        if self._behavior == "reboot":
            exchange.connection.suppress_reset()
        elif self._behavior == "vanish":
            await asyncio.sleep(self._random.uniform(0.5, 3))
            if self._random.random() < LONG_SILENCE_FRACTION:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._load_end_event.wait(), LONG_SILENCE_SECONDS)


def is_successful(log):
    """Whether the exchange read a completion up to its successful end."""
    if log["kind"] not in ("post", "resume") or log["status"] != 200:
        return False
    return log["content"] is not None or any(is_final_event(data) for _, data in log["events"][-1:])
