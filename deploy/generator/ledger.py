"""Configures etcd and Patroni on the ledger hosts; see docs/replication.md."""

import json
from pathlib import Path

from host_files import HostFiles
from inventory import Host, Inventory
from secret_store import LEDGER_AUTHORITY, SecretStore

POSTGRES_PORT = 5432
BACKUP_PORT = 2376
MONITOR_PORT = 2377
PATRONI_PORT = 2378
ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380
LEDGER_PORTS = (POSTGRES_PORT, BACKUP_PORT, MONITOR_PORT, PATRONI_PORT, ETCD_CLIENT_PORT,
                ETCD_PEER_PORT)

STATE_DIRECTORY = "/var/lib/moeserve-ledger"
MEMBER_SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "ledger_member"


def format_member_command(inventory: Inventory, subcommand: str) -> str:
    return f"{inventory.program} ledger-member {subcommand}"


def add_ledger_authority(secrets: SecretStore, files: HostFiles) -> str:
    """Returns the path of the certificate by which clients verify PostgreSQL and etcd."""
    return files.add_config("ledger-ca.crt", secrets.get_authority_certificate(LEDGER_AUTHORITY))


def format_ledger_url(inventory: Inventory, secrets: SecretStore, authority_file: str) -> str:
    servers = ",".join(f"{host.address}:{POSTGRES_PORT}" for host in inventory.get_hosts("ledger"))
    return (f"postgresql://moeserve:{secrets.get_password('ledger-password')}@{servers}/moeserve"
            f"?target_session_attrs=read-write&sslmode=verify-full&sslrootcert={authority_file}")


def list_monitor_addresses(inventory: Inventory) -> list[str]:
    return [f"{host.address}:{MONITOR_PORT}" for host in inventory.get_hosts("ledger")]


def add_member(host: Host, inventory: Inventory, tls_files: dict[str, str], secrets: SecretStore,
               files: HostFiles) -> None:
    bootstrap_file = files.add_config(
        "bootstrap.sql",
        f"CREATE ROLE moeserve LOGIN PASSWORD '{secrets.get_password('ledger-password')}';\n"
        "CREATE DATABASE moeserve OWNER moeserve;\n", group="postgres")
    files.add_config("ledger-member.json", json.dumps({  # See src/ledger_member/io/member_config.h.
        "name": host.name,
        "members": [{"name": member.name, "host": str(member.address),
                     "postgres_port": POSTGRES_PORT, "patroni_port": PATRONI_PORT,
                     "etcd_port": ETCD_CLIENT_PORT, "etcd_peer_port": ETCD_PEER_PORT,
                     "monitor_port": MONITOR_PORT} for member in inventory.get_hosts("ledger")],
        "passwords": {user: secrets.get_password(f"{user}-password")
                      for user in ("postgres", "replicator", "patroni")},
        "state_directory": STATE_DIRECTORY,
        "etcd_directory": "/var/lib/moeserve-etcd",
        "postgres_directory": "/usr/lib/postgresql/15/bin",
        "program_file": str(inventory.program),
        "authority_file": tls_files["cacert"],
        "certificate_file": tls_files["cert"],
        "key_file": tls_files["key"],
        "has_postgres_tls": True,
        "has_watchdog": True,  # Used if postgres can open /dev/watchdog.
        "default_parameters": {"max_connections": str(inventory.max_ledger_connections)},
        "client_hosts": sorted({str(client.address) for role in ("controller", "gateway")
                                for client in inventory.get_hosts(role)}
                               | set(map(str, inventory.other_ledger_clients))),
        **({"backup_config_file": "pgbackrest.conf"} if inventory.backup_options else {}),
        "bootstrap_file": bootstrap_file}, indent=2), group="postgres")
    for source in MEMBER_SOURCE_DIRECTORY.iterdir():
        if source.suffix in (".py", ".sql"):
            files.add_config(f"ledger_member/{source.name}", source.read_text())
    files.add_service("etcd", format_member_command(inventory, "start-etcd"),
                      ["User=postgres", "StateDirectory=moeserve-etcd"])
    files.add_service("ledger", format_member_command(inventory, "start"), [
        "User=postgres", "StateDirectory=moeserve-ledger", "Environment=LC_ALL=C.UTF-8",
        *inventory.list_backup_unit_settings()])


def add_etcdctl_script(members: list[Host], tls_files: dict[str, str], files: HostFiles) -> None:
    endpoints = ",".join(f"https://{member.address}:{ETCD_CLIENT_PORT}" for member in members)
    files.add_config(
        "etcdctl.sh",
        f"ETCDCTL_API=2 exec /usr/bin/etcdctl --endpoints={endpoints} "
        f"--ca-file={tls_files['cacert']} --cert-file={tls_files['cert']} "
        f"--key-file={tls_files['key']} \"$@\"\n")


def add_ledger(host: Host, inventory: Inventory, secrets: SecretStore, files: HostFiles) -> None:
    certificate, key = secrets.get_host_key_pair(host, LEDGER_AUTHORITY)
    tls_files = {"cacert": add_ledger_authority(secrets, files),
                 "cert": files.add_config("etcd.crt", certificate),
                 "key": files.add_config("etcd.key", key, group="postgres")}
    add_etcdctl_script(inventory.get_hosts("ledger"), tls_files, files)
    add_member(host, inventory, tls_files, secrets, files)
