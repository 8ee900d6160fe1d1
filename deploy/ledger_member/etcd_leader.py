"""Keeps the leadership of etcd on the primary's host.

A leader that loses some packets keeps its role, but commits too slowly for the primary to renew its
lease. On a standby's host, that would turn the fault of a standby into an outage.
"""

import collections
import contextlib
import logging
import time

from election_rule import State
from etcd_client import fetch_keyspace, request_etcd
from member_config import MemberConfig
from observer import Observer

PROBE_INTERVAL_SECONDS = 0.5
# A transfer may delay one request, which Patroni cannot afford directly after an outage. So at
# most one of the recent probes may have failed, as one does at any change of the leader.
RECENT_PROBE_COUNT = 10


def acquire_etcd_leadership(config: MemberConfig) -> None:
    local = request_etcd(config, config.local_member, "GET", "/v2/stats/self")
    if not local or local["state"] == "StateLeader":  # The body is empty if a rate is infinite.
        return
    entries = request_etcd(config, config.local_member, "GET", "/v2/members")["members"]
    names = {entry["id"]: entry["name"] for entry in entries}
    for member in config.members:
        if member.name == names.get(local["leaderInfo"]["leader"]):
            request_etcd(config, member, "POST", "/v3/maintenance/transfer-leadership",
                         {"targetID": str(int(local["id"], 16))})
            logging.info("took over the leadership of etcd from %s", member.name)


def keep_etcd_leadership(config: MemberConfig, observer: Observer) -> None:
    results = collections.deque([True], maxlen=RECENT_PROBE_COUNT)
    while True:
        time.sleep(PROBE_INTERVAL_SECONDS)
        results.append(fetch_keyspace(config, config.local_member) is not None)
        if (results[-1] and results.count(False) <= 1
                and observer.get_observations()[config.name].report.state is State.PRIMARY):
            with contextlib.suppress(OSError):
                acquire_etcd_leadership(config)
