"""Replaces systemctl on a namespace host, which has no systemd.

Usage: systemctl.py LOG_DIRECTORY HOST_NAME VERB [UNIT...]
"""

import contextlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "deploy/runner"))

import supervisor  # noqa: E402
import units  # noqa: E402


def has_child(pid):
    for path in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{pid}\n" in path.read_text():
                return True
    return False


def main(log_directory, host_name, verb, *unit_names):
    if verb in ("enable", "disable", "mask"):  # These work without systemd.
        os.execv("/usr/bin/systemctl", ["systemctl", verb, *unit_names])
    assert verb in ("daemon-reload", "is-active", "start", "stop", "restart"), verb
    for unit in units.list_units() if unit_names == ("moeserve.target",) else unit_names:
        name = f"{host_name}-{unit}"
        if verb == "is-active":  # A unit that waits for its restart is not.
            sys.exit(0 if supervisor.is_running(name)
                     and has_child((supervisor.PID_DIRECTORY / name).read_text()) else 3)
        if verb in ("stop", "restart") and supervisor.is_running(name):
            with open(Path(log_directory) / "stopped-units.txt", "a") as file:
                print(host_name, unit, file=file)
            supervisor.stop_supervised([name], int(units.read_unit(unit)["TimeoutStopSec"]))
        if verb in ("start", "restart"):
            supervisor.start_supervised(name, [sys.executable, "-IS", units.__file__, unit],
                                        Path(log_directory))


if __name__ == "__main__":
    main(*sys.argv[1:])
