"""Runs the command of an installed systemd unit without systemd. Usage: units.py UNIT"""

import os
import shutil
import sys
from pathlib import Path

UNIT_DIRECTORY = Path("/etc/systemd/system")
STATE_ROOT = Path("/var/lib")


def read_unit(unit: str) -> dict[str, str]:
    """Returns the last value of each setting."""
    lines = (UNIT_DIRECTORY / unit).read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line)


def list_units() -> list[str]:
    return read_unit("moeserve.target")["Wants"].split()


def execute_unit(unit: str) -> None:
    """Replaces this process with ExecStart, as User, with Environment, StateDirectory and
    AmbientCapabilities."""
    settings = read_unit(unit)
    user = settings.get("User", "root")
    if "StateDirectory" in settings:
        directory = STATE_ROOT / settings["StateDirectory"]
        directory.mkdir(exist_ok=True)
        directory.chmod(int(settings.get("StateDirectoryMode", "0755"), 8))
        shutil.chown(directory, user, user)
    capabilities = settings.get("AmbientCapabilities", "-all").lower().replace("cap_", "+")
    variables = ["PATH=/usr/sbin:/usr/bin", *settings.get("Environment", "").split()]
    os.chdir("/")
    os.execvpe("setpriv", ["setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups",
                           f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}",
                           *settings["ExecStart"].split()],
               dict(variable.split("=", 1) for variable in variables))


if __name__ == "__main__":
    execute_unit(sys.argv[1])
