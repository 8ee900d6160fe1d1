"""Configures etcd and Patroni on the ledger hosts; see docs/replication.md."""

import json
from pathlib import Path

from host_files import HostFiles
from inventory import Host, Inventory
from secret_store import SecretStore

POSTGRES_PORT = 5432
MONITOR_PORT = 2377
PATRONI_PORT = 2378
ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380

MEMBER_SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "ledger_member"


def add_ledger_authority(secrets: SecretStore, files: HostFiles) -> str:
    """Returns the path of the certificate by which clients verify PostgreSQL and etcd."""
    return files.add_config("ledger-ca.crt", secrets.get_authority_certificate())


def format_ledger_url(inventory: Inventory, secrets: SecretStore, authority_file: str) -> str:
    servers = ",".join(f"{host.address}:{POSTGRES_PORT}" for host in inventory.get_hosts("ledger"))
    return (f"postgresql://moeserve:{secrets.get_password('ledger-password')}@{servers}/moeserve"
            f"?target_session_attrs=read-write&sslmode=verify-full&sslrootcert={authority_file}")


def list_monitor_addresses(inventory: Inventory) -> list[str]:
    return [f"{host.address}:{MONITOR_PORT}" for host in inventory.get_hosts("ledger")]


def add_etcd(host: Host, members: list[Host], tls_files: dict[str, str], files: HostFiles) -> None:
    client_url = f"https://{host.address}:{ETCD_CLIENT_PORT}"
    peer_url = f"https://{host.address}:{ETCD_PEER_PORT}"
    security = {"cert-file": tls_files["cert"], "key-file": tls_files["key"],
                "trusted-ca-file": tls_files["cacert"], "client-cert-auth": True}
    config_file = files.add_config("etcd.yml", json.dumps({  # JSON is valid YAML.
        "name": host.name,
        "data-dir": "/var/lib/moeserve-etcd/data",
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "listen-peer-urls": peer_url,
        "initial-advertise-peer-urls": peer_url,
        "initial-cluster": ",".join(f"{member.name}=https://{member.address}:{ETCD_PEER_PORT}"
                                    for member in members),
        # Has an effect only on an empty data directory; see "Replacing a ledger host".
        "initial-cluster-state": "new",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1h",
        "pre-vote": True,  # A member that was cut off forces no election when it returns.
        "enable-v2": True,
        "client-transport-security": security,
        "peer-transport-security": security}, indent=2))
    files.add_service("etcd", f"/usr/bin/etcd --config-file {config_file}",
                      ["User=postgres", "StateDirectory=moeserve-etcd"])


def add_patroni(host: Host, inventory: Inventory, tls_files: dict[str, str], secrets: SecretStore,
                files: HostFiles) -> None:
    bootstrap_file = files.add_config(
        "bootstrap.sql",
        f"CREATE ROLE moeserve LOGIN PASSWORD '{secrets.get_password('ledger-password')}';\n"
        "CREATE DATABASE moeserve OWNER moeserve;\n", group="postgres")
    files.add_config("ledger-member.json", json.dumps({  # See ledger_member/member_config.py.
        "name": host.name,
        "members": [{"name": member.name, "host": str(member.address),
                     "postgres_port": POSTGRES_PORT, "patroni_port": PATRONI_PORT,
                     "etcd_port": ETCD_CLIENT_PORT, "monitor_port": MONITOR_PORT}
                    for member in inventory.get_hosts("ledger")],
        "passwords": {user: secrets.get_password(f"{user}-password")
                      for user in ("postgres", "replicator", "patroni")},
        "state_directory": "/var/lib/moeserve-ledger",
        "postgres_directory": "/usr/lib/postgresql/15/bin",
        "authority_file": tls_files["cacert"],
        "certificate_file": tls_files["cert"],
        "key_file": tls_files["key"],
        "has_postgres_tls": True,
        "has_watchdog": True,  # Used if postgres can open /dev/watchdog.
        "default_parameters": {"max_connections": "800", "shared_buffers": "1GB",
                               "max_wal_size": "4GB"},
        "client_hosts": sorted({str(client.address) for role in ("controller", "gateway")
                                for client in inventory.get_hosts(role)}),
        "bootstrap_file": bootstrap_file}, indent=2), group="postgres")
    paths = {source.name: files.add_config(f"ledger_member/{source.name}", source.read_text())
             for source in MEMBER_SOURCE_DIRECTORY.iterdir() if source.suffix in (".py", ".sh")}
    files.add_service("ledger", f"/usr/bin/python3 -B {paths['main.py']} start", [
        "User=postgres", "StateDirectory=moeserve-ledger", "Environment=LC_ALL=C.UTF-8"])


def add_etcdctl_script(members: list[Host], tls_files: dict[str, str], files: HostFiles) -> None:
    endpoints = ",".join(f"https://{member.address}:{ETCD_CLIENT_PORT}" for member in members)
    files.add_config(
        "etcdctl.sh",
        f"ETCDCTL_API=2 exec /usr/bin/etcdctl --endpoints={endpoints} "
        f"--ca-file={tls_files['cacert']} --cert-file={tls_files['cert']} "
        f"--key-file={tls_files['key']} \"$@\"\n")


def add_ledger(host: Host, inventory: Inventory, secrets: SecretStore, files: HostFiles) -> None:
    certificate, key = secrets.get_host_key_pair(host)
    tls_files = {"cacert": add_ledger_authority(secrets, files),
                 "cert": files.add_config("etcd.crt", certificate),
                 "key": files.add_config("etcd.key", key, group="postgres")}
    members = inventory.get_hosts("ledger")
    add_etcd(host, members, tls_files, files)
    add_etcdctl_script(members, tls_files, files)
    add_patroni(host, inventory, tls_files, secrets, files)
