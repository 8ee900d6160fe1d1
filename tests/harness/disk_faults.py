"""Faults of the disk of a NamespaceHost that runs a ledger member. Each is a context manager."""

import contextlib
import signal
import subprocess

import psutil

from harness.backups import DATA_DIRECTORY, LEDGER_UNIT

VOLUME = "/var/lib"  # A tmpfs of the host, which holds the data of PostgreSQL and etcd.
SYNC_DELAY_SECONDS = 5


def crash_server(host):
    host.run("sh", "-c", f"kill -QUIT $(head -1 {DATA_DIRECTORY}/postmaster.pid)", check=False)


@contextlib.contextmanager
def fill_disk(host, free_bytes=0):
    """Shrinks the volume, which needs no memory."""
    def read_bytes(field):
        return int(host.run("df", "-B1", f"--output={field}", VOLUME).stdout.split()[-1])

    def resize(size):
        return host.run("mount", "-o", f"remount,size={size}", VOLUME, check=False).returncode == 0

    original_size = read_bytes("size")
    # It fails if the files have grown meanwhile.
    assert any(resize(read_bytes("used") + free_bytes) for _ in range(100))
    try:
        yield
    finally:
        assert resize(original_size)


@contextlib.contextmanager
def delay_syncs(host):
    """Delays each fsync of PostgreSQL, the monitor and the hooks. Needs strace."""
    unit_processes = psutil.Process(host.get_unit_process(LEDGER_UNIT).pid).children(recursive=True)
    pids = [f"--attach={process.pid}"
            for process in host.list_detached_processes() + unit_processes]
    calls = "fsync,fdatasync"
    with subprocess.Popen(["strace", "--follow-forks", "--quiet=all", "--output=/dev/null",
                           f"--trace={calls}", f"--inject={calls}:delay_exit={SYNC_DELAY_SECONDS}s",
                           *pids]) as tracer:
        try:
            yield
            assert tracer.poll() is None, "strace has exited"
        finally:
            tracer.send_signal(signal.SIGINT)


@contextlib.contextmanager
def change_mode(host, path, mode):
    host.run("chmod", mode, path)
    try:
        crash_server(host)
        yield
    finally:
        host.run("chmod", "700", path)


def deny_reads(host):
    return change_mode(host, DATA_DIRECTORY, "0")


def fail_promotions(host):
    """The server restarts and passes its disk probe, but cannot create a timeline's segment."""
    return change_mode(host, f"{DATA_DIRECTORY}/pg_wal", "500")
