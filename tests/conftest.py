"""Fixtures shared by the cluster tests. MOESERVE_BINARY selects the program under test."""

import contextlib

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.files import create_temporary_directory  # noqa: E402


@contextlib.contextmanager
def run_cluster(**options):
    with create_temporary_directory() as directory:
        cluster = Cluster(directory, **options)
        try:
            yield cluster.start()
        finally:
            print(cluster.read_logs()[-20000:])  # pytest shows it if the test failed.
            cluster.stop()


@pytest.fixture
def temporary_directory():
    with create_temporary_directory() as directory:
        yield directory


@pytest.fixture
def start_cluster():
    """A function that starts a private Cluster, for tests that need flags or inject faults."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(**options))


@pytest.fixture(scope="module")
def cluster():
    """A Cluster with two gateways, shared by one test file. Inject no faults into it."""
    with run_cluster(gateways=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.make_client()
