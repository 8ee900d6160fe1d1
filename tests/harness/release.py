"""Records what a release stores, for test_released_formats.py.

Usage, with the release's binary: cd tests && python3 -m harness.release releases/VERSION
"""

import contextlib
import hashlib
import json
import lzma
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.client import Client
from harness.cluster import Cluster
from harness.constraints import PERSON_SCHEMA, make_format_fields, make_tools
from harness.load import (NO_ADMISSION_LIMITS, freeze_processes, kill_processes, wait_for_record,
                          wait_for_status)
from harness.program import wait_until

# Keeps the recorded requests resumable for 30 years.
RETENTION_FLAGS = ["--resume-window=1e9", "--retention=1e9"]
BODY = {"prompt": "Grüße aus Köln. " * 12, "max_tokens": 6, "seed": 1, "ignore_eos": True}
LONG_BODY = BODY | {"max_tokens": 2000}
CHAT_BODY = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 4, "seed": 2,
             "logprobs": True, "top_logprobs": 2, "stop": ["xyz"], "top_k": 50, "top_p": 0.9}
CONSTRAINED_BODY = {"messages": CHAT_BODY["messages"], "max_tokens": 12, "seed": 3}
COMPLETED_BODIES = [BODY, BODY | {"logprobs": 1},
                    {"prompt": "Hi", "max_tokens": 3, "seed": 4, "n": 2, "echo": True,
                     "prompt_logprobs": 1},
                    CONSTRAINED_BODY | make_format_fields(PERSON_SCHEMA),
                    CONSTRAINED_BODY | {"tools": make_tools(), "tool_choice": "required"}]
IDEMPOTENCY_HEADERS = {"Idempotency-Key": "recorded"}


def hash_files(directory):
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest()
            for path in sorted(Path(directory).iterdir())}


def read_tenants(admin):
    """Returns the settings and the keys of every tenant."""
    return [tenant | {"keys": admin.get_json(f"/admin/tenants/{tenant['name']}/keys")["data"]}
            for tenant in admin.get_json("/admin/tenants")["data"]]


def read_account(client):
    return {"usage": client.get_json("/v1/usage"),
            "requests": client.get_json("/v1/requests")["data"]}


def record_ended_requests(client):
    """Returns the events of the completed streams, and the id of a failed request."""
    streams = [*(client.open_stream(body).read_to_end() for body in COMPLETED_BODIES),
               client.open_stream(CHAT_BODY, IDEMPOTENCY_HEADERS).read_to_end()]
    cancelled = client.open_stream(LONG_BODY).read_tokens(3)
    client.post_json(f"/v1/requests/{cancelled.request_id}/cancel")
    cancelled.read_to_end()
    failed = client.open_stream(LONG_BODY).read_tokens(3)
    failed.close()
    wait_for_record(client, failed.request_id, "failed")
    return {"completed_streams": [stream.events for stream in streams],
            "failed_id": failed.request_id}


def record_spool(cluster, stream, output_directory):
    """Reads all of `stream` during an outage of the ledger, and kills the gateway."""
    assert stream.read_to_end().error["code"] == "ledger_unavailable"
    assert len(stream.positions) == BODY["max_tokens"]
    kill_processes(cluster.get_pids("gateway"))
    [spool_file] = cluster.data_directory.glob("spool/*/*")
    (output_directory / f"{spool_file.name}.xz").write_bytes(lzma.compress(spool_file.read_bytes()))


def record_cluster(cluster, output_directory):
    description = cluster.read_description()
    admin = cluster.make_admin_client()
    cluster.create_tenant("suspended", max_streams=None)
    admin.request("PUT", "/admin/tenants/suspended", {"suspended": True}).parse_json()
    revoked = cluster.create_tenant("acme", max_streams=7, weight=2.5)
    key = admin.request("POST", "/admin/tenants/acme/keys", {"revoke_others": True})
    client = Client(admin.base_url, key.parse_json(201)["api_key"])
    wait_for_status(revoked, BODY, 401)
    record = record_ended_requests(client) | {
        "api_key": client.api_key, "revoked_api_key": revoked.api_key,
        "account": read_account(client), "tenants": read_tenants(admin),
        "model_files": hash_files(description["model_dir"])}

    # Another tenant's request is running, with a checkpoint, when its gateway dies.
    other = cluster.make_client()
    running = other.open_stream(LONG_BODY)
    wait_until(lambda: subprocess.check_output(
        ["psql", description["ledger_url"], "-Atc",
         f"SELECT length(tokens) > 0 FROM streams WHERE id = '{running.request_id}'"]) == b"t\n",
        "a checkpoint")
    # Only the spool has the outcome of its second request.
    with contextlib.ExitStack() as outage:
        with freeze_processes(cluster.get_pids("expert-host")):
            spooled = other.open_stream(BODY)
            subprocess.run(["pg_dump", "--format=custom", f"--file={output_directory}/ledger.dump",
                            description["ledger_url"]], check=True)
            outage.enter_context(cluster.freeze_postgres())
        record_spool(cluster, spooled, output_directory)
    record |= {"running_id": running.request_id, "running_api_key": other.api_key,
               "spooled_events": spooled.token_events}
    (output_directory / "expected.json").write_text(json.dumps(record) + "\n")


def main():
    output_directory = Path(sys.argv[1])
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as directory:
        # The ledger stores its retention periods, and later ignores those of the flags.
        cluster = Cluster(directory, no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS,
                          gateway_flag=RETENTION_FLAGS)
        try:
            record_cluster(cluster.start(), output_directory)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
