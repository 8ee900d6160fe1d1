"""Installs a bundle on this host, and starts and stops its units."""

import fnmatch
import os
import shutil
import subprocess
import sys
from pathlib import Path

from runner import sampler, units
from runner.bundle import (CONFIG_DIRECTORY, DEPLOY_DIRECTORY, INSTALL_DIRECTORY, MODEL_DIRECTORY,
                           PROGRAM, Bundle, RunnerError)
from runner.supervisor import list_running, start_supervised, stop_supervised

LOG_DIRECTORY = INSTALL_DIRECTORY / "logs"
NODE_PATTERNS = ["controller", "expert-host", "orchestrator", "gateway-*"]
# Unlike `dpkg --install`, this starts no service and replaces no file.
EXTRACT_SCRIPT = ('dpkg-deb --fsys-tarfile "$0" | '
                  "tar --extract --directory=/ --keep-directory-symlink --skip-old-files")


def get_short_name(unit: str) -> str:
    return unit.removeprefix("moeserve-").removesuffix(".service")


def extract_ledger_packages(bundle: Bundle) -> None:
    for package in sorted(bundle.directory.glob("packages/*.deb")):
        marker = INSTALL_DIRECTORY / f"{package.name}.extracted"
        if not marker.exists():
            subprocess.run(["bash", "-o", "pipefail", "-c", EXTRACT_SCRIPT, package], check=True)
            marker.touch()
    subprocess.run(["systemd-sysusers", "--inline", "u postgres -"], check=True)


def install_host(bundle: Bundle, address: str) -> None:
    hosts = bundle.read_hosts()
    if address not in hosts:
        raise RunnerError(f"--host must have an address of the inventory; got {address}")
    os.umask(0o022)
    shutil.rmtree(PROGRAM.parent, ignore_errors=True)
    shutil.copytree(bundle.program.parent, PROGRAM.parent)
    subprocess.run(["chmod", "-R", "a+rX", PROGRAM.parent], check=True)
    if "ledger" in hosts[address]["roles"]:
        extract_ledger_packages(bundle)
    subprocess.run(["sh", DEPLOY_DIRECTORY / "install_host.sh",
                    bundle.deployment / f"hosts/{address}.tar"],
                   check=True, env=os.environ | {"SYSTEMD_LOG_LEVEL": "warning"})
    if "gateway" in hosts[address]["roles"]:
        subprocess.run(["install", "--mode=640", "--group=moeserve", "endpoint.crt", "endpoint.key",
                        CONFIG_DIRECTORY], cwd=bundle.deployment, check=True)


def link_state_directory(unit: str, state_root: Path) -> None:
    name = units.read_unit(unit).get("StateDirectory")
    if name and not (units.STATE_ROOT / name).exists():
        (state_root / name).mkdir(parents=True, exist_ok=True)
        (units.STATE_ROOT / name).unlink(missing_ok=True)  # A link whose target was deleted.
        (units.STATE_ROOT / name).symlink_to(state_root / name)


def start_sampler(host_name: str, output_directory: Path, log_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    start_supervised("sampler", [sys.executable, "-IS", sampler.__file__, host_name,
                                 str(CONFIG_DIRECTORY), str(output_directory)], log_directory)


def start_host(bundle: Bundle, address: str, output_directory: Path, log_directory: Path,
               state_root: Path | None) -> None:
    """Starts the units that are not running, and the sampler."""
    install_host(bundle, address)
    for unit in units.list_units():
        if state_root:
            link_state_directory(unit, state_root)
        if not units.read_unit(unit)["ExecStart"].startswith(f"{PROGRAM} ledger-member"):
            bundle.generate_model(MODEL_DIRECTORY)  # The ledger's units start meanwhile.
        start_supervised(get_short_name(unit), [sys.executable, "-IS", units.__file__, unit],
                         log_directory)
    start_sampler(address, output_directory, log_directory)
    print(f"{address} runs {' '.join(list_running())}")


def stop_units(patterns: list[str], timeout_seconds: float) -> None:
    stop_supervised([name for name in list_running()
                     if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)],
                    timeout_seconds)
