"""An Ansible module that brings one host to the state of the generator's rollout.json.

The host records what is installed, and the revision with which each unit was started. A run does
only what differs from those records, so it continues an interrupted one.
"""

import fcntl
import json
import os
import subprocess
import tomllib
from pathlib import Path
from typing import Any, Callable

from ansible.module_utils import moeserve_installer as installer
from ansible.module_utils.basic import AnsibleModule
from ansible.module_utils.moeserve_common import (CONFIG_DIRECTORY, RolloutError, fetch_body,
                                                  fetch_json, list_ledger_problems, run_command,
                                                  wait_for_check)

UNIT_DIRECTORY = Path("/etc/systemd/system")
PATRONI_CONFIG_FILE = "/var/lib/moeserve-ledger/patroni.yml"
CONTROLLER_UNIT = "moeserve-controller.service"
LEDGER_UNIT = "moeserve-ledger.service"
# Each unit stops before those that it calls.
STOP_ORDER = ["gateway", "orchestrator", "expert-host", "controller", "backup", "ledger", "etcd"]

Unit = dict[str, str]  # Its name, role, digest and health_url.


def is_active(unit_name: str) -> bool:
    return bool(run_command("systemctl", "is-active", unit_name, check=False).returncode == 0)


def read_stop_timeout_seconds(unit_name: str) -> int:
    text = (UNIT_DIRECTORY / unit_name).read_text()
    return int(text.partition("TimeoutStopSec=")[2].split()[0])


def read_listen_addresses(unit_name: str) -> set[str]:
    """Only the units of nodes have ports that the inventory sets."""
    path = CONFIG_DIRECTORY / Path(unit_name.removeprefix("moeserve-")).with_suffix(".toml")
    flags = tomllib.loads(path.read_text()) if path.exists() else {}
    return {flags[name] for name in ("listen", "metrics-listen", "peer-listen") if name in flags}


def is_healthy(unit: Unit) -> bool:
    try:
        fetch_body(unit["health_url"])
    except RolloutError:
        return False
    return True


def fetch_ledger_status(unit: Unit) -> dict[str, Any]:
    return dict(fetch_json(unit["health_url"].replace("/health", "/status")))


