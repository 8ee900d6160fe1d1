"""Stalls the replication of a ledger, and interrupts the commits that wait for it."""

import contextlib
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psutil

from harness.program import TIMEOUT_SECONDS, wait_until


def add_url_parameter(url: str, parameter: str) -> str:
    return url + ("&" if "?" in url else "?") + parameter


@contextlib.contextmanager
def open_session(url: str) -> Iterator["Session"]:
    primary_url = add_url_parameter(url, "target_session_attrs=read-write")
    with subprocess.Popen(["psql", "-XAtq", "--set=ON_ERROR_STOP=1", primary_url], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        yield Session(process)


class Session:
    """A psql session on the primary."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self._input = process.stdin
        self._output = process.stdout
        self._lock = threading.Lock()

    def run_sql(self, statement: str) -> list[str]:
        """Returns one line for each row."""
        with self._lock:
            print(f"{statement};\n\\echo END", file=self._input, flush=True)
            rows = []
            while (line := self._output.readline()) != "END\n":
                assert line, f"psql exited during {statement}"
                rows.append(line.rstrip("\n"))
            return rows


@contextlib.contextmanager
def stall_replication(session: Session, supervisor_pid: int) -> Iterator[None]:
    """Freezes the WAL receivers of both standbys of `moeserve up`."""
    wait_until(lambda: session.run_sql("SELECT state FROM pg_stat_replication WHERE "
                                       "application_name <> 'pg_basebackup'") == ["streaming"] * 2,
               "two streaming standbys")
    receivers = []
    for process in psutil.Process(supervisor_pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if "walreceiver" in " ".join(process.cmdline()):
                process.suspend()
                receivers.append(process)
    try:
        assert len(receivers) == 2
        yield
    finally:
        for process in receivers:
            process.resume()


@contextlib.contextmanager
def interrupt_replication_waits(session: Session, function: str) -> Iterator[list[str]]:
    """Keeps calling the SQL function on waiting backends, and yields their application names."""
    application_names: list[str] = []
    stop_event = threading.Event()

    def interrupt_waits() -> None:
        while not stop_event.wait(0.01):
            application_names.extend(session.run_sql(
                "SELECT application_name FROM pg_stat_activity "
                f"WHERE CASE WHEN wait_event = 'SyncRep' THEN {function}(pid) END"))

    with ThreadPoolExecutor() as executor:
        future = executor.submit(interrupt_waits)
        try:
            yield application_names
        finally:
            stop_event.set()
            future.result(TIMEOUT_SECONDS)
