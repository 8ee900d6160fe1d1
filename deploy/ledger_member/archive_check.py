"""Runs pgBackRest's `check` without the other standbys, since it fails if any host is down."""

import os
import subprocess

from backup_options import build_environment, build_repository_command, read_backup_options
from clone import find_primary_member
from member_config import MemberConfig


def check_archive(config: MemberConfig) -> bool:
    """Returns whether every repository has received the primary's current WAL."""
    if not config.backup_config_file:
        raise OSError("the inventory has no table [backup]")
    if not (primary := find_primary_member(config)):
        raise OSError("no primary is reachable")
    os.chdir(config.state_directory)
    options = read_backup_options(config)
    standby_prefixes = tuple(f"pg{number}-" for number in range(2, len(config.members) + 1)
                             if options[f"pg{number}-host"] != primary.host)
    environment = build_environment({name: value for name, value in options.items()
                                     if not name.startswith(standby_prefixes)})
    return subprocess.call(build_repository_command("--no-backup-standby", "check"),
                           env=environment) == 0