class Host:
    def __init__(self, arguments: dict[str, Any]) -> None:
        self.host = arguments["host"]
        self.plan = arguments["plan"]
        self.units: list[Unit] = self.host["units"]
        self.package_digest = arguments["package_digest"]
        self.install_script = arguments["install_script"]
        self.timeout_seconds = float(arguments["timeout_seconds"])
        self.directory = Path(arguments["state_directory"])
        self.directory.mkdir(mode=0o700, exist_ok=True)
        # The module of an interrupted run may still be running.
        fcntl.flock(os.open(self.directory, os.O_RDONLY), fcntl.LOCK_EX)
        self.state_file = self.directory / "state.json"
        # "unverified" lists the units that have not been healthy since their last restart.
        self.state: dict[str, Any] = {"package": None, "archive": None, "revisions": {},
                                      "unverified": []}
        if self.state_file.exists():
            self.state = json.loads(self.state_file.read_text())

    def update_state(self, **changes: object) -> None:
        self.state |= changes
        installer.replace_file(self.state_file, json.dumps(self.state, indent=2))

    def get_package_revision(self) -> str:
        return " ".join([self.package_digest, *self.host["packages"]])

    def get_revision(self, unit: Unit) -> str:
        return f"{self.package_digest} {unit['digest']}"

    def is_current(self, unit: Unit) -> bool:
        return bool(self.state["revisions"].get(unit["name"]) == self.get_revision(unit))

    def runs_package(self, unit: Unit) -> bool:
        """False also after an installation, until the unit has restarted."""
        return str(self.state["revisions"].get(unit["name"])).startswith(self.package_digest)

    def is_down(self, unit: Unit) -> bool:
        """Another unhealthy unit may only depend on a failed one, so it waits for its batch."""
        return not is_active(unit["name"]) or (
            unit["name"] in self.state["unverified"] and not self.is_current(unit)
            and not is_healthy(unit))

    def is_primary(self, unit: Unit) -> bool:
        return bool(fetch_ledger_status(unit)["primary"] == self.host["name"])

    def list_obsolete_units(self) -> list[str]:
        names = {unit["name"] for unit in self.units}
        return [path.name for prefix in STOP_ORDER
                for path in sorted(UNIT_DIRECTORY.glob(f"moeserve-{prefix}*.service"))
                if path.name not in names]

    def list_missing_files(self) -> list[str]:
        return (["moeserve.deb"] * (self.state["package"] != self.get_package_revision())
                + ["host.tar"] * (self.state["archive"] != self.host["digest"])
                + list(installer.list_missing_sources(self.host, self.plan)))

    def list_steps(self) -> dict[str, list[str]]:
        """Each step is a group of site.yml."""
        if installer.is_in_another_cluster(self.plan["secret_digest"]):
            if not self.units:
                return {"steps": []}
            if any(is_active(path.name) for path in UNIT_DIRECTORY.glob("moeserve-*.service")):
                raise RolloutError("the host runs with another cluster-secret; output_dir must be "
                                   "the directory with this deployment's secrets/")
        obsolete_units = self.list_obsolete_units()
        steps = ["remove"] * bool(obsolete_units)
        if (UNIT_DIRECTORY / CONTROLLER_UNIT).exists() and is_active(CONTROLLER_UNIT):
            steps.append("stop_controller" if CONTROLLER_UNIT in obsolete_units
                         else "keep_controller")
        if not self.units:
            return {"steps": steps}
        for unit in self.units:
            if self.is_down(unit) or (self.is_current(unit)
                                      and unit["name"] in self.state["unverified"]):
                steps.append("start")
            elif not self.is_current(unit):
                steps.append(f"restart_{unit['role'].replace('-', '_')}")
            if (unit["role"] == "orchestrator" and not self.is_down(unit)
                    and not self.runs_package(unit)):
                steps.append("upgrade_orchestrator")
            if unit["role"] == "gateway" and not self.is_down(unit):
                steps.append("keep_gateway")
            elif unit["role"] == "gateway" and unit["name"] not in self.state["unverified"]:
                steps.append("add_gateway")  # No earlier run has left it down.
            if unit["name"] == LEDGER_UNIT and is_healthy(unit) and self.is_primary(unit):
                steps.append("primary")
        missing_files = self.list_missing_files()
        if missing_files:
            will_install = any(step.startswith(("start", "restart")) for step in steps)
            steps += ["install"] + ["install_only"] * (not will_install)
        if installer.list_unadmitted_clients(self.plan["ledger_clients"]):
            steps.append("admit")
        return {"steps": sorted(set(steps)), "missing_files": missing_files}

    def admit_clients(self) -> None:
        installer.admit_clients(self.plan["ledger_clients"])

    def install_files(self) -> None:
        missing_files = self.list_missing_files()
        if {"moeserve.deb", "host.tar"} & set(missing_files):
            # From now on, a crash would restart a unit with the new files.
            self.update_state(revisions={unit["name"]: self.get_revision(unit)
                                         for unit in self.units if self.is_current(unit)})
        if "moeserve.deb" in missing_files:
            self.update_state(package=None)
            installer.install_packages(self.directory / "moeserve.deb", self.host["packages"])
            self.update_state(package=self.get_package_revision())
        if "host.tar" in missing_files:
            self.update_state(archive=None)
            # Obsolete units serve until their replacements run on other hosts.
            run_command("sh", "-c", self.install_script, "sh", self.directory / "host.tar",
                        "--keep-obsolete-units")
            run_command("systemctl", "daemon-reload")
            self.update_state(archive=self.host["digest"])
        if installer.needs_model(self.host, self.plan):
            installer.install_model(self.plan)
        for name, path in installer.find_missing_endpoint_files(self.host, self.plan).items():
            installer.install_endpoint_file(self.directory / name, path)

    def restart_unit(self, unit: Unit) -> None:
        """Stopping a unit drains it."""
        name = unit["name"]
        self.update_state(unverified=sorted({*self.state["unverified"], name}))
        run_command("systemctl", "restart", name,
                    timeout_seconds=read_stop_timeout_seconds(name) + self.timeout_seconds)
        self.update_state(revisions=self.state["revisions"] | {name: self.get_revision(unit)})

    def verify_unit(self, unit: Unit) -> None:
        def check_unit() -> None:
            if not is_active(unit["name"]):
                raise RolloutError("it is not running")
            fetch_body(unit["health_url"])

        try:
            wait_for_check(check_unit, self.timeout_seconds)
        except RolloutError as error:
            raise RolloutError(f"{unit['name']} is {error}; see journalctl --unit {unit['name']}")
        self.update_state(unverified=sorted(set(self.state["unverified"]) - {unit["name"]}))

    def start_units(self) -> None:
        down_units = [unit for unit in self.units if self.is_down(unit)]
        self.install_files()
        for unit in down_units:
            for name in self.list_obsolete_units():
                if read_listen_addresses(name) & read_listen_addresses(unit["name"]):
                    self.remove_units(name.removeprefix("moeserve-"))
            self.restart_unit(unit)
        run_command("systemctl", "start", "moeserve.target")

    def verify_units(self) -> None:
        for unit in self.units:
            if unit["name"] in self.state["unverified"]:
                self.verify_unit(unit)

    def become_standby(self, unit: Unit) -> None:
        """Returns once the other two members can commit without this one."""
        def check_ledger() -> None:
            if problems := list_ledger_problems(fetch_ledger_status(unit)):
                raise RolloutError("; ".join(problems))
            if self.is_primary(unit):
                result = run_command("patronictl", "-c", PATRONI_CONFIG_FILE, "switchover",
                                     "--force", f"--leader={self.host['name']}", check=False)
                raise RolloutError(f"this host is the ledger's primary: {result.stdout[-500:]}")
        wait_for_check(check_ledger, self.timeout_seconds)

    def restart_units(self, role: str) -> None:
        self.install_files()
        for unit in self.units:
            if unit["role"] == role and not self.is_current(unit):
                if role == "ledger":
                    self.become_standby(unit)
                self.restart_unit(unit)
                self.verify_unit(unit)

    def remove_units(self, role: str) -> None:
        """Removes the obsolete units of role, or all of them if it is empty. Keeps their data."""
        names = [name for name in self.list_obsolete_units() if name.startswith(f"moeserve-{role}")]
        if not names:
            return
        if not self.units and names == self.list_obsolete_units():
            run_command("systemctl", "disable", "moeserve.target")
        if self.state["archive"] != self.host["digest"]:  # The installed one has these units.
            self.update_state(archive=None)
        for name in names:
            run_command("systemctl", "stop", name)
            (UNIT_DIRECTORY / name).unlink()
        run_command("systemctl", "daemon-reload")


def main() -> None:
    module = AnsibleModule(argument_spec={"action": {"required": True}, "role": {"default": ""},
                                          "arguments": {"required": True, "type": "dict"}})
    os.umask(0o022)  # The user moeserve must be able to enter new directories.
    action, role = module.params["action"], module.params["role"]
    try:
        host = Host(module.params["arguments"])
        actions: dict[str, Callable[[], dict[str, list[str]] | None]] = {
            "inspect": host.list_steps, "install": host.install_files, "start": host.start_units,
            "verify": host.verify_units, "restart": lambda: host.restart_units(role),
            "remove": lambda: host.remove_units(role), "admit": host.admit_clients}
        result = actions[action]()
    except (RolloutError, OSError, subprocess.TimeoutExpired) as error:
        module.fail_json(msg=str(error))
    module.exit_json(changed=action not in ("inspect", "verify"), **(result or {}))


if __name__ == "__main__":
    main()
