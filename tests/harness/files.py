"""Directories and certificates for servers under test."""

import contextlib
import subprocess
import tempfile
from pathlib import Path


@contextlib.contextmanager
def create_temporary_directory():
    """Unlike pytest's tmp_path, PostgreSQL's user can traverse it when tests run as root."""
    with tempfile.TemporaryDirectory(prefix="moeserve-") as directory:
        Path(directory).chmod(0o755)
        yield Path(directory)


def generate_certificate(directory, host="127.0.0.1", day_count=30):
    """Returns the paths of a self-signed certificate for an IPv4 address or name, and its key."""
    certificate, key = directory / "certificate.pem", directory / "certificate.pem.key"
    name_type = "IP" if host[0].isdigit() else "DNS"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                    "-addext", f"subjectAltName={name_type}:{host}", "-out", certificate,
                    "-keyout", key, "-days", str(day_count)], check=True)
    return certificate, key
