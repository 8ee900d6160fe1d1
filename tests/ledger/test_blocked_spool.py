"""Shows the known issue of a spool whose file system blocks."""

import contextlib
import subprocess

import pytest

from harness.cluster import Cluster
from harness.known_issues import check_known_issue, mark_known_issue
from harness.load import LONG_BODY, NO_ADMISSION_LIMITS, freeze_processes


@pytest.fixture
def spool_mount(temporary_directory):
    """A file system of its own, where `up` puts the spools."""
    image_file = temporary_directory / "spool.img"
    mount_point = temporary_directory / "data" / "spool"
    mount_point.mkdir(parents=True)
    for command in (["mkfs.ext4", "-q", image_file, "64M"],
                    ["mount", "-o", "loop", image_file, mount_point]):
        if subprocess.run(command).returncode != 0:
            pytest.skip("a file system that can be frozen needs root and a loop device")
    yield mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.fixture
def cluster(temporary_directory, spool_mount):
    cluster = Cluster(temporary_directory, orchestrator_flag=NO_ADMISSION_LIMITS).start()
    yield cluster
    cluster.stop()


@mark_known_issue("the event loop writes the spool, so that a record survives the process at once")
def test_stream_continues_while_the_spool_is_frozen(cluster, spool_mount):
    with contextlib.ExitStack() as freeze:
        with freeze_processes(cluster.get_pids("expert-host")):
            stream = cluster.make_client().open_stream(LONG_BODY)
            subprocess.run(["fsfreeze", "--freeze", spool_mount], check=True)
            freeze.callback(subprocess.run, ["fsfreeze", "--unfreeze", spool_mount], check=True)
        stream.connection.sock.settimeout(5)
        with contextlib.suppress(TimeoutError):
            stream.read_tokens(LONG_BODY["max_tokens"])

    with check_known_issue():
        assert len(stream.positions) == LONG_BODY["max_tokens"]
