"""Serves GET /status, from which controllers take their status and metrics, and GET /health."""

import http.server
import json
import socketserver
import threading
import time
from collections.abc import Callable
from typing import Any

from backup_status import read_backup_status
from confirmed_position import fetch_confirmed_position
from election_rule import Action, Report, State, WalPosition, decide_promotion
from etcd_client import fetch_keyspace
from member_config import Member, MemberConfig
from observer import Observation, Observer, find_newest, find_primary, list_reports
from sql_session import TIMEOUT_SECONDS

ETCD_POLL_INTERVAL_SECONDS = 1


def poll_etcd(config: MemberConfig, member: Member, reachable_names: set[str]) -> None:
    while True:
        if fetch_keyspace(config, member) is None:
            reachable_names.discard(member.name)
        else:
            reachable_names.add(member.name)
        time.sleep(ETCD_POLL_INTERVAL_SECONDS)


def explain_missing_primary(reports: list[Report], confirmed_position: WalPosition | None) -> str:
    followed = [report for report in reports if report.position
                and any(report.name in other.upstream_names for other in reports)]
    decision = decide_promotion(find_newest(followed or reports), reports,
                                confirmed_position=confirmed_position)
    return decision.reason if decision.action is Action.WAIT else "an election is in progress"


def build_status(observations: dict[str, Observation], etcd_names: set[str],
                 confirmed_position: WalPosition | None) -> dict[str, Any]:
    reports = list_reports(observations)
    primary = find_primary(observations)
    return {"primary": primary.report.name if primary else "",
            "reason": "" if primary else explain_missing_primary(reports, confirmed_position),
            "members": [{"name": report.name, "state": report.state.value,
                         "is_etcd_reachable": report.name in etcd_names} for report in reports]}


def is_member_healthy(status: dict[str, Any], name: str) -> bool:
    return bool(status["primary"]) and any(
        member["name"] == name and member["is_etcd_reachable"]
        and State(member["state"]) in (State.PRIMARY, State.STANDBY)
        for member in status["members"])


class StatusServer(socketserver.ThreadingTCPServer):
    """Unlike HTTPServer, it does not wait for a reverse DNS lookup when it starts."""

    allow_reuse_address = True
    daemon_threads = True


def serve_status(config: MemberConfig, observer: Observer,
                 get_clone_count: Callable[[], int]) -> None:
    etcd_names: set[str] = set()  # The members whose etcd passes quorum reads.
    for member in config.members:
        threading.Thread(target=poll_etcd, args=[config, member, etcd_names], daemon=True).start()
    confirmed_position: WalPosition | None = None

    def poll_confirmed_position() -> None:
        nonlocal confirmed_position
        while True:
            has_primary = find_primary(observer.get_observations()) is not None
            confirmed_position = None if has_primary else fetch_confirmed_position(config)
            time.sleep(ETCD_POLL_INTERVAL_SECONDS)

    threading.Thread(target=poll_confirmed_position, daemon=True).start()

    class Handler(http.server.BaseHTTPRequestHandler):
        timeout = TIMEOUT_SECONDS

        def do_GET(self) -> None:
            if self.path not in ("/status", "/health"):
                self.send_error(404)
                return
            status = build_status(observer.get_observations(), etcd_names, confirmed_position)
            body = json.dumps(status | {"clone_count": get_clone_count()}
                              | read_backup_status(config)).encode()
            is_failing = self.path == "/health" and not is_member_healthy(status, config.name)
            self.send_response(503 if is_failing else 200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *arguments: Any) -> None:
            """Controllers poll every second, so requests are not logged."""

    member = config.local_member
    StatusServer((member.host, member.monitor_port), Handler).serve_forever()
