"""Applies a schedule of faults to the nodes, and logs what happened and when."""

import concurrent.futures
import contextlib
import http.client
import os
import random
import shutil
import signal
import socket
import sys
import threading
import time

from faults import ledger_faults, network
from faults.connection import BlockingClient
from faults.schedule import (ISOLATED_EXIT_SECONDS, ISOLATION_SECONDS, KINDS_BY_ROLE, NETWORK_KINDS,
                             PEER_ROLES, is_total)
from harness.program import BINARY, run_moeserve, wait_until

MODEL_KINDS = ("other_model", "corrupt_weights", "truncated_weights")
# These faults last until a log reports them with this text.
REPORT_TEXTS = {"other_model": "different model", "corrupt_weights": "is corrupt",
                "truncated_weights": "is truncated", "damage_frames": "checksum mismatch"}
REPORT_TIMEOUT_SECONDS = 60
MIN_RECOVERY_SECONDS = 1  # Between faults of a role that is behind its schedule.
DAMAGED_BYTE_COUNT = 400
DAMAGED_PACKET_PERCENT = 5
# A slow node stops for less than the 0.2 s after which a gateway suspects it.
SLOW_STOP_SECONDS = 0.06
SLOW_RUN_SECONDS = 0.002


def create_faulty_models(preset, model_directory, output_directory):
    """Writes one model directory for each of MODEL_KINDS."""
    run_moeserve("model", "generate", "--preset", preset, "--seed", 2, "--model-dir",
                 output_directory / "other_model")
    for kind in ("corrupt_weights", "truncated_weights"):
        shutil.copytree(model_directory, output_directory / kind)
    size = (model_directory / "experts.safetensors").stat().st_size
    os.truncate(output_directory / "truncated_weights/experts.safetensors", size // 2)
    path = output_directory / "corrupt_weights/experts.safetensors"
    content = bytearray(path.read_bytes())
    for offset in random.Random(0).sample(range(size // 10, size), DAMAGED_BYTE_COUNT):
        content[offset] ^= 0x40
    path.write_bytes(content)


def wait_until_listening(node):
    def try_connect():
        if node.role == "postgres" and node.process.poll() is not None:
            node.start()  # It refuses to start until its killed children are gone.
        with socket.socket() as connection:
            return (connection.connect_ex((node.address.partition(":")[0], node.port)) == 0
                    or (node.role != "postgres" and (node.has_exited() or not node.is_powered)))
    wait_until(try_connect, f"{node.name} to listen")


def wait_for_report(text, log_sizes):
    """Returns whether a log gets the text beyond its earlier size, within the timeout."""
    deadline = time.time() + REPORT_TIMEOUT_SECONDS
    while time.time() < deadline:
        for path, size in log_sizes.items():
            with open(path, "rb") as log_file:
                log_file.seek(size)
                if text.encode() in log_file.read():
                    return True
        time.sleep(0.1)
    return False


class Injector:
    def __init__(self, cluster, nodes, faulty_model_directory):
        self._cluster = cluster
        self._nodes = nodes
        self._faulty_model_directory = faulty_model_directory
        self._ledger = ledger_faults.ReplicatedLedger(
            [node for node in nodes if node.role == "postgres" and node.host])
        # A drain or restart may outlast the schedule's estimate.
        self._role_locks = {role: threading.Lock() for role in KINDS_BY_ROLE}

    def run_schedule(self, schedule):
        """Returns the fault log. An exit that no fault caused is logged with the kind `crash`."""
        start_time = time.time()
        with concurrent.futures.ThreadPoolExecutor(len(schedule) + 1) as threads:
            futures = []
            for fault in schedule:
                time.sleep(max(0, start_time + fault["offset"] - time.time()))
                if not self._ledger.is_recovered or any(
                        future.done() and future.exception() for future in futures):
                    break
                futures.append(threads.submit(self._run_fault, fault))
            logs = [log for future in futures for log in future.result()]
        return logs + self._restart_crashed_nodes(self._nodes)

    def _get_nodes(self, role):
        return [node for node in self._nodes if role in (node.role, "all")]

    def _restart_crashed_nodes(self, nodes):
        logs = []
        for node in nodes:
            if node not in self._ledger.members and node.has_exited():
                logs.append({"kind": "crash", "role": node.role, "nodes": [node.name],
                             "exit_status": node.process.returncode, "start_time": time.time(),
                             "end_time": time.time()})
                node.start()
        return logs

    def _run_fault(self, fault):
        generator = random.Random(fault["seed"])
        nodes = self._get_nodes(fault["role"])
        with contextlib.ExitStack() as locks, contextlib.ExitStack() as isolation:
            for role, lock in self._role_locks.items():
                if is_total(fault["kind"]) or role == fault["role"]:
                    locks.enter_context(lock)
            if not self._ledger.is_recovered:  # No promise covers a further fault.
                return []
            earlier_logs = self._restart_crashed_nodes(nodes)
            nodes = [node for node in nodes if node.is_powered]
            if "upgraded_node" in fault:
                nodes = [node for node in nodes if node.name == fault["upgraded_node"]]
                nodes[0].command = [str(BINARY), *nodes[0].command[1:]]
            elif not is_total(fault["kind"]):
                nodes = [self._select_node(nodes, generator)]
            if fault["kind"] == "empty_disk":  # The gateways of a host share their spool.
                nodes = [node for node in self._nodes if node.name == nodes[0].name]
            if fault["kind"] in ISOLATED_EXIT_SECONDS:
                earlier_logs.append(isolation.enter_context(self._isolate_gateways(nodes)))
                fault = fault | {"kind": fault["kind"].removesuffix("_without_ledger")}
            log = fault | {"nodes": [node.name for node in nodes], "address": nodes[0].address,
                           "start_time": time.time()}
            print(f"{time.strftime('%T')} {fault['kind']} {' '.join(log['nodes'])} for "
                  f"{fault['duration']:.1f} s", file=sys.stderr)
            log_sizes = {node.log_path: os.path.getsize(node.log_path) for node in self._nodes}
            with self._apply_fault(nodes, generator, log):
                isolation.close()
                time.sleep(fault["duration"])
                if fault["kind"] in REPORT_TEXTS:
                    log["is_reported"] = wait_for_report(REPORT_TEXTS[fault["kind"]], log_sizes)
            if set(nodes) & set(self._ledger.members):
                self._ledger.wait_for_recovery(log)
            log["end_time"] = time.time()
            time.sleep(MIN_RECOVERY_SECONDS)
        return [*earlier_logs, log]

    def _select_node(self, nodes, generator):
        if nodes == self._ledger.members:
            return self._ledger.select_member(generator)
        return self._find_leader() if nodes[0].role == "controller" else generator.choice(nodes)

    def _find_leader(self):
        controllers = self._get_nodes("controller")
        for url in self._cluster["gateways"]:
            with contextlib.suppress(OSError, AssertionError, http.client.HTTPException):
                client = BlockingClient(url, self._cluster["admin_key"], timeout=0.5)
                address = client.get_json("/admin/status")["controller"]["address"]
                return next(node for node in controllers if node.address == address)
        return controllers[0]

    def _apply_fault(self, nodes, generator, log):
        """Returns a context manager within which the fault is active."""
        kind, node = log["kind"], nodes[0]
        peers = [peer for peer in self._nodes if peer is not node]
        if kind in NETWORK_KINDS:
            peers += [None] * (node.role == "gateway")
        elif kind == "cut_link":
            log["peer_role"] = generator.choice(PEER_ROLES[node.role])
            peers = [peer for peer in peers if peer.role == log["peer_role"]]
        elif kind == "damage_frames":
            peers = [peer for peer in peers if peer.role != "postgres"]
        elif kind == "freeze":
            return self._freeze_node(node)
        elif kind == "slow":
            return self._slow_node(node)
        elif node in self._ledger.members and kind in ledger_faults.FAULTS:
            return ledger_faults.FAULTS[kind](self._ledger, node, generator, log)
        else:
            return self._stop_nodes(nodes, log)
        links = [(node, peer) for peer in peers if kind != "drop_inbound"]
        links += [(peer, node) for peer in peers if kind != "drop_outbound"]
        if kind == "damage_frames":
            log["payload_offset"] = generator.randrange(generator.choice([24, 60, 100]))
            return network.damage_packets(links, log["payload_offset"], DAMAGED_PACKET_PERCENT, log)
        return network.drop_packets(links, log)

    @contextlib.contextmanager
    def _isolate_gateways(self, nodes):
        """Yields the log of a fault that cuts the gateways' links to the ledger and their peers."""
        gateways = [node for node in nodes if node.role == "gateway"]
        log = {"role": "gateway", "kind": "cut_link", "peer_role": "postgres",
               "nodes": [node.name for node in gateways], "start_time": time.time()}
        with network.drop_packets([(node, peer) for node in gateways for peer in self._nodes
                                   if peer is not node and peer.role in ("gateway", "postgres")],
                                  log):
            time.sleep(ISOLATION_SECONDS)
            yield log
        log["end_time"] = time.time()

    @contextlib.contextmanager
    def _freeze_node(self, node):
        node.send_signal(signal.SIGSTOP)
        yield
        node.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _slow_node(self, node):
        end_event = threading.Event()

        def freeze_repeatedly():
            while not end_event.wait(SLOW_RUN_SECONDS):
                with self._freeze_node(node):
                    time.sleep(SLOW_STOP_SECONDS)

        thread = threading.Thread(target=freeze_repeatedly, daemon=True)
        thread.start()
        yield
        end_event.set()
        thread.join()

    @contextlib.contextmanager
    def _stop_nodes(self, nodes, log):
        if log["kind"] == "drain":
            log["exit_status"] = nodes[0].drain()
        processes = [node.process for node in nodes]  # The autoscaler may start new ones.
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node, process in zip(nodes, processes):
            process.wait()
            if log["kind"] in MODEL_KINDS:
                node.start(self._faulty_model_directory / log["kind"])
            elif log["kind"] == "empty_disk":
                node.erase_disk()
        log["exit_time"] = time.time()
        yield
        for node in nodes:
            node.kill()
            node.start()
        for node in nodes:
            if node not in self._ledger.members:
                wait_until_listening(node)
