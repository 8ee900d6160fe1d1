"""Fixtures shared by the cluster tests. MOESERVE_BINARY selects the program under test."""

import contextlib
import itertools
import re

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.files import create_temporary_directory  # noqa: E402
from harness.ledger import Ledger, get_ledger  # noqa: E402
from harness.ledger_copies import RESTORE_METHODS, restore_dump  # noqa: E402

pytest_plugins = ["harness.file_order"]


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


@pytest.fixture
def dump_file(tmp_path):
    return tmp_path / "ledger's backup.dump"


@pytest.fixture
def create_ledger(cluster, tmp_path):
    """A function that creates an empty database. As in a deployment, no superuser owns it."""
    def create(suffix):
        server = get_ledger(cluster)
        name = f"{tmp_path.name}_{suffix}".lower()
        server.run_sql(f"CREATE ROLE {name} LOGIN PASSWORD 'a#b=c d'; "
                       f"CREATE DATABASE {name} OWNER {name}")
        url = re.sub("//.*@", f"//{name}:a%23b%3Dc%20d@", server.url)
        return Ledger(url.replace("/postgres?", f"/{name}?"), tmp_path / name)
    return create


@pytest.fixture(params=RESTORE_METHODS)
def restore(request, create_ledger):
    """A function that restores a dump by either method, and returns the restored ledger."""
    counter = itertools.count()
    return lambda ledger, dump_file, unverified_keys=None: restore_dump(
        ledger, dump_file, request.param, lambda: create_ledger(f"t{next(counter)}"),
        unverified_keys)
