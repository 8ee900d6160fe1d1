"""Calls version 2 of etcd's API on any member."""

import http.client
import json
import logging
import math
import time
import urllib.parse
from typing import Any

from member_config import Member, MemberConfig
from patroni_config import SCOPE

PROBE_TIMEOUT_SECONDS = 1  # A member of a new cluster answers only once it has a quorum.
REQUEST_TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 0.5

Keyspace = dict[str, tuple[str, int]]  # The value and modifiedIndex of each key.


def request_etcd(config: MemberConfig, member: Member, method: str, path: str, body: object = None,
                 timeout: float = REQUEST_TIMEOUT_SECONDS) -> Any:
    """Returns the JSON body, also if the key or member is absent or a precondition fails. Raises
    OSError if the request must be repeated."""
    connection = http.client.HTTPSConnection(member.host, member.etcd_port, timeout=timeout,
                                             context=config.create_tls_context())
    try:
        connection.request(method, path, json.dumps(body) if body else None,
                           {"Content-Type": "application/json"})
        response = connection.getresponse()
        content = response.read()
    except http.client.HTTPException as error:
        raise ConnectionError(repr(error)) from error
    finally:
        connection.close()
    if response.status not in (200, 201, 204, 404, 409, 410, 412):
        raise ConnectionError(f"status {response.status}: {content!r}")
    return json.loads(content or "{}")


def call_etcd(config: MemberConfig, method: str, path: str, body: object = None,
              deadline: float = math.inf) -> Any:
    """Like request_etcd(), but tries the members in turn, the local one first, until one answers.
    Raises TimeoutError if none has by `deadline`, a monotonic time."""
    while True:
        errors = []
        for member in sorted(config.members, key=lambda member: member.name != config.name):
            try:
                return request_etcd(config, member, method, path, body)
            except OSError as error:
                errors.append(f"{member.name}: {error}")
        if time.monotonic() > deadline:
            raise TimeoutError("etcd has no quorum: " + "; ".join(errors))
        logging.info("waiting for etcd: %s", "; ".join(errors))
        time.sleep(RETRY_DELAY_SECONDS)


def format_key_path(key: str, **parameters: str) -> str:
    return f"/v2/keys/service/{SCOPE}/{key}?{urllib.parse.urlencode(parameters)}"


def access_key(config: MemberConfig, method: str, key: str, **parameters: str) -> str:
    """Returns the value of one of Patroni's keys, or "" if it has none."""
    response = call_etcd(config, method, format_key_path(key, **parameters))
    return str(response.get("node", {}).get("value", ""))


def fetch_keyspace(config: MemberConfig, member: Member) -> Keyspace | None:
    """Returns the result of a quorum read of all keys, or None if `member` fails it."""
    try:
        nodes = [request_etcd(config, member, "GET", "/v2/keys?quorum=true&recursive=true",
                              timeout=PROBE_TIMEOUT_SECONDS)["node"]]
    except OSError:
        return None
    keyspace = {}
    while nodes:
        node = nodes.pop()
        nodes += node.get("nodes", [])
        if "value" in node:
            keyspace[node["key"]] = node["value"], node["modifiedIndex"]
    return keyspace
