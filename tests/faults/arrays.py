"""Sends arrays of prompts with an Idempotency-Key and no seed, on two connections at once.

They have their own tenant, because the other requests' rows are identified by their seeds.
"""

import asyncio
import itertools
import random
import time

from faults.client import RETRY_DEADLINE_SECONDS, RETRY_DELAY_SECONDS, is_successful
from faults.exchange import Exchange
from faults.workload import draw_tokens

MAX_PROMPT_COUNT = 5
CONNECTION_COUNT = 2


def make_array_request(run_seed, index):
    """The prompts' lengths differ, which identifies their rows, and are too short to be cached."""
    generator = random.Random(f"array {run_seed} {index}")
    lengths = generator.sample(range(1, 20), generator.randint(1, MAX_PROMPT_COUNT))
    return {"index": index, "exchanges": [],
            "body": {"prompt": [draw_tokens(generator, length) for length in lengths],
                     "max_tokens": generator.randint(1, 30), "return_token_ids": True}}


def make_stream_request(array):
    """A single prompt's seed is drawn by each gateway, and only the recorded one may be used."""
    return {"index": f"{array['index']}-stream", "exchanges": [],
            "body": array["body"] | {"prompt": array["body"]["prompt"][:1], "stream": True}}


async def repeat_until_answered(request, gateway_urls, api_key):
    headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json",
               "Idempotency-Key": f"array-{request['index']}"}
    deadline = time.time() + RETRY_DEADLINE_SECONDS
    while time.time() < deadline:
        gateway, url = random.choice(list(enumerate(gateway_urls)))
        log = await Exchange("post", gateway, url).run(
            "POST", "/v1/completions", headers, request["body"])
        request["exchanges"].append(log)
        if is_successful(log) or log["status"] not in (None, 200, 503):
            return
        await asyncio.sleep(float(log["headers"].get("retry-after", RETRY_DELAY_SECONDS)))


async def send_arrays(arguments, gateway_urls, api_key, is_finished):
    """Returns the requests, with the logs of their exchanges."""
    requests, arrivals = [], random.Random(f"array arrivals {arguments.seed}")
    async with asyncio.TaskGroup() as tasks:
        for index in itertools.takewhile(lambda _: not is_finished(), itertools.count()):
            new_requests = [make_array_request(arguments.seed, index)]
            if arguments.unseeded_streams:
                new_requests.append(make_stream_request(new_requests[0]))
            requests += new_requests
            for request in new_requests * CONNECTION_COUNT:
                tasks.create_task(repeat_until_answered(request, gateway_urls, api_key))
            await asyncio.sleep(arrivals.expovariate(arguments.array_rate))
    return requests
