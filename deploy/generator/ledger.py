"""Configures etcd and Patroni for strict synchronous replication; see docs/ledger.md."""

import json
from pathlib import Path

from host_files import HostFiles
from inventory import Host, Inventory
from secret_store import SecretStore

POSTGRES_PORT = 5432
PATRONI_PORT = 2378
ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380

# Patroni stores these in etcd when it creates the cluster; later, use `patronictl edit-config`.
CLUSTER_SETTINGS = {
    "ttl": 12,
    "loop_wait": 1,
    "retry_timeout": 5,
    "synchronous_mode": True,
    "synchronous_mode_strict": True,
    "check_timeline": True,
    "postgresql": {
        "use_pg_rewind": True,
        "remove_data_directory_on_rewind_failure": True,
        "remove_data_directory_on_diverged_timelines": True,
        "parameters": {
            "unix_socket_directories": "",
            "max_connections": "800",
            "shared_buffers": "1GB",
            "max_wal_size": "4GB",
            "wal_compression": "lz4",  # Of the page images that follow each checkpoint.
            "log_error_verbosity": "terse",  # The details of an error may quote a prompt.
            "wal_sender_timeout": "5s",
            # A standby may reach a new primary before its replication slot exists.
            "wal_retrieve_retry_interval": "500ms",
            "max_slot_wal_keep_size": "8GB"}}}

# Without these, pg_rewind and pg_basebackup wait 15 minutes or more for a source that is lost.
CONNECTION_SERVICE = """\
[timeouts]
connect_timeout=10
keepalives_idle=5
keepalives_interval=1
tcp_user_timeout=10000
"""

START_SCRIPT_TEMPLATE = """\
sh {preparation_script} {name} sh {etcdctl_script} || exit
export PGSERVICEFILE={service_file} PGSERVICE=timeouts
exec /usr/bin/patroni {config_file}
"""


def format_ledger_url(inventory: Inventory, secrets: SecretStore) -> str:
    servers = ",".join(f"{host.address}:{POSTGRES_PORT}" for host in inventory.get_hosts("ledger"))
    return (f"postgresql://moeserve:{secrets.get_password('ledger-password')}@{servers}/moeserve"
            "?target_session_attrs=read-write")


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


def add_patroni(host: Host, members: list[Host], tls_files: dict[str, str], secrets: SecretStore,
                files: HostFiles) -> None:
    def describe_user(name: str) -> dict[str, str]:
        return {"username": name, "password": secrets.get_password(f"{name}-password")}

    bootstrap_file = files.add_config(
        "bootstrap.sql",
        f"CREATE ROLE moeserve LOGIN PASSWORD '{secrets.get_password('ledger-password')}';\n"
        "CREATE DATABASE moeserve OWNER moeserve;\n", group="postgres")
    etcd_addresses = [f"{member.address}:{ETCD_CLIENT_PORT}" for member in members]
    api_address = f"{host.address}:{PATRONI_PORT}"
    postgres_address = f"{host.address}:{POSTGRES_PORT}"
    config_file = files.add_config("patroni.yml", json.dumps({
        "scope": "moeserve",
        "name": host.name,
        "log": {"level": "WARNING"},  # INFO logs every loop.
        "watchdog": {"mode": "automatic"},  # Used if postgres can open /dev/watchdog.
        "restapi": {"listen": api_address, "connect_address": api_address,
                    "authentication": describe_user("patroni")},
        # With "etcd3", Patroni 3.0 overwrites the leader key after a stale read, which loses
        # commits. See journal/deployment.md.
        "etcd": {"hosts": etcd_addresses, "protocol": "https", **tls_files},
        "bootstrap": {
            "dcs": CLUSTER_SETTINGS,
            "initdb": ["data-checksums", "no-locale", {"encoding": "UTF8"}],
            "post_bootstrap": f"psql --set ON_ERROR_STOP=1 --file {bootstrap_file} --dbname"},
        "postgresql": {
            "listen": postgres_address,
            "connect_address": postgres_address,
            "bin_dir": "/usr/lib/postgresql/15/bin",
            "data_dir": "/var/lib/moeserve-ledger/data",
            "pgpass": "/var/lib/moeserve-ledger/pgpass",
            "basebackup": {"checkpoint": "fast"},
            # The unit makes Patroni 3.0 refresh primary_conninfo of a standby that is still
            # starting, which may otherwise never follow a leader. See journal/deployment.md.
            "recovery_conf": {"recovery_min_apply_delay": "0ms"},
            "pg_hba": ["host moeserve moeserve 0.0.0.0/0 scram-sha-256"] + [
                f"host {database} all {member.address}/32 scram-sha-256"
                for database in ("all", "replication") for member in members],
            "authentication": {"superuser": describe_user("postgres"),
                               "replication": describe_user("replicator")}},
    }, indent=2), group="postgres")

    endpoints = ",".join(f"https://{address}" for address in etcd_addresses)
    etcdctl_script = files.add_config(
        "etcdctl.sh",
        f"ETCDCTL_API=2 exec /usr/bin/etcdctl --endpoints={endpoints} "
        f"--ca-file={tls_files['cacert']} --cert-file={tls_files['cert']} "
        f"--key-file={tls_files['key']} \"$@\"\n")
    preparation_script = files.add_config(
        "prepare-patroni.sh", Path(__file__).with_name("prepare_patroni.sh").read_text())
    start_script = files.add_config("start-patroni.sh", START_SCRIPT_TEMPLATE.format(
        name=host.name, preparation_script=preparation_script,
        etcdctl_script=etcdctl_script, config_file=config_file,
        service_file=files.add_config("pg_service.conf", CONNECTION_SERVICE)))
    files.add_service("ledger", f"/bin/sh {start_script}", [
        "User=postgres", "StateDirectory=moeserve-ledger", "Environment=LC_ALL=C.UTF-8"])


def add_ledger(host: Host, inventory: Inventory, secrets: SecretStore, files: HostFiles) -> None:
    certificate, key = secrets.get_host_key_pair(host)
    tls_files = {"cacert": files.add_config("etcd-ca.crt", secrets.get_authority_certificate()),
                 "cert": files.add_config("etcd.crt", certificate),
                 "key": files.add_config("etcd.key", key, group="postgres")}
    members = inventory.get_hosts("ledger")
    add_etcd(host, members, tls_files, files)
    add_patroni(host, members, tls_files, secrets, files)
