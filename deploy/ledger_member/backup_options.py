"""Reads pgBackRest's configuration, and restricts its commands to one repository."""

import configparser
import os
import re

from member_config import MemberConfig
from patroni_config import BACKUP_PROGRAM

REPOSITORY_PATTERN = r"repo(\d+)-"
QUEUE_OPTION = "archive-push-queue-max"


def read_backup_options(config: MemberConfig) -> dict[str, str]:
    assert config.backup_config_file
    parser = configparser.ConfigParser(delimiters="=", interpolation=None, strict=False)
    parser.read_string(config.backup_config_file.read_text())
    return {**parser["global"], **parser["moeserve"]}


def list_repository_keys(options: dict[str, str]) -> list[int]:
    return sorted({int(match[1]) for name in options
                   if (match := re.match(REPOSITORY_PATTERN, name))})


def get_max_queue_bytes(options: dict[str, str]) -> int:
    """pgBackRest's units are all binary."""
    match = re.fullmatch(r"(\d+)(?:([kmgtp])(?:i?b)?|b)?", options[QUEUE_OPTION].lower())
    if not match:
        raise OSError(f"{QUEUE_OPTION} must be a size such as 16GiB; got {options[QUEUE_OPTION]}")
    return int(match[1]) << 10 * " kmgtp".index(match[2] or " ")


def build_repository_command(*arguments: str) -> list[str]:
    """Needs the result of build_environment()."""
    return [BACKUP_PROGRAM, "--no-config", "--stanza=moeserve", *arguments]


def build_environment(options: dict[str, str]) -> dict[str, str]:
    return os.environ | {f"PGBACKREST_{name.upper().replace('-', '_')}": value
                         for name, value in options.items() if not name.startswith("tls-server-")}


def build_repository_environment(options: dict[str, str], key: int) -> dict[str, str]:
    """Hides the other repositories, since `archive-push` and `stanza-create` have no --repo. The
    caller must limit the queue, because pgBackRest reports a discarded file as archived."""
    selected = {name: value for name, value in options.items() if name != QUEUE_OPTION
                and (name.startswith(f"repo{key}-") or not re.match(REPOSITORY_PATTERN, name))}
    for name in ("lock-path", "spool-path"):  # For one asynchronous process per repository.
        selected[name] += f"-repo{key}"
    return build_environment(selected)
