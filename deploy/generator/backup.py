"""Configures pgBackRest on the ledger hosts; see docs/backup.md."""

import subprocess
import tempfile

from host_files import CONFIG_DIRECTORY, HostFiles
from inventory import Host, Inventory
from ledger import (BACKUP_PORT, POSTGRES_PORT, STATE_DIRECTORY, format_member_command,
                    add_ledger_authority)
from secret_store import SecretStore
from toml_table import InventoryError

DEFAULT_OPTIONS = {
    "backup-standby": "y",
    "repo1-retention-full": "2",  # For the others, see src/ledger_member/rules/backup_rule.h.
    "archive-mode-check": "n",  # archive_mode is `always`, but only the primary pushes.
    "compress-type": "zst",
    "compress-level": "1",
    # The wait for a spread checkpoint holds a snapshot on the primary, and so bloats its tables.
    "start-fast": "y",
    # While the repository fails, later WAL is discarded, so that the ledger's disk does not fill.
    "archive-push-queue-max": "16GiB",
    # A backup holds a lock on every host. If its host is lost, these release them after 90 s.
    "tcp-keep-alive-idle": "30",
    "tcp-keep-alive-interval": "10",
    "tcp-keep-alive-count": "6",
    "lock-path": f"{STATE_DIRECTORY}/backup-locks",  # Each unit has its own /tmp.
    "spool-path": f"{STATE_DIRECTORY}/backup-spool",  # For archive-async.
    "log-level-file": "off"}


def format_section(name: str, options: dict[str, str]) -> str:
    return f"[{name}]\n" + "".join(f"{key}={value}\n" for key, value in options.items())


def check_config(text: str) -> None:
    """pgBackRest loads all options of a command for its help, and then opens no repository."""
    with tempfile.NamedTemporaryFile("w") as file:
        print(text, file=file, flush=True)
        for command in ("backup", "archive-push", "archive-get", "restore"):
            result = subprocess.run(["pgbackrest", f"--config={file.name}", "--stanza=moeserve",
                                     "help", command], capture_output=True, text=True)
            if result.returncode != 0:
                raise InventoryError("pgBackRest refuses the table backup: "
                                     + (result.stdout + result.stderr).strip())


def add_backup(host: Host, inventory: Inventory, secrets: SecretStore, files: HostFiles) -> None:
    certificate, key = secrets.get_backup_key_pair(host)
    tls_files = {"ca-file": add_ledger_authority(secrets, files),
                 "cert-file": files.add_config("backup.crt", certificate),
                 "key-file": files.add_config("backup.key", key, group="postgres")}
    config_file = f"{CONFIG_DIRECTORY}/pgbackrest.conf"
    peers = [member for member in inventory.get_hosts("ledger") if member != host]
    stanza: dict[str, str] = {}
    for number, member in enumerate([host, *peers], 1):
        options = {"path": f"{STATE_DIRECTORY}/data", "socket-path": STATE_DIRECTORY,
                   "port": str(POSTGRES_PORT)}
        if member != host:
            options |= {"host": str(member.address), "host-type": "tls",
                        "host-port": str(BACKUP_PORT), "host-config": config_file}
            options |= {f"host-{name}": path for name, path in tls_files.items()}
        stanza |= {f"pg{number}-{name}": value for name, value in options.items()}
    server = {"address": str(host.address), "port": str(BACKUP_PORT)} | tls_files
    config = "".join([
        format_section("global", DEFAULT_OPTIONS | inventory.backup_options
                       | {f"tls-server-{name}": value for name, value in server.items()}),
        *(f"tls-server-auth={peer.address}=moeserve\n" for peer in peers),
        format_section("moeserve", stanza)])
    check_config(config)
    files.add_config("pgbackrest.conf", config, group="postgres")
    files.add_service("backup", format_member_command(inventory, "start-backups"), [
        "User=postgres", "StateDirectory=moeserve-ledger", "Nice=10",
        *inventory.list_backup_unit_settings()])
