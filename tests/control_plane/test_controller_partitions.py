"""A controller that reaches PostgreSQL, but not all nodes."""

import contextlib
import subprocess
import threading
import time

import psutil
import pytest

from harness.background_load import make_verified_load
from harness.load import kill_processes, wait_for_health
from harness.program import wait_until
from harness.proxy import TcpProxy

ROLES = ("expert-host", "orchestrator", "gateway")


class ProxiedCluster:
    """Restarts the nodes of a cluster, with a proxy from each role to each controller."""

    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.controllers = cluster.get_processes("controller")
        self._stack = stack
        self._proxies = {(role, controller["address"]): self._start_proxy(controller)
                         for role in ROLES for controller in self.controllers}
        self.nodes = [node for role in ROLES for node in cluster.get_processes(role)]
        for node in self.nodes:
            node["command"][node["command"].index("--controllers") + 1] = ",".join(
                f"127.0.0.1:{proxy.server_address[1]}"
                for (role, _), proxy in self._proxies.items() if role == node["role"])
        self.restart(self.nodes)

    def _start_proxy(self, controller):
        proxy = self._stack.enter_context(TcpProxy(int(controller["address"].rpartition(":")[2])))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self._stack.callback(proxy.shutdown)
        self._stack.callback(proxy.is_forwarding.set)
        return proxy

    def restart(self, processes):
        pids = [process["pid"] for process in processes]
        kill_processes(pids)
        wait_until(lambda: not any(map(psutil.pid_exists, pids)), "the processes to exit")
        for process in processes:
            with open(self.cluster.directory / f"{process['role']}.log", "a") as log:
                child = subprocess.Popen(process["command"], stdout=log, stderr=log)
            threading.Thread(target=child.wait, daemon=True).start()
            self._stack.callback(child.kill)
            process["pid"] = child.pid

    @contextlib.contextmanager
    def partition(self, controller, roles):
        events = [self._proxies[role, controller["address"]].is_forwarding for role in roles]
        for event in events:
            event.clear()
        yield
        for event in events:
            event.set()

    def is_leader(self, controller):
        with contextlib.suppress(OSError):
            return "\nmoeserve_controller_is_leader 1" in self.cluster.fetch_metrics(controller)

    def wait_for_nodes(self, predicate):
        """Returns the status of a leader whose states of all nodes, by role, satisfy predicate."""
        def check_status():
            response = self.cluster.make_admin_client().request("GET", "/admin/status")
            status = response.status == 200 and response.parse_json()
            return (status and status["controller"]["is_leader"]
                    and len(status["nodes"]) == len(self.nodes)
                    and all(map(predicate, status["nodes"])) and status)
        wait_for_health(self.cluster.make_client())
        return wait_until(check_status, "the expected node states", timeout=60)


@pytest.fixture
def start_proxied_cluster(start_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda **options: ProxiedCluster(start_cluster(no_restart=True, **options), stack)


def is_connected(node):
    return node["state"] == "active" and node["uptime_seconds"] > 0


def run_verified_streams(cluster):
    return make_verified_load(cluster.make_client(), cluster.read_description()["model_dir"])


@pytest.mark.parametrize("roles", [ROLES, ("expert-host",)], ids=["all", "expert-hosts"])
def test_leader_resigns_for_a_standby_that_reaches_more_nodes(start_proxied_cluster, roles):
    proxied = start_proxied_cluster(controllers=2)
    address = proxied.wait_for_nodes(is_connected)["controller"]["address"]
    standby, leader = sorted(proxied.controllers, key=lambda item: item["address"] == address)

    with proxied.partition(leader, roles):
        with run_verified_streams(proxied.cluster):
            wait_until(lambda: proxied.is_leader(standby) and not proxied.is_leader(leader),
                       "the standby to lead", timeout=60)

        proxied.restart(proxied.nodes)
        proxied.wait_for_nodes(is_connected)
        with run_verified_streams(proxied.cluster) as load:
            load.wait_for_progress()


def test_controller_that_restarts_in_a_partition_continues_the_table(start_proxied_cluster):
    proxied = start_proxied_cluster(controllers=1)
    [controller] = proxied.controllers
    proxied.wait_for_nodes(is_connected)

    with run_verified_streams(proxied.cluster) as load:
        load.wait_for_progress()
        with proxied.partition(controller, ["expert-host"]):
            with proxied.partition(controller, ["orchestrator", "gateway"]):
                proxied.restart([controller])
                wait_until(lambda: proxied.is_leader(controller), "the controller to lead")
                # The partition must outlast the 2 s of an ordinary takeover.
                time.sleep(3)

            proxied.wait_for_nodes(lambda node: is_connected(node) or (
                node["role"] == "expert-host" and node["state"] == "unreachable"))
            load.wait_for_progress()
