"""Creates the data directory of a ledger member from a backup; see docs/backup.md. Passes any other
command to `moeserve ledger-member`."""

import argparse
import datetime
import logging
import os
import signal
import sys

from member_command import COMMAND, build_member_command
from member_config import load_member_config
from point_in_time_restore import restore_backup


def parse_target_time(text: str) -> datetime.datetime:
    time = datetime.datetime.fromisoformat(text)
    if time.tzinfo is None:
        raise argparse.ArgumentTypeError(f"must have a time zone, such as Z or +01:00; got {text}")
    return time.astimezone(datetime.UTC)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["restore-backup"])
    parser.add_argument("--time", type=parse_target_time,
                        help="such as 2027-01-31T09:00:00Z (default: the end of the archived WAL)")
    parser.add_argument("--timeline", type=int,
                        help="the one to follow if two sets of hosts have used a repository")
    parser.add_argument("--unverified-keys", choices=["revoke", "keep"],
                        help="revoke all keys, or keep them even if later revocations are unknown")
    return parser.parse_args()


def run_command() -> None:
    is_forwarded = sys.argv[1:2] not in ([], ["restore-backup"], ["--help"], ["-h"])
    arguments = None if is_forwarded else parse_arguments()
    config = load_member_config()
    COMMAND.extend(build_member_command(config))
    if arguments is None:
        os.execvp(COMMAND[0], [*COMMAND, *sys.argv[1:]])
    restore_backup(config, arguments.time, arguments.timeline, arguments.unverified_keys)


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s: %(message)s")
    for number in (signal.SIGHUP, signal.SIGTERM):
        if signal.getsignal(number) != signal.SIG_IGN:  # As under nohup.
            signal.signal(number, signal.default_int_handler)
    try:
        run_command()
    except OSError as error:
        logging.error("%s", error)
        sys.exit(1)
    except KeyboardInterrupt:
        sys.exit(1)


if __name__ == "__main__":
    main()
