"""Runs the Node SDKs, and locates the example client."""

import contextlib
import json
import os
import subprocess

from harness.program import REPOSITORY_ROOT, TIMEOUT_SECONDS

EXAMPLE_PATH = REPOSITORY_ROOT / "examples/resume_stream.py"


@contextlib.contextmanager
def start_sdk(client, operation, body=None, read_timeout_seconds=TIMEOUT_SECONDS):
    """Yields an iterator over the records that node/sdk_client.js prints."""
    environment = {"OPENAI_BASE_URL": client.base_url + "/v1", "OPENAI_API_KEY": client.api_key,
                   "READ_TIMEOUT_MS": str(1000 * read_timeout_seconds)}
    with subprocess.Popen(
            ["node", REPOSITORY_ROOT / "tests/node/sdk_client.js", operation, json.dumps(body)],
            env=os.environ | environment, stdout=subprocess.PIPE) as process:
        try:
            yield map(json.loads, process.stdout)
        finally:
            process.kill()


def call_sdk(client, operation, body=None):
    with start_sdk(client, operation, body) as records:
        return list(records)[-1]
