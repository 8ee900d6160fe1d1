"""Runs one member of a replicated ledger under Patroni; see docs/replication.md."""

import argparse
import contextlib
import datetime
import logging
import os
import signal
import threading

from archive_check import check_archive
from base_backup import run_backups
from clone import clone_primary
from etcd_member import supervise_etcd
from member_config import load_member_config
from new_ledger import create_database
from point_in_time_restore import restore_backup
from promotion import accept_data_loss, check_promotion
from startup import start_member
from timeline_history import remove_unreached_timelines


def parse_target_time(text: str) -> datetime.datetime:
    time = datetime.datetime.fromisoformat(text)
    if time.tzinfo is None:
        raise argparse.ArgumentTypeError(f"must have a time zone, such as Z or +01:00; got {text}")
    return time.astimezone(datetime.UTC)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("start", help="run Patroni and its monitor")
    commands.add_parser("start-etcd", help="run etcd")
    commands.add_parser("start-backups", help="run pgBackRest's server and the backup schedule")
    commands.add_parser("check-archive", help="archive the current WAL in every repository")
    restore = commands.add_parser("restore-backup", help="create the data directory from a backup")
    restore.add_argument("--time", type=parse_target_time,
                         help="such as 2027-01-31T09:00:00Z (default: the end of the archived WAL)")
    restore.add_argument("--timeline", type=int,
                         help="the one to follow if two sets of hosts have used a repository")
    restore.add_argument("--unverified-keys", choices=["revoke", "keep"],
                         help="revoke all keys, or keep them even if later revocations are unknown")
    commands.add_parser("accept-data-loss", help="promote the reachable member with the newest "
                        "WAL, although it may lack confirmed commits")
    commands.add_parser("check-promotion", help="Patroni's pre_promote hook")
    commands.add_parser("prepare-start", help="the hook that precedes each start of PostgreSQL")
    commands.add_parser("create-database", help="the hook that replaces Patroni's initdb")
    clone = commands.add_parser("clone", help="Patroni's method for creating a standby")
    for name in ("connstring", "datadir", "keep_data", "no_leader", "role", "scope"):
        clone.add_argument(f"--{name}")  # Patroni passes these.
    return parser.parse_args()


def exit_after_thread_failure(failure: threading.ExceptHookArgs) -> None:
    """A failed thread would leave stale evidence behind."""
    logging.error("a thread failed", exc_info=failure.exc_value)
    os.kill(os.getpid(), signal.SIGTERM)


def run_command(arguments: argparse.Namespace) -> bool:
    config = load_member_config()
    if arguments.command == "check-promotion":
        return check_promotion(config)
    if arguments.command == "create-database":
        return create_database(config)
    if arguments.command == "accept-data-loss":
        return accept_data_loss(config)
    if arguments.command == "check-archive":
        return check_archive(config)
    if arguments.command == "restore-backup":
        return restore_backup(config, arguments.time, arguments.timeline, arguments.unverified_keys)
    if arguments.command == "start-etcd":
        supervise_etcd(config)
    elif arguments.command == "start-backups":
        with contextlib.suppress(KeyboardInterrupt):  # SIGTERM is its normal end.
            run_backups(config)
    elif arguments.command == "clone":
        clone_primary(config, arguments.connstring)
    elif arguments.command == "prepare-start":
        remove_unreached_timelines(config)
    else:
        start_member(config)
    return True


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s: %(message)s")
    threading.excepthook = exit_after_thread_failure
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    has_succeeded = False
    try:
        has_succeeded = run_command(arguments)
    except OSError as error:
        logging.error("%s", error)
    except KeyboardInterrupt:
        pass
    # Exit handlers would free OpenSSL's state under the polling threads, which aborts the process.
    os._exit(0 if has_succeeded else 1)


if __name__ == "__main__":
    main()
