"""Installs the files that the playbook has copied to a host. Restarts nothing."""

import hashlib
import json
import os
import shutil
import time
from pathlib import Path
from typing import Any

from ansible.module_utils.moeserve_common import CONFIG_DIRECTORY, RolloutError, run_command

MEMBER_CONFIG_FILE = CONFIG_DIRECTORY / "ledger-member.json"
# They would take the ledger's ports.
DEBIAN_UNITS = ["postgresql.service", "postgresql@.service", "etcd.service", "patroni.service"]
APT_LOCK_TIMEOUT_SECONDS = 300
MODEL_CONFIG_NAME = "config.json"


def replace_file(path: Path, text: str) -> None:
    """Replaces path atomically and durably, and keeps its mode and group."""
    new_path = path.with_name(f"{path.name}.new")
    with open(os.open(new_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        if path.exists():
            os.fchown(file.fileno(), -1, path.stat().st_gid)
            shutil.copymode(path, new_path)
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    new_path.replace(path)


def is_in_another_cluster(secret_digest: str) -> bool:
    path = CONFIG_DIRECTORY / "cluster-secret"
    return path.exists() and hashlib.sha256(path.read_bytes()).hexdigest() != secret_digest


def list_unadmitted_clients(addresses: list[str]) -> list[str]:
    if not MEMBER_CONFIG_FILE.exists():
        return []
    return sorted(set(addresses) - set(json.loads(MEMBER_CONFIG_FILE.read_text())["client_hosts"]))


def admit_clients(addresses: list[str]) -> None:
    """The running member reads this list again. The archive may need a newer program."""
    config = json.loads(MEMBER_CONFIG_FILE.read_text())
    config["client_hosts"] += list_unadmitted_clients(addresses)
    replace_file(MEMBER_CONFIG_FILE, json.dumps(config, indent=2))


def run_apt_get(*arguments: str | Path) -> None:
    """Waits for apt's locks. Its own option for that covers neither the lists nor the downloads."""
    deadline = time.monotonic() + APT_LOCK_TIMEOUT_SECONDS
    while True:
        try:
            run_command("apt-get", *arguments, "--yes", "--no-install-recommends")
            return
        except RolloutError as error:
            if "Could not get lock" not in str(error) or time.monotonic() >= deadline:
                raise
        time.sleep(1)


def install_packages(package_file: Path, other_packages: list[str]) -> None:
    run_apt_get("update")
    run_command("dpkg", "--configure", "--pending", check=False)  # After an interrupted run.
    if other_packages:
        run_command("systemctl", "mask", *DEBIAN_UNITS)
    # First, because apt refuses all else while an interrupted run has left it half-installed.
    run_apt_get("install", "--reinstall", "--allow-downgrades", package_file)
    if other_packages:
        run_apt_get("install", "--no-upgrade", *other_packages)


def needs_model(host: dict[str, Any], plan: dict[str, Any]) -> bool:
    """Ledger members read no model."""
    return (any(unit["role"] != "ledger" for unit in host["units"])
            and not Path(plan["model_directory"], MODEL_CONFIG_NAME).exists())


def install_model(plan: dict[str, Any]) -> None:
    """Stages the files inside the model's directory, which may be a mount point."""
    settings, directory = plan["install"], Path(plan["model_directory"])
    partial_directory = directory / ".partial"
    if "model-preset" in settings:
        shutil.rmtree(partial_directory, ignore_errors=True)
        run_command(plan["program"], "model", "generate", f"--preset={settings['model-preset']}",
                    f"--seed={settings['model-seed']}", f"--model-dir={partial_directory}")
    run_command("chmod", "--recursive", "a+rX", partial_directory)
    config_file = partial_directory / MODEL_CONFIG_NAME
    for path in list(partial_directory.rglob("*")):
        if path.is_file() and path != config_file:
            destination = directory / path.relative_to(partial_directory)
            destination.parent.mkdir(parents=True, exist_ok=True)
            path.replace(destination)
    run_command("sync", "--file-system", directory)
    config_file.replace(directory / MODEL_CONFIG_NAME)  # It marks a complete model.
    shutil.rmtree(partial_directory)


def find_missing_endpoint_files(host: dict[str, Any], plan: dict[str, Any]) -> dict[str, str]:
    """Returns each destination by the name of its copy. A renewed certificate is kept."""
    if not any(unit["role"] == "gateway" for unit in host["units"]):
        return {}
    names = {plan["key_file"]: "endpoint.key", plan["certificate_file"]: "endpoint.crt"}
    return {name: path for path, name in names.items() if path and not Path(path).exists()}


def install_endpoint_file(source: Path, destination: str) -> None:
    run_command("install", "-D", "--mode=640", "--group=moeserve", source, f"{destination}.new")
    run_command("sync", f"{destination}.new")
    Path(f"{destination}.new").rename(destination)
    source.unlink()


def list_missing_sources(host: dict[str, Any], plan: dict[str, Any]) -> list[str]:
    """Returns the files of the inventory's table `install` that the playbook must copy."""
    settings = plan["install"]
    names = []
    for name, path in find_missing_endpoint_files(host, plan).items():
        key = "key-source" if name == "endpoint.key" else "certificate-source"
        if key not in settings:
            raise RolloutError(f"{path} does not exist; put it there, or set install.{key}")
        names.append(name)
    if needs_model(host, plan) and "model-preset" not in settings:
        if "model-source" not in settings:
            raise RolloutError(f"{plan['model_directory']} has no model; put it there, or set "
                               "install.model-preset or install.model-source")
        names.append("model")
    return names
