"""Runs this host's etcd member, and replaces it if it cannot take part in the cluster."""

import contextlib
import dataclasses
import logging
import shutil
import subprocess
import time
from collections.abc import Iterable
from typing import Any

from etcd_client import PROBE_TIMEOUT_SECONDS, Keyspace, call_etcd, fetch_keyspace, request_etcd
from etcd_data_loss import announce_data_loss, must_rebuild_cluster
from member_config import Member, MemberConfig

PROBE_INTERVAL_SECONDS = 1
MAX_FAILED_PROBE_COUNT = 10

Registrations = dict[Member, dict[str, Any]]  # The entry of each member in etcd's list.


def format_peer_url(member: Member) -> str:
    return f"https://{member.host}:{member.etcd_peer_port}"


def fetch_registrations(config: MemberConfig, needs_quorum: bool) -> Registrations:
    """Returns the cluster's members according to the first etcd that answers, or {}."""
    for peer in config.members:
        if needs_quorum and fetch_keyspace(config, peer) is None:
            continue
        with contextlib.suppress(OSError):  # Only the peer port is served before a first quorum.
            entries = request_etcd(config, dataclasses.replace(peer, etcd_port=peer.etcd_peer_port),
                                   "GET", "/members", timeout=PROBE_TIMEOUT_SECONDS)
            return {member: entry for member in config.members for entry in entries
                    if format_peer_url(member) in entry["peerURLs"]}
    return {}


def build_cluster_flags(state: str, members: Iterable[Member]) -> dict[str, str]:
    return {"initial-cluster-state": state,
            "initial-cluster": ",".join(f"{member.name}={format_peer_url(member)}"
                                        for member in members)}


def find_cluster(config: MemberConfig) -> Registrations | None:
    """Applies to a member without data. Returns the members of a cluster that it can join, {} if
    it may create one, or None if a cluster needs a quorum to add it."""
    if registrations := fetch_registrations(config, needs_quorum=True):
        return registrations
    if not (registrations := fetch_registrations(config, needs_quorum=False)):
        return {}
    entry = registrations.get(config.local_member)
    return registrations if entry and not entry.get("clientURLs") else None


def wait_for_cluster(config: MemberConfig) -> Registrations:
    if (registrations := find_cluster(config)) is not None:
        return registrations
    logging.warning("etcd's data is lost; waiting for a quorum of the other members")
    absent_count = 0  # The cluster is briefly absent while a survivor rebuilds it.
    with announce_data_loss(config):
        while not registrations and absent_count < MAX_FAILED_PROBE_COUNT:
            time.sleep(PROBE_INTERVAL_SECONDS)
            registrations = find_cluster(config)
            absent_count = 0 if registrations is None else absent_count + 1
    return registrations or {}


def has_etcd_data(config: MemberConfig) -> bool:
    return any(config.etcd_directory.glob("data/member/wal/*.wal"))


def register_member(config: MemberConfig) -> dict[str, str]:
    """Returns the flags for a member without usable data. It must not vote under its old identity,
    so it is removed and added again."""
    registrations = (fetch_registrations(config, needs_quorum=True) if has_etcd_data(config)
                     else wait_for_cluster(config))
    entry = registrations.get(config.local_member, {})
    has_served = bool(entry.get("clientURLs"))
    # In the second case, the others have just created the cluster.
    if not registrations or (entry.get("name") and not has_served):
        return build_cluster_flags("new", config.members)
    logging.warning("etcd's data is lost or unusable; joining as a new member")
    if has_served:
        call_etcd(config, "DELETE", f"/v2/members/{entry['id']:x}")
    shutil.rmtree(config.etcd_directory / "data", ignore_errors=True)
    if has_served or not entry:
        # Without an answer, the next attempt finds out whether the member was added.
        with contextlib.suppress(TimeoutError):
            call_etcd(config, "POST", "/v2/members",
                      {"peerURLs": [format_peer_url(config.local_member)]}, time.monotonic())
    return build_cluster_flags("existing", {*registrations, config.local_member})


def start_etcd(config: MemberConfig, cluster_flags: dict[str, str]) -> subprocess.Popen[bytes]:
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
        **cluster_flags,
        # The check refuses an addition while any member is down. Only a member that is about to
        # start adds itself here, and only one that is unusable removes itself.
        "strict-reconfig-check": "false",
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


def wait_for_quorum(config: MemberConfig, process: subprocess.Popen[bytes]) -> None:
    """Gives up after MAX_FAILED_PROBE_COUNT probes, or if `process` exits."""
    for _ in range(MAX_FAILED_PROBE_COUNT):
        if process.poll() is not None or fetch_keyspace(config, config.local_member) is not None:
            return
        time.sleep(PROBE_INTERVAL_SECONDS)


def run_until_unusable(config: MemberConfig, cluster_flags: dict[str, str]) -> None:
    """Keeps etcd running, and stops it after MAX_FAILED_PROBE_COUNT failed probes in a row. Also
    returns if etcd fails to join, because `cluster_flags` may be outdated."""
    # If the reads before and after the local one agree, no write has come between them.
    members = [peer for peer in config.members if peer.name != config.name]
    members.insert(1, config.local_member)
    process = start_etcd(config, cluster_flags)
    failed_count = 0
    try:
        while failed_count < MAX_FAILED_PROBE_COUNT:
            time.sleep(PROBE_INTERVAL_SECONDS)
            keyspaces = {member.name: fetch_keyspace(config, member) for member in members}
            local = keyspaces.pop(config.name)
            failed_count = count_failed_probes(failed_count, local, list(keyspaces.values()))
            if process.poll() is not None:
                logging.warning("etcd exited with status %d", process.returncode)
                if not has_etcd_data(config):
                    return
                process = start_etcd(config, cluster_flags)
            elif local is None and not any(keyspaces.values()) and must_rebuild_cluster(config):
                logging.warning("most members have lost etcd's data; rebuilding the cluster")
                process.kill()
                process.wait()
                process = start_etcd(config, cluster_flags | {"force-new-cluster": "true"})
                wait_for_quorum(config, process)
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
        if has_etcd_data(config):
            run_until_unusable(config, build_cluster_flags("existing", config.members))
        while True:
            run_until_unusable(config, register_member(config))
