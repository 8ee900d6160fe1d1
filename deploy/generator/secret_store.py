"""Creates secrets on first use, and returns the same values on later runs."""

import os
import secrets
import subprocess
from pathlib import Path

from inventory import Host

MIN_SECRET_LENGTH = 16
# etcd admits any certificate of the ledger's authority, so the other hosts have their own.
LEDGER_AUTHORITY = "etcd"
METRICS_AUTHORITY = "metrics"
AUTHORITY_SUBJECTS = {LEDGER_AUTHORITY: "/O=moeserve", METRICS_AUTHORITY: "/O=moeserve/OU=metrics"}


def write_secret(path: Path, text: str) -> None:
    """A full disk or a power loss leaves either the whole file or none."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    with temporary_path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def read_secret(path: Path) -> str:
    text = path.read_text()
    if len(text.strip()) < MIN_SECRET_LENGTH:
        raise OSError(f"{path} has fewer than {MIN_SECRET_LENGTH} characters; restore it, or "
                      "delete it to generate a new secret")
    return text


class SecretStore:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir(parents=True, exist_ok=True)

    def get_password(self, name: str) -> str:
        path = self.directory / name
        if not path.exists():
            write_secret(path, secrets.token_hex(24))
        return read_secret(path).strip()

    def get_authority_certificate(self, authority: str) -> str:
        """Returns the PEM certificate of LEDGER_AUTHORITY or METRICS_AUTHORITY."""
        return self._get_key_pair(f"{authority}-ca", [
            "-subj", AUTHORITY_SUBJECTS[authority], "-addext", "keyUsage=critical,keyCertSign"])[0]

    def get_host_key_pair(self, host: Host, authority: str) -> tuple[str, str]:
        """Returns the PEM certificate and key for the address of `host`."""
        return self._get_signed_key_pair(f"{authority}-{host.address}", authority, [
            "-subj", f"/O=moeserve/OU={host.address}", "-addext",
            f"subjectAltName=IP:{host.address}"])

    def get_backup_key_pair(self, host: Host) -> tuple[str, str]:
        """pgBackRest 2.45 identifies clients and servers by the common name."""
        return self._get_signed_key_pair(f"backup-{host.address}", LEDGER_AUTHORITY,
                                         ["-subj", f"/O=moeserve/CN={host.address}"])

    def _get_signed_key_pair(self, name: str, authority: str,
                             arguments: list[str]) -> tuple[str, str]:
        self.get_authority_certificate(authority)
        return self._get_key_pair(name, [
            *arguments, "-CA", f"{authority}-ca.crt", "-CAkey", f"{authority}-ca.key", "-addext",
            "basicConstraints=CA:FALSE"])

    def _get_key_pair(self, name: str, arguments: list[str]) -> tuple[str, str]:
        certificate, key = self.directory / f"{name}.crt", self.directory / f"{name}.key"
        if not certificate.exists():
            result = subprocess.run(
                ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                 "-nodes", "-days", "36500", "-keyout", "-", *arguments],
                cwd=self.directory, capture_output=True, text=True)
            if result.returncode != 0:
                raise OSError(f"openssl could not create {certificate}: {result.stderr}")
            # openssl exits with 0 if it cannot write a file.
            certificate_offset = result.stdout.index("-----BEGIN CERTIFICATE-----")
            write_secret(key, result.stdout[:certificate_offset])
            write_secret(certificate, result.stdout[certificate_offset:])
        return read_secret(certificate), read_secret(key)
