"""Takes and restores base backups with pgBackRest; see docs/backup.md."""

import json
import logging
import os
import signal
import subprocess
import time
from typing import Any

from election_rule import State
from epoch import EPOCH_KEY, format_epoch_file_name
from etcd_client import access_key
from member_config import MemberConfig
from observer import Observer, list_reports
from patroni_config import BACKUP_PROGRAM, build_backup_command

POLL_INTERVAL_SECONDS = 2
CHECK_INTERVAL_SECONDS = 30
DAY_SECONDS = 86400


def select_backup_type(backups: list[dict[str, Any]], now: float) -> str | None:
    """Returns the type of the backup that is due, given those of `pgbackrest info`."""
    def get_age(*types: str) -> float:
        return now - max((float(backup["timestamp"]["start"]) for backup in backups
                          if backup["type"] in types), default=0)

    if get_age("full") >= 7 * DAY_SECONDS:
        return "full"
    return "diff" if get_age("full", "diff") >= DAY_SECONDS else None


def take_due_backup(config: MemberConfig) -> None:
    [stanza] = json.loads(
        subprocess.check_output(build_backup_command(config, "--output=json", "info")))
    if backup_type := select_backup_type(stanza["backup"], time.time()):
        subprocess.check_call(build_backup_command(config, "stanza-create"))
        subprocess.check_call(build_backup_command(config, f"--type={backup_type}", "backup"))
        logging.info("finished a backup of type %s", backup_type)


def run_backups(config: MemberConfig) -> None:
    """Serves the other members' pgBackRest, and takes backups while this is the first standby."""
    while not os.path.exists(BACKUP_PROGRAM):
        logging.error("no backup is taken and no WAL is archived: install the package pgbackrest")
        time.sleep(CHECK_INTERVAL_SECONDS)
    observer = Observer(config, POLL_INTERVAL_SECONDS)
    server = subprocess.Popen([BACKUP_PROGRAM, f"--config={config.backup_config_file}", "server"])
    try:
        while server.poll() is None:
            time.sleep(POLL_INTERVAL_SECONDS)
            standby_names = [report.name for report in list_reports(observer.get_observations())
                             if report.state is State.STANDBY]
            if standby_names[:1] == [config.name]:
                try:
                    take_due_backup(config)
                except subprocess.CalledProcessError as error:
                    logging.error("the backup failed: %s", error)
                time.sleep(CHECK_INTERVAL_SECONDS)
    finally:
        server.terminate()
    raise OSError(f"pgbackrest server exited with status {server.returncode}")


def replay_archived_wal(config: MemberConfig) -> bool:
    """Runs a server that no other host can reach until it has reached the recovery target."""
    with subprocess.Popen([config.postgres_directory / "postgres", "-D", config.data_directory,
                           "--listen_addresses=", "--hot_standby=off"]) as server:
        while server.poll() is None and subprocess.call([
                config.postgres_directory / "pg_isready", "--quiet",
                f"--host={config.state_directory}", f"--port={config.local_member.postgres_port}"]):
            time.sleep(POLL_INTERVAL_SECONDS)
        server.send_signal(signal.SIGINT)
    return server.returncode == 0


def restore_backup(config: MemberConfig, target_time: str | None) -> bool:
    """Requires a quorum of etcd."""
    if not config.backup_config_file:
        raise OSError("the inventory has no table [backup]")
    if config.data_directory.exists():
        raise OSError(f"{config.data_directory} exists; stop moeserve-ledger and rename that "
                      "directory on every ledger host first")
    os.chdir(config.state_directory)
    epoch = access_key(config, "GET", EPOCH_KEY, quorum="true")
    target = [] if target_time is None else ["--type=time", f"--target={target_time}",
                                             "--target-action=promote"]
    if subprocess.call(build_backup_command(config, *target, "restore")) != 0:
        return False
    if epoch:  # Otherwise a backup from before an accepted loss would count as superseded.
        (config.data_directory / format_epoch_file_name(epoch)).touch()
    return replay_archived_wal(config)
