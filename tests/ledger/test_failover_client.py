"""Requests wait while the ledger has no primary, and gateways follow a promotion."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.ledger import Ledger, get_ledger
from harness.ledger_proxy import restart_gateway
from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes, wait_for_status
from harness.program import wait_until

POSTGRES_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
SERVER_USER = "postgres" if os.geteuid() == 0 else None


def run_postgres_program(name, *arguments):
    subprocess.run([POSTGRES_DIRECTORY / name, *arguments], user=SERVER_USER, cwd="/", check=True,
                   stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def run_standby(primary):
    """Yields the port of a synchronous standby, and a function that promotes it."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory() as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        data_flag = f"--pgdata={directory}/data"
        run_postgres_program("pg_basebackup", data_flag, "-R", "--checkpoint=fast", "--no-sync",
                             f"--dbname={primary.url}")
        run_postgres_program(
            "pg_ctl", "start", data_flag, f"--log={directory}/log", "-o",
            f"-p {port} -h 127.0.0.1 -k '' -F -c max_connections=800 -c cluster_name=standby")
        try:
            primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = standby")
            primary.run_sql("SELECT pg_reload_conf()")
            wait_until(lambda: primary.run_sql("SELECT sync_state FROM pg_stat_replication")
                       == ["sync"], "synchronous replication")
            yield port, lambda: run_postgres_program("pg_ctl", "promote", data_flag)
        finally:
            run_postgres_program("pg_ctl", "stop", data_flag, "--mode=immediate")


@contextlib.contextmanager
def add_standby(cluster):
    """Yields a client of a gateway that knows both hosts, the standby, and its promotion."""
    primary = get_ledger(cluster)
    address = urllib.parse.urlsplit(primary.url).netloc.rpartition("@")[2]
    gateway = cluster.get_processes("gateway")[0]
    with run_standby(primary) as (port, promote):
        standby = Ledger(primary.url.replace(address, f"127.0.0.1:{port}"),
                         cluster.directory / "standby-url")
        both = Ledger(primary.url.replace(address, f"{address},127.0.0.1:{port}"),
                      cluster.directory / "both-url")
        gateway["command"][gateway["command"].index("--ledger-url-file") + 1] = both.url_file
        with restart_gateway(cluster, gateway, cluster.read_description()["gateways"][0]) as client:
            yield client, standby, promote


# A detached primary still accepts connections and writes, but confirms none.
@pytest.mark.parametrize("fault", ["killed", "frozen", "detached"])
def test_no_request_is_refused_during_a_failover(start_cluster, fault):
    cluster = start_cluster(no_restart=True)
    primary = get_ledger(cluster)
    with add_standby(cluster) as (client, standby, promote), contextlib.ExitStack() as stack:
        assert client.complete(SHORT_BODY).status == 200
        executor = stack.enter_context(ThreadPoolExecutor(20))

        if fault == "killed":
            kill_processes(cluster.get_pids("postgres"))
        elif fault == "frozen":
            stack.enter_context(cluster.freeze_postgres())
        else:
            primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = absent")
            primary.run_sql("SELECT pg_reload_conf()")
        responses = []
        for index in range(20):
            responses.append(executor.submit(client.complete, SHORT_BODY))
            time.sleep(0.1)
            if index == 10:
                promote()

        assert [response.result().status for response in responses] == [200] * 20
        wait_until(lambda: standby.count_requests() == 21, "one bill for each request")


def test_keyed_requests_generate_and_wait_during_a_failover_longer_than_the_timeout(start_cluster):
    timeout_seconds = 10  # The promotion must end within twice that, also on a busy machine.
    cluster = start_cluster(no_restart=True, orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag=f"--ledger-timeout={timeout_seconds}")
    [orchestrator] = cluster.get_processes("orchestrator")

    def count_generated_tokens():
        return float(re.search(r"\nmoeserve_orchestrator_generated_tokens_total (.+)",
                               cluster.fetch_metrics(orchestrator))[1])

    with add_standby(cluster) as (client, standby, promote), ThreadPoolExecutor(10) as executor:
        def send_request(index):
            body = SHORT_BODY | {"max_tokens": 30, "ignore_eos": True, "seed": 1}
            return client.open_stream(body, {"Idempotency-Key": f"key-{index}"}).read_to_end()

        first = send_request(0)
        kill_processes(cluster.get_pids("postgres"))
        promotion_time = time.monotonic() + timeout_seconds + 1.5
        wait_until(lambda: client.request("GET", "/health").status == 503, "a late renewal")
        futures = [executor.submit(send_request, index) for index in range(10)]

        wait_until(lambda: count_generated_tokens() == 11 * 30, "the tokens of all requests")
        time.sleep(max(0, promotion_time - time.monotonic()))
        promote()

        streams = [future.result() for future in futures]
        assert [stream.token_ids for stream in streams] == [first.token_ids] * 10
        assert streams[0].request_id == first.request_id
        wait_until(lambda: standby.count_requests() == 10, "one bill for each key")


def test_request_is_refused_if_the_standby_is_not_promoted(start_cluster):
    cluster = start_cluster(no_restart=True, gateway_flag="--ledger-timeout=2")
    with add_standby(cluster) as (client, _, _):
        kill_processes(cluster.get_pids("postgres"))
        start_time = time.monotonic()

        # A backend can outlive the postmaster briefly, and commit a request.
        response = wait_for_status(client, SHORT_BODY, 503)

        assert response.parse_json(503)["error"]["code"] == "ledger_unavailable"
        assert time.monotonic() - start_time < 2 * 2 + 5  # With a margin for a busy machine.
