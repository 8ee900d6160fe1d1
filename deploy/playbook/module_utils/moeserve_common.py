"""Commands, HTTP requests and polling for the playbook's modules, which run on the hosts."""

import http.client
import json
import os
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable

CONFIG_DIRECTORY = Path("/etc/moeserve")
POLL_INTERVAL_SECONDS = 0.25
REQUEST_TIMEOUT_SECONDS = 5
COMMAND_ENVIRONMENT = {"DEBIAN_FRONTEND": "noninteractive", "LC_ALL": "C.UTF-8",
                       "NEEDRESTART_SUSPEND": "1"}  # needrestart would restart the units.


class RolloutError(Exception):
    """The message is for the operator."""


def run_command(*command: str | Path, check: bool = True,
                timeout_seconds: float | None = None) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, errors="replace",
                            env=os.environ | COMMAND_ENVIRONMENT, timeout=timeout_seconds)
    if check and result.returncode != 0:
        raise RolloutError(f"{' '.join(map(str, command[:2]))} exited with {result.returncode}: "
                           f"{result.stdout[-2000:]}")
    return result


def fetch_body(url: str, headers: dict[str, str] | None = None) -> bytes:
    """url must have this host's own address, since its certificate is not verified. Raises
    RolloutError unless the status is 200."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(urllib.request.Request(url, headers=headers or {}),
                         timeout=REQUEST_TIMEOUT_SECONDS) as response:
            return bytes(response.read())
    except (OSError, http.client.HTTPException) as error:
        raise RolloutError(f"GET {url} failed: {error}") from error


def fetch_json(url: str, headers: dict[str, str] | None = None) -> dict[str, Any]:
    return dict(json.loads(fetch_body(url, headers)))


def wait_for_check(check: Callable[[], object], timeout_seconds: float,
                   hold_seconds: float = 0) -> None:
    """Polls until check has raised no RolloutError for hold_seconds. Raises the first error after
    timeout_seconds."""
    start_time = failure_time = time.monotonic()
    while True:
        try:
            check()
            if time.monotonic() - failure_time >= hold_seconds:
                return
        except RolloutError as error:
            failure_time = time.monotonic()
            if failure_time - start_time >= timeout_seconds:
                raise RolloutError(f"not healthy after {timeout_seconds:g} s: {error}") from error
        time.sleep(POLL_INTERVAL_SECONDS)


def list_ledger_problems(ledger: dict[str, Any]) -> list[str]:
    """ledger is a LedgerStatus of src/protocol/cluster/status.proto."""
    problems = [] if ledger["primary"] else [f"the ledger has no primary: {ledger['reason']}"]
    for member in ledger["members"]:
        if member["state"] not in ("primary", "standby"):
            problems.append(f"ledger member {member['name']} is {member['state']}")
        elif not member["is_etcd_reachable"]:
            problems.append(f"the etcd of {member['name']} is unreachable")
    return problems
