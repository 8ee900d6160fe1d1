"""Runs the output of deploy/generator, with one host for each node, behind Node's interface."""

import contextlib
import os
import signal

import psutil

from faults.ledger_faults import ReplicatedLedger
from faults.nodes import COMPUTE_ROLES
from harness.deployment import CLIENT_ADDRESS, Deployment
from harness.namespaces import MODEL_DIRECTORY, enter_private_network

PORTS = {"controller": 7400, "expert-host": 7200, "orchestrator": 7100, "gateway": 8000,
         "postgres": 5432}
METRICS_PORTS = {"controller": 9400, "expert-host": 9200, "orchestrator": 7101, "gateway": 10000,
                 "postgres": 2378}
PATRONI_UNIT = "moeserve-ledger.service"


def signal_processes(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


class Unit:
    """A running systemd unit. Gateways that share a host and its endpoint have the same name."""

    is_powered = True
    power_off_count = 0

    def __init__(self, host, unit, index=0):
        self.host = host
        self.unit = unit
        self.name = host.name
        self.role = host.name.rpartition("-")[0]
        self.port = PORTS[self.role] + index
        self._metrics_port = METRICS_PORTS[self.role] + index
        self.address = f"{host.address}:{self.port}"
        self.log_path = host.get_log_file(unit)
        self.settings = host.read_unit(unit)
        self.process = host.get_unit_process(unit)
        self._has_other_model = False

    def describe(self):
        """Returns an entry of `processes` in cluster.json."""
        return {"name": self.log_path.stem, "role": self.role, "log_file": self.log_path,
                "command": self.settings["ExecStart"],
                "metrics_url": f"https://{self.host.address}:{self._metrics_port}"}

    def get_state_directory(self):
        return f"/var/lib/{self.settings['StateDirectory']}"

    def start(self, model_directory=None):
        if self._has_other_model:
            self.host.run("umount", MODEL_DIRECTORY)
        if model_directory:
            self.host.run("chmod", "-R", "a+rX", model_directory)
            self.host.run("mount", "--bind", model_directory, MODEL_DIRECTORY)
        self._has_other_model = bool(model_directory)
        self.host.start_unit(self.unit)
        self.process = self.host.get_unit_process(self.unit)

    def has_exited(self):
        return self.process.poll() is not None

    def send_signal(self, signal_number, is_recursive=False):
        if self.process.poll() is None:
            # `process` is nsenter, which stops itself while its child is stopped.
            signal_processes(psutil.Process(self.process.pid).children(is_recursive), signal_number)
            if signal_number != signal.SIGSTOP:
                self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.send_signal(signal.SIGKILL)
        self.process.wait()

    def drain(self):
        return self.host.stop_unit(self.unit)

    def erase_disk(self):
        self.host.run("rm", "-rf", self.get_state_directory())


class LedgerHost:
    """All units of a ledger host. Signals reach PostgreSQL too, which detaches from Patroni."""

    role = "postgres"
    is_powered = True

    def __init__(self, host):
        self.host = host
        self.name = host.name
        self.units = [Unit(host, unit) for unit in host.list_units()]
        self._patroni = next(unit for unit in self.units if unit.unit == PATRONI_UNIT)
        self.address = self._patroni.address
        self.log_path = self._patroni.log_path
        self._state_directories = {unit.get_state_directory() for unit in self.units
                                   if "StateDirectory" in unit.settings}

    @property
    def process(self):
        return self._patroni.process

    def has_exited(self):
        return self._patroni.has_exited()

    def start(self):
        """Starts the units that are not running, as Restart=always and KillMode=mixed do."""
        for unit in self.units:
            if unit.process.poll() is not None:
                if unit is self._patroni:
                    self._kill_detached_processes()
                unit.start()

    def send_signal(self, signal_number):
        # PostgreSQL must not fork while its children are listed.
        for number in (signal.SIGSTOP, signal_number):
            signal_processes(self.host.list_detached_processes(), number)
        for unit in self.units:
            unit.send_signal(signal_number, is_recursive=True)

    def kill(self):
        for unit in self.units:
            unit.kill()
        self._kill_detached_processes()

    def drain(self):
        """Returns Patroni's exit status; etcd ends by raising the signal again."""
        return {unit: unit.drain() for unit in reversed(self.units)}[self._patroni]

    def copy_disk(self):
        self.send_signal(signal.SIGSTOP)
        for directory in self._state_directories:
            self.host.run("cp", "--archive", directory, f"{directory}.copy")
        self.send_signal(signal.SIGCONT)

    def erase_disk(self):
        self.host.run("rm", "-r", *self._state_directories)

    def restore_disk(self):
        """Requires copy_disk(), and then erase_disk()."""
        for directory in self._state_directories:
            self.host.run("mv", f"{directory}.copy", directory)

    def _kill_detached_processes(self):
        while processes := self.host.list_detached_processes():
            signal_processes(processes, signal.SIGKILL)


@contextlib.contextmanager
def run_deployed_nodes(directory, node_counts, compute_flags):
    """Yields the fields of cluster.json, and the nodes. The first gateway host has two gateways."""
    roles_by_name = {f"postgres-{index}": ["ledger"] for index in range(3)}
    for role, count in node_counts.items():
        roles_by_name |= {f"{role}-{index}": [role] for index in range(count)}
    roles_by_name["gateway-0"] *= 2
    flags = "".join(f"flags.{role}.{name} = {value}\n"
                    for role in COMPUTE_ROLES for name, value in compute_flags.items())
    with enter_private_network(CLIENT_ADDRESS):
        deployment = Deployment(directory, flags)
        authorities_file = directory / "authorities.pem"
        os.environ["SSL_CERT_FILE"] = str(authorities_file)
        try:
            deployment.add_hosts(roles_by_name)
            authorities_file.write_text(deployment.certificate_file.read_text()
                                        + deployment.read_secret("metrics-ca.crt"))
            hosts = list(deployment.hosts.values())
            members = list(map(LedgerHost, hosts[:3]))
            units = [Unit(host, unit, index) for host in hosts[3:]
                     for index, unit in enumerate(host.list_units())]
            ReplicatedLedger(members).wait_for_recovery(log := {})
            assert log["is_recovered"], f"the ledger did not start: {log}"
            yield {"gateways": [f"https://{address}"
                                for address in deployment.list_endpoint_addresses()],
                   "gateway_processes": [f"https://{unit.address}" for unit in units
                                         if unit.role == "gateway"],
                   "admin_key": deployment.read_secret("admin-key"),
                   "metrics_password": deployment.read_secret("metrics-password"),
                   "ledger_url": deployment.hosts["gateway-0"].run(
                       "cat", "/etc/moeserve/ledger-url").stdout,
                   "model_dir": deployment.model_directory,
                   "processes": [unit.describe() for unit in sum(
                       (member.units for member in members), units)]}, units + members
        finally:
            for host in deployment.hosts.values():
                host.destroy()
