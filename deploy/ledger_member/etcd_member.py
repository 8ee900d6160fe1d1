"""Runs this host's etcd member, and replaces it if it cannot take part in the cluster."""

import contextlib
import logging
import shutil
import subprocess
import time
from typing import Any

from etcd_client import Keyspace, call_etcd, fetch_keyspace, request_etcd
from member_config import Member, MemberConfig

PROBE_INTERVAL_SECONDS = 1
MAX_FAILED_PROBE_COUNT = 10


def format_peer_url(member: Member) -> str:
    return f"https://{member.host}:{member.etcd_peer_port}"


def fetch_registration(config: MemberConfig) -> dict[str, Any] | None:
    """Returns this member's entry in the cluster, {} if it has none, or None without a quorum."""
    for peer in config.members:
        if fetch_keyspace(config, peer) is None:
            continue
        with contextlib.suppress(OSError):
            entries = request_etcd(config, peer, "GET", "/v2/members")["members"]
            return next((entry for entry in entries
                         if format_peer_url(config.local_member) in entry["peerURLs"]), {})
    return None


def register_member(config: MemberConfig) -> str:
    """Returns --initial-cluster-state for a member without usable data. It must not vote under its
    old identity, so it is removed and added again."""
    registration = fetch_registration(config)
    if registration is None:
        return "new"
    has_served = bool(registration.get("clientURLs"))
    if registration.get("name") and not has_served:  # The others have just created the cluster.
        return "new"
    logging.warning("etcd's data is lost or unusable; joining as a new member")
    if has_served:
        call_etcd(config, "DELETE", f"/v2/members/{registration['id']}")
    shutil.rmtree(config.etcd_directory / "data", ignore_errors=True)
    if has_served or not registration:
        call_etcd(config, "POST", "/v2/members",
                  {"peerURLs": [format_peer_url(config.local_member)]})
    return "existing"


def start_etcd(config: MemberConfig, cluster_state: str) -> subprocess.Popen[bytes]:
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
        "initial-cluster-state": cluster_state,
        "auto-compaction-retention": "1h",
        "pre-vote": "true",  # A member that was cut off forces no election when it returns.
        "enable-v2": "true",
        **security,
        **{f"peer-{name}": value for name, value in security.items()}}
    return subprocess.Popen(["/usr/bin/setpriv", "--pdeathsig=KILL", "/usr/bin/etcd",
                             *(f"--{name}={value}" for name, value in flags.items())])


def count_failed_probes(previous_count: int, local: Keyspace | None,
                        peers: list[Keyspace | None]) -> int:
    """A probe fails if `peers` have a quorum by themselves, and `local` is None or has diverged."""
    has_peer_quorum = 2 * sum(peer is not None for peer in peers) > len(peers) + 1
    if not has_peer_quorum or (local is not None and local in peers):
        return 0
    # If the peers differ, a write may have come between the reads.
    return previous_count + (local is None or all(peer == peers[0] for peer in peers))


def run_until_unusable(config: MemberConfig, cluster_state: str) -> None:
    """Keeps etcd running, and stops it after MAX_FAILED_PROBE_COUNT failed probes in a row."""
    # If the reads before and after the local one agree, no write has come between them.
    members = [peer for peer in config.members if peer.name != config.name]
    members.insert(1, config.local_member)
    process = start_etcd(config, cluster_state)
    failed_count = 0
    try:
        while failed_count < MAX_FAILED_PROBE_COUNT:
            time.sleep(PROBE_INTERVAL_SECONDS)
            keyspaces = {member.name: fetch_keyspace(config, member) for member in members}
            local = keyspaces.pop(config.name)
            failed_count = count_failed_probes(failed_count, local, list(keyspaces.values()))
            if process.poll() is not None:
                logging.warning("etcd exited with status %d", process.returncode)
                process = start_etcd(config, cluster_state)
    except KeyboardInterrupt:  # SIGTERM, upon which a leader transfers its leadership.
        process.terminate()
        process.wait()
        raise
    finally:
        process.kill()
        process.wait()


def supervise_etcd(config: MemberConfig) -> None:
    """Returns after SIGTERM. Raft assumes that no disk is rolled back: after one is, any member
    may exit at each start, serve no client or serve other values."""
    with contextlib.suppress(KeyboardInterrupt):
        if any(config.etcd_directory.glob("data/member/wal/*.wal")):
            run_until_unusable(config, "existing")
        while True:
            run_until_unusable(config, register_member(config))
