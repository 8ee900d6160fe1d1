"""Applies the election rule as Patroni's pre_promote hook, and lets an operator override it."""

import contextlib
import logging
import time

from admission import revoke_admissions
from confirmed_position import fetch_confirmed_position
from election_rule import Action, State, decide_promotion
from epoch import has_superseded_data, start_epoch
from etcd_client import access_key, call_etcd, format_key_path
from member_config import MemberConfig, format_slot_name
from observer import CAUGHT_UP_MARKER, LOSS_ACCEPTED_MARKER, Observer, find_primary, list_reports
from patroni_config import LEASE_SECONDS
from sql_session import SqlSession
from timeline_reservation import reserve_timeline

POLL_INTERVAL_SECONDS = 0.2
# Patroni excludes a member that has yielded for one lease, and an old leader key lasts another.
ACCEPT_TIMEOUT_SECONDS = 3 * LEASE_SECONDS
# A consent is valid while its command keeps a marker on the candidate and etcd holds this key,
# which the next promotion deletes.
CONSENT_KEY = "consent"
CONSENT_IDLE_TIMEOUT = "5s"  # Ends the marker of a command whose host is lost or frozen.

CREATE_SLOTS_STATEMENT = """
SELECT pg_create_physical_replication_slot(name, true) FROM unnest(%s) AS name
WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)
"""


def reset_standbys(config: MemberConfig) -> None:
    for member in config.members:
        with contextlib.suppress(ConnectionError):
            SqlSession(config, member).execute(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
                "WHERE application_name = %s", CAUGHT_UP_MARKER)


def check_promotion(config: MemberConfig) -> bool:
    """Returns whether this member may lead. Patroni renews the leader key while this waits."""
    if has_superseded_data(config):
        logging.info("election: yield: a data loss was accepted without %s", config.name)
        return False
    # Patroni creates the slots only after the promotion, but a member may need WAL from the
    # candidate before it can report a position.
    slot_names = [format_slot_name(member.name) for member in config.members
                  if member.name != config.name]
    session = SqlSession(config, config.local_member)
    observer = Observer(config, POLL_INTERVAL_SECONDS)
    revoke_admissions(session)
    confirmed_position = fetch_confirmed_position(config)
    last_decision = None
    while True:
        session.execute(CREATE_SLOTS_STATEMENT, slot_names)  # Raises if this server has stopped.
        time.sleep(POLL_INTERVAL_SECONDS)
        observations = observer.get_observations()
        local = observations[config.name]
        has_polled_all = all(observation.start_time for observation in observations.values())
        is_loss_accepted = (local.is_loss_accepted and has_polled_all
                            and bool(access_key(config, "GET", CONSENT_KEY, quorum="true")))
        decision = decide_promotion(local.report, list_reports(observations), is_loss_accepted,
                                    confirmed_position)
        if decision.action is Action.PROMOTE:  # This may block, so it precedes the log line.
            access_key(config, "DELETE", CONSENT_KEY)
        if decision != last_decision:
            logging.info("election: %s: %s", decision.action.name.lower(), decision.reason)
        if decision.may_lose_data and (position := local.report.position):
            start_epoch(config, [report.name for report in list_reports(observations)
                                 if report.position and position.contains(report.position)])
        if decision.action is Action.RESET:
            reset_standbys(config)
        elif decision.action is Action.YIELD:
            return False
        elif decision.action is Action.PROMOTE:
            reserve_timeline(config, decision.may_lose_data)
            return True
        last_decision = decision


def accept_data_loss(config: MemberConfig) -> bool:
    """Lets the reachable member with the newest WAL lead. The consent ends with this process, and
    with the next promotion."""
    observer = Observer(config, POLL_INTERVAL_SECONDS)
    while not all(observation.start_time for observation in observer.get_observations().values()):
        time.sleep(POLL_INTERVAL_SECONDS)
    if primary := find_primary(observer.get_observations()):
        logging.error("%s is the primary, so there is no loss to accept", primary.report.name)
        return False
    options = f"-c idle_session_timeout={CONSENT_IDLE_TIMEOUT}"
    sessions = {member.name: SqlSession(config, member, options=options)
                for member in config.members}
    deadline = time.monotonic() + ACCEPT_TIMEOUT_SECONDS
    call_etcd(config, "PUT", format_key_path(CONSENT_KEY, value=config.name,
                                             ttl=str(ACCEPT_TIMEOUT_SECONDS)), deadline=deadline)
    while not (primary := find_primary(observations := observer.get_observations())):
        if time.monotonic() > deadline:
            starting_names = [report.name for report in list_reports(observations)
                              if report.state is State.STARTING]
            logging.error("no member was promoted within %d s; %s", ACCEPT_TIMEOUT_SECONDS,
                          f"{' and '.join(starting_names)} may have the newest WAL: run this again "
                          "once no member is `starting`, or stop one that cannot start"
                          if starting_names else
                          "an election needs a quorum of etcd and a running member that has data")
            return False
        for report in list_reports(observations):
            if report.position:
                with contextlib.suppress(ConnectionError):
                    sessions[report.name].set_marker(LOSS_ACCEPTED_MARKER)
        time.sleep(POLL_INTERVAL_SECONDS)
    logging.info("%s is the primary; commits that it lacks are lost", primary.report.name)
    return True
