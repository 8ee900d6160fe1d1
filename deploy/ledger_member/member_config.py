"""Reads ledger-member.json, which `moeserve up` or the deployment generator has written."""

import dataclasses
import json
import os
import re
import ssl
from pathlib import Path

# `moeserve up` may pass the directory as a descriptor, which Patroni's children do not inherit.
SOURCE_DIRECTORY = Path(re.sub("^/proc/self/", f"/proc/{os.getpid()}/", __file__)).parent
CONFIG_FILE = SOURCE_DIRECTORY.parent / "ledger-member.json"


@dataclasses.dataclass(frozen=True)
class Member:
    name: str
    host: str
    postgres_port: int
    patroni_port: int
    etcd_port: int
    etcd_peer_port: int
    monitor_port: int


@dataclasses.dataclass(frozen=True)
class MemberConfig:
    name: str
    members: list[Member]
    passwords: dict[str, str]  # Of the users postgres, replicator and patroni.
    state_directory: Path
    etcd_directory: Path
    postgres_directory: Path  # Of PostgreSQL's programs.
    authority_file: Path
    certificate_file: Path
    key_file: Path
    has_postgres_tls: bool  # Also of Patroni's API. etcd always uses TLS.
    has_watchdog: bool
    default_parameters: dict[str, str]  # Of PostgreSQL; `patronictl edit-config` overrides them.
    client_hosts: list[str]  # May log in as moeserve.
    bootstrap_file: Path | None = None  # SQL to run in a new database.
    backup_config_file: Path | None = None  # Of pgBackRest.

    @property
    def local_member(self) -> Member:
        return next(member for member in self.members if member.name == self.name)

    @property
    def data_directory(self) -> Path:
        return self.state_directory / "data"

    @property
    def tls_options(self) -> dict[str, str]:
        """The libpq options of connections to any member."""
        if not self.has_postgres_tls:
            return {"sslmode": "disable"}
        return {"sslmode": "verify-full", "sslrootcert": str(self.authority_file)}

    def create_tls_context(self) -> ssl.SSLContext:
        """Returns the context of a client that presents this member's certificate."""
        context = ssl.create_default_context(cafile=self.authority_file)
        context.load_cert_chain(self.certificate_file, self.key_file)
        return context


def load_member_config() -> MemberConfig:
    """Paths in the file are relative to its directory."""
    fields = json.loads(CONFIG_FILE.read_text())
    fields["members"] = [Member(**member) for member in fields["members"]]
    return MemberConfig(**{
        name: CONFIG_FILE.parent / value if name.endswith(("_directory", "_file")) else value
        for name, value in fields.items()})


def load_client_hosts() -> list[str]:
    """Ignores the other fields, which a later release may have installed."""
    return list(json.loads(CONFIG_FILE.read_text())["client_hosts"])


def format_slot_name(member_name: str) -> str:
    """Returns the name that Patroni gives to the member's replication slot."""
    return re.sub("[-.]", "_", member_name.lower())


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
