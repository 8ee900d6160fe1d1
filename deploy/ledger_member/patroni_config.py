"""The settings of Patroni and PostgreSQL; docs/replication.md gives the reasons."""

import json
import shlex
import sys
from collections.abc import Collection
from pathlib import Path
from typing import Any

from election_rule import COPY_COUNT
from member_config import SOURCE_DIRECTORY, MemberConfig

SCOPE = "moeserve"
LEASE_SECONDS = 20
BACKUP_PROGRAM = "/usr/bin/pgbackrest"


def build_cluster_settings(parameters: dict[str, str]) -> dict[str, Any]:
    """Returns the settings that Patroni reads from etcd."""
    return {
        "ttl": LEASE_SECONDS,
        "loop_wait": 1,
        "retry_timeout": 7,
        # These three would exclude candidates by what etcd holds, which may be stale.
        "synchronous_mode": False,
        "check_timeline": False,
        "maximum_lag_on_failover": 2**62,
        # Each member overrides pre_promote, so one that lacks the election rule cannot lead.
        "postgresql": {"pre_promote": "/bin/false", "parameters": parameters}}


def build_backup_command(config: MemberConfig, *arguments: str) -> list[str]:
    return [BACKUP_PROGRAM, f"--config={config.backup_config_file}", "--stanza=moeserve",
            *arguments]


def build_archive_parameters(config: MemberConfig) -> dict[str, str]:
    """Returns PostgreSQL's parameters. Without the program, retained WAL would fill the disk.
    Patroni runs the command without a shell on a crashed primary, where it fails, as it should."""
    command = shlex.join([sys.executable, "-B", str(SOURCE_DIRECTORY / "wal_archiver.py"),
                          *build_backup_command(config, "archive-push", "%p")])
    return {"archive_mode": "always", "archive_timeout": "60s",
            "archive_command": f"test ! -e {BACKUP_PROGRAM} || {command}",
            "unix_socket_directories": str(config.state_directory)}


def format_standby_names(names: Collection[str]) -> str:
    quoted_names = ", ".join(f'"{name}"' for name in sorted(names))
    return f"ANY {COPY_COUNT - 1} ({quoted_names})"


def build_required_parameters(config: MemberConfig) -> dict[str, str]:
    parameters = {
        # No standby has this name, so commits wait until admission.py has added one.
        "synchronous_standby_names": format_standby_names([config.name]),
        "wal_sender_timeout": "5s",
        "wal_receiver_timeout": "5s",
        "wal_retrieve_retry_interval": "500ms",  # Commits wait until a standby has reconnected.
        "wal_compression": "lz4",  # Of the page images that follow each checkpoint.
        "unix_socket_directories": "",
        "log_error_verbosity": "terse"}  # The details of an error may quote a prompt.
    if config.has_postgres_tls:
        parameters |= {"ssl": "on", "ssl_cert_file": str(config.certificate_file),
                       "ssl_key_file": str(config.key_file)}
    if config.backup_config_file:
        parameters |= build_archive_parameters(config)
    return parameters


def build_access_rules(config: MemberConfig) -> list[str]:
    rules = [("moeserve moeserve", host) for host in config.client_hosts]
    rules += [(login, member.host) for login in ("all all", "replication replicator")
              for member in config.members]
    connection_type = "hostssl" if config.has_postgres_tls else "host"
    local_rules = ["local all postgres peer"] if config.backup_config_file else []
    return local_rules + [f"{connection_type} {login} {host}/32 scram-sha-256"
                          for login, host in rules]


def format_hook(subcommand: str) -> str:
    return shlex.join([sys.executable, "-B", str(SOURCE_DIRECTORY / "main.py"), subcommand])


def format_clone_command(config: MemberConfig) -> str:
    """Patroni deletes the data directory after a failure, so the command succeeds whenever that
    holds a database, even if the hook is killed."""
    control_file = shlex.quote(str(config.data_directory / "global/pg_control"))
    return shlex.join(["sh", "-c", f'{format_hook("clone")} "$@"; test -e {control_file}', "sh"])


def build_patroni_config(config: MemberConfig, is_candidate: bool,
                         may_bootstrap: bool) -> dict[str, Any]:
    def describe_user(name: str) -> dict[str, str]:
        return {"username": name, "password": config.passwords[name]}

    member = config.local_member
    api_address = f"{member.host}:{member.patroni_port}"
    postgres_address = f"{member.host}:{member.postgres_port}"
    # With "optional", commands need a client certificate, and the status pages do not.
    api_tls = {"certfile": str(config.certificate_file), "keyfile": str(config.key_file),
               "cafile": str(config.authority_file), "verify_client": "optional"}
    return {
        "scope": SCOPE,
        "name": config.name,
        # Members of 0.7.0 turn off their API's TLS while any other lacks supports_api_tls.
        "tags": {"nofailover": not is_candidate, "supports_api_tls": True},
        "log": {"level": "WARNING"},  # INFO logs every loop.
        # It fires after ttl - safety_margin. Without etcd, Patroni needs up to
        # loop_wait + 2 * retry_timeout to start the demotion that disarms it.
        "watchdog": {"mode": "automatic" if config.has_watchdog else "off", "safety_margin": 1},
        "restapi": {"listen": api_address, "connect_address": api_address,
                    "authentication": describe_user("patroni"),
                    **(api_tls if config.has_postgres_tls else {})},
        # With "etcd3", Patroni 3.0 overwrites the leader key after a stale read.
        "etcd": {"hosts": [f"{peer.host}:{peer.etcd_port}" for peer in config.members],
                 "protocol": "https", "cacert": str(config.authority_file),
                 "cert": str(config.certificate_file), "key": str(config.key_file)},
        **({"bootstrap": {}} if may_bootstrap else {}),  # See pg_ctl_wrapper.sh.
        "postgresql": {
            "listen": postgres_address,
            "connect_address": postgres_address,
            "bin_dir": str(config.state_directory / "bin"),
            "data_dir": str(config.data_directory),
            "pgpass": str(config.state_directory / "pgpass"),
            "pre_promote": format_hook("check-promotion"),
            "create_replica_methods": ["clone"],
            # Without no_leader, Patroni deletes the data if the leader's address has expired.
            "clone": {"command": format_clone_command(config), "keep_data": True,
                      "no_leader": True},
            "use_pg_rewind": False,  # The monitor has a diverged member cloned.
            # The unit makes Patroni 3.0 refresh primary_conninfo of a standby that is still
            # starting, which may otherwise never follow a leader. See journal/design/deployment.md.
            "recovery_conf": {"recovery_min_apply_delay": "0ms"},
            "parameters": build_required_parameters(config),
            "pg_hba": build_access_rules(config),
            "authentication": {"superuser": describe_user("postgres") | config.tls_options,
                               "replication": describe_user("replicator") | config.tls_options}}}


def write_patroni_config(config: MemberConfig, is_candidate: bool = True,
                         may_bootstrap: bool = False) -> Path:
    path = config.state_directory / "patroni.new"
    settings = build_patroni_config(config, is_candidate, may_bootstrap)
    path.write_text(json.dumps(settings, indent=2))
    return path.replace(path.with_suffix(".yml"))  # JSON is valid YAML.
