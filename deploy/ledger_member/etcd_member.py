"""Starts this host's etcd member, and calls those of any host."""

import contextlib
import http.client
import json
import logging
import os
import shutil
import ssl
import time
from typing import Any

from member_config import Member, MemberConfig

PROBE_TIMEOUT_SECONDS = 1  # A member of a new cluster answers only once it has a quorum.
REQUEST_TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 0.5
# etcd exits at once if its log is corrupt, or shorter than the leader remembers.
CRASH_LOOP_START_COUNT = 4
CRASH_LOOP_SECONDS = 30


def request_etcd(config: MemberConfig, member: Member, method: str, path: str, body: object = None,
                 timeout: float = REQUEST_TIMEOUT_SECONDS) -> Any:
    """Returns the JSON body, also if the key or member is absent or a precondition fails. Raises
    OSError if the request must be repeated."""
    context = ssl.create_default_context(cafile=config.authority_file)
    context.load_cert_chain(config.certificate_file, config.key_file)
    connection = http.client.HTTPSConnection(member.host, member.etcd_port, context=context,
                                             timeout=timeout)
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


def call_etcd(config: MemberConfig, method: str, path: str, body: object = None) -> Any:
    """Like request_etcd(), but tries the members in turn until one answers."""
    while True:
        for member in config.members:
            try:
                return request_etcd(config, member, method, path, body)
            except OSError as error:
                logging.info("waiting for etcd on %s: %s", member.name, error)
        time.sleep(RETRY_DELAY_SECONDS)


def format_peer_url(member: Member) -> str:
    return f"https://{member.host}:{member.etcd_peer_port}"


def fetch_registration(config: MemberConfig) -> dict[str, Any] | None:
    """Returns this member's entry in the cluster, {} if it has none, or None without a quorum."""
    for peer in config.members:
        with contextlib.suppress(OSError):
            request_etcd(config, peer, "GET", "/v2/keys?quorum=true", timeout=PROBE_TIMEOUT_SECONDS)
            entries = request_etcd(config, peer, "GET", "/v2/members")["members"]
            return next((entry for entry in entries
                         if format_peer_url(config.local_member) in entry["peerURLs"]), {})
    return None


def record_start(config: MemberConfig) -> int:
    """Returns the number of starts with this data in the last CRASH_LOOP_SECONDS."""
    directory = config.etcd_directory / "starts"
    directory.mkdir(exist_ok=True)
    (directory / str(time.time_ns())).touch()
    for path in list(directory.iterdir()):
        if abs(time.time() - path.stat().st_mtime) > CRASH_LOOP_SECONDS:
            path.unlink()
    return len(list(directory.iterdir()))


def prepare_membership(config: MemberConfig) -> str:
    """Returns --initial-cluster-state. A member that has lost data must not vote under its old
    identity, so it is removed and added again."""
    data_directory = config.etcd_directory / "data"
    has_data = any(data_directory.glob("member/wal/*.wal"))
    if has_data and record_start(config) < CRASH_LOOP_START_COUNT:
        return "existing"
    registration = fetch_registration(config)
    if registration is None:
        return "new"
    has_served = bool(registration.get("clientURLs"))
    if registration.get("name") and not has_served:  # The others have just created the cluster.
        return "new"
    logging.warning("etcd's data is lost or unusable; joining as a new member")
    if has_served:
        call_etcd(config, "DELETE", f"/v2/members/{registration['id']}")
    for directory in (data_directory, config.etcd_directory / "starts"):
        shutil.rmtree(directory, ignore_errors=True)
    if has_served or not registration:
        call_etcd(config, "POST", "/v2/members",
                  {"peerURLs": [format_peer_url(config.local_member)]})
    return "existing"


def start_etcd(config: MemberConfig) -> None:
    member = config.local_member
    client_url = f"https://{member.host}:{member.etcd_port}"
    # Whoever can write to etcd controls PostgreSQL, so peers and clients need a certificate.
    security = {"cert-file": config.certificate_file, "key-file": config.key_file,
                "trusted-ca-file": config.authority_file, "client-cert-auth": "true"}
    flags = {
        "name": member.name,
        "data-dir": config.etcd_directory / "data",
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "listen-peer-urls": format_peer_url(member),
        "initial-advertise-peer-urls": format_peer_url(member),
        "initial-cluster": ",".join(f"{peer.name}={format_peer_url(peer)}"
                                    for peer in config.members),
        "initial-cluster-state": prepare_membership(config),
        "auto-compaction-retention": "1h",
        "pre-vote": "true",  # A member that was cut off forces no election when it returns.
        "enable-v2": "true",
        **security,
        **{f"peer-{name}": value for name, value in security.items()}}
    os.execv("/usr/bin/etcd", ["etcd", *(f"--{name}={value}" for name, value in flags.items())])
