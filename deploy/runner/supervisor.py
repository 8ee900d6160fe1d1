"""Keeps a command running in the background, like Restart=always with KillMode=mixed.

Each command has one supervisor process, which holds a lock on its pid file.
"""

import contextlib
import ctypes
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

PID_DIRECTORY = Path("/run/moeserve-runner")
RESTART_DELAY_SECONDS = 1
PR_SET_CHILD_SUBREAPER = 36
# What a supervisor sends to its command for each signal that it gets. Both end the restarts.
FORWARDED_SIGNALS = {signal.SIGTERM: signal.SIGTERM, signal.SIGUSR1: signal.SIGKILL}


def is_running(name: str) -> bool:
    with contextlib.suppress(FileNotFoundError), open(PID_DIRECTORY / name) as pid_file:
        try:
            fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def list_running() -> list[str]:
    return [path.name for path in sorted(PID_DIRECTORY.glob("*")) if is_running(path.name)]


def start_supervised(name: str, command: list[str], log_directory: Path) -> None:
    """Does nothing if name is running."""
    if is_running(name):
        return
    PID_DIRECTORY.mkdir(exist_ok=True)
    log_directory.mkdir(parents=True, exist_ok=True)
    with (open(PID_DIRECTORY / name, "w") as pid_file,
          open(log_directory / f"{name}.log", "a") as log):
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        supervisor = subprocess.Popen(
            [sys.executable, "-IS", __file__, *command], stdin=subprocess.DEVNULL, stdout=log,
            stderr=log, pass_fds=[pid_file.fileno()], start_new_session=True, cwd="/")
        pid_file.write(str(supervisor.pid))


def signal_supervisors(names: list[str], signal_number: int) -> None:
    for name in filter(is_running, names):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int((PID_DIRECTORY / name).read_text()), signal_number)


def stop_supervised(names: list[str], timeout_seconds: float) -> None:
    """Sends SIGTERM to the commands unless timeout_seconds is 0, and SIGKILL after that time."""
    deadline = time.monotonic() + timeout_seconds
    if timeout_seconds > 0:
        signal_supervisors(names, signal.SIGTERM)
    while any(map(is_running, names)):
        if time.monotonic() >= deadline:
            signal_supervisors(names, signal.SIGUSR1)
        time.sleep(0.05)


def kill_orphans() -> None:
    """Kills the descendants that this subreaper has inherited, such as PostgreSQL."""
    with contextlib.suppress(ChildProcessError):
        while True:
            for path in Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    if int((path / "stat").read_text().rsplit(")")[-1].split()[1]) == os.getpid():
                        os.kill(int(path.name), signal.SIGKILL)
            os.wait()


def supervise_command(command: list[str]) -> None:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    awaited_signals = {signal.SIGCHLD, *FORWARDED_SIGNALS}
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited_signals)
    is_stopping = False
    while True:
        pid = os.posix_spawnp(command[0], command, os.environ, setsigmask=[])
        exited_pid = status = 0
        while exited_pid != pid:
            exited_pid, status = os.waitpid(-1, os.WNOHANG)
            if not exited_pid and (received := signal.sigwait(awaited_signals)) != signal.SIGCHLD:
                is_stopping = True
                os.kill(pid, FORWARDED_SIGNALS[signal.Signals(received)])
        print(f"supervisor: the command exited with {os.waitstatus_to_exitcode(status)} at "
              f"{time.time():.3f}", flush=True)
        kill_orphans()
        if is_stopping or signal.sigtimedwait(FORWARDED_SIGNALS, RESTART_DELAY_SECONDS):
            return


if __name__ == "__main__":
    supervise_command(sys.argv[1:])
