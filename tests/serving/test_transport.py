"""What nodes put on the wire, and how they treat damaged bytes and peers of an old release."""

import contextlib
import re
import socket
import subprocess

import pytest

from faults.network import TCP_HEADER_BYTES, add_table, run_nft
from harness.background_load import make_verified_load
from harness.client import Client
from harness.deployment import CLIENT_ADDRESS, run_deployment, try_get_json
from harness.expectations import assert_stream_matches
from harness.files import generate_certificate
from harness.load import NO_ADMISSION_LIMITS, SHORT_BODY, kill_processes
from harness.namespaces import PROGRAM, can_create_hosts, enter_private_network
from harness.program import REPOSITORY_ROOT, run_moeserve, wait_until

needs_namespaces = pytest.mark.skipif(not can_create_hosts(), reason="needs root and namespaces")

HOST_ROLES = {"edge": ["ledger", "controller", "gateway"],
              "orchestrator": ["ledger", "orchestrator"],
              "experts": ["ledger", "expert-host"]}
ORCHESTRATOR_PORT = 7100
ORCHESTRATOR_METRICS_PORT = 7101
EXPERT_HOST_PORT = 7200
# Token ids below 128, which a session command encodes as these same bytes.
PROMPT = b"a confidential prompt"
# The first bytes from a node of release 0.4.0.
OLD_HELLO = bytes.fromhex("010001001b0000001c609b88c2877a952010aa579d91313c"
                          "0a108ca14686bb491c436f2d6596648307e0112cccf09dbae60bf9")
ETH_P_ALL = 3
SO_RCVBUFFORCE = 33
DESTINATION_PORT_SLICE = slice(36, 38)  # After the Ethernet and IPv4 headers.


@contextlib.contextmanager
def capture_packets():
    """Yields a list that receives the packets on all links of this thread's network namespace."""
    packets = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        yield packets
        with contextlib.suppress(BlockingIOError):
            while True:
                packets.append(capture.recv(1 << 17, socket.MSG_DONTWAIT))


def capture_request(client):
    with capture_packets() as packets:
        assert client.open_stream({"prompt": list(PROMPT), "max_tokens": 4}).read_to_end().is_done
    return packets


def list_destination_ports(packets):
    return {int.from_bytes(packet[DESTINATION_PORT_SLICE]) for packet in packets}


def start_prometheus(deployment, stack):
    """Follows docs/monitoring.md, and returns a Client of its API."""
    output = deployment.directory / "output"
    config = (REPOSITORY_ROOT / "deploy/prometheus/prometheus.yml").read_text()
    config = config.replace("/etc/moeserve", f"{output}/secrets").replace("15s", "1s")
    (output / "prometheus.yml").write_text(
        config[:config.index("static_configs")].replace("alerts.yml", "")
        + "file_sd_configs: [files: [prometheus-targets.json]]")
    address = f"{CLIENT_ADDRESS}:9090"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    process = stack.enter_context(subprocess.Popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus",
         f"--web.listen-address={address}"], cwd=output))
    stack.callback(process.kill)
    return Client(f"http://{address}", None)


@pytest.fixture(scope="class")
def deployment():
    with run_deployment(HOST_ROLES) as deployment:
        yield deployment


@needs_namespaces
class TestBetweenHosts:
    def test_prompt_is_encrypted(self, deployment):
        packets = capture_request(deployment.create_tenant("encrypted"))

        assert {ORCHESTRATOR_PORT, EXPERT_HOST_PORT} <= list_destination_ports(packets)
        assert not any(PROMPT in packet for packet in packets)

    def test_no_password_is_in_clear_text(self, deployment):
        """Each protocol that has a password opens a connection during the capture."""
        deployment.wait_for_gateway(deployment.hosts["edge"])

        def count_scraped_targets(prometheus):
            targets = try_get_json(prometheus, "/api/v1/targets")
            return targets and sum(target["health"] == "up"
                                   for target in targets["data"]["activeTargets"])

        with capture_packets() as packets, contextlib.ExitStack() as stack:
            prometheus = start_prometheus(deployment, stack)
            client = deployment.create_tenant("passwords")
            host = deployment.hosts["edge"]
            host.run(PROGRAM, "tenant", "list", "--ledger-url-file=/etc/moeserve/ledger-url")
            host.run("patronictl", "-c", "/var/lib/moeserve-ledger/patroni.yml", "reload",
                     "--force", "moeserve")
            wait_until(lambda: count_scraped_targets(prometheus) == 4, "a scrape of each role")

        assert {443, 2378, 2379, 5432, 7101, 9200, 9400, 10000} <= list_destination_ports(packets)
        secrets = [client.api_key, *(path.read_text() for path in (
            deployment.directory / "output/secrets").iterdir() if not path.suffix)]
        for text in ("Authorization: ", *secrets):
            assert not any(text.encode() in packet for packet in packets)

    def test_damaged_byte_is_logged_and_changes_no_token(self, deployment):
        host = deployment.hosts["experts"]
        log_file = host.get_log_file("moeserve-expert-host.service")
        byte = f"@th,{8 * (TCP_HEADER_BYTES + 80)},8"
        # The quota admits one or two packets.
        rule = (f"tcp dport {EXPERT_HOST_PORT} ip length 200-500 {byte} != 0xa5 "
                f"quota until 501 bytes {byte} set 0xa5")

        with make_verified_load(deployment.create_tenant("damaged"),
                                deployment.model_directory) as load:
            add_table("damage", "input", [rule, f"udp dport {EXPERT_HOST_PORT} drop"], host)
            wait_until(lambda: "TLS record checksum mismatch" in log_file.read_text(), "the report")
            run_nft("delete", "table", "ip", "damage", host=host)
            load.wait_for_progress()

    @pytest.mark.parametrize("port_field, fault", [
        ("dport", "drop"), ("sport", "numgen random mod 10 0 @th,800,8 set 0xa5")])
    def test_calls_use_tcp_while_datagrams_fail(self, deployment, port_field, fault):
        host = deployment.hosts["experts" if port_field == "dport" else "orchestrator"]

        def count_calls():
            metrics = deployment.fetch_metrics(deployment.hosts["orchestrator"],
                                               ORCHESTRATOR_METRICS_PORT)
            return {name: float(re.search(rf"^moeserve_expert_client_{name}_total\S* (\S+)$",
                                          metrics, re.MULTILINE)[1])
                    for name in ("datagram_calls", "retries")}

        def wait_for_datagram_calls():
            expected_count = count_calls()["datagram_calls"] + 100
            wait_until(lambda: count_calls()["datagram_calls"] > expected_count, "calls over UDP")

        tenant = deployment.create_tenant(f"udp-{port_field}")
        with make_verified_load(tenant, deployment.model_directory) as load:
            wait_for_datagram_calls()
            retry_count = count_calls()["retries"]
            add_table("fault", "input", [f"udp {port_field} {EXPERT_HOST_PORT} {fault}"], host)
            load.wait_for_progress()
            run_nft("delete", "table", "ip", "fault", host=host)
            wait_for_datagram_calls()

        assert count_calls()["retries"] == retry_count


@needs_namespaces
@pytest.mark.parametrize("requires_tls", [False, True])
def test_prompt_is_encrypted_within_one_machine_only_with_require_tls(
        start_cluster, tmp_path, requires_tls):
    """Also shows that capture_request() finds a prompt that is in clear text."""
    certificate_file, key_file = generate_certificate(tmp_path)
    flags = ["--require-tls", f"--metrics-certificate-file={certificate_file}",
             f"--metrics-key-file={key_file}"]
    with enter_private_network(CLIENT_ADDRESS):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster = start_cluster(orchestrator_flag=flags if requires_tls else [])
        packets = capture_request(cluster.make_client())

    port = int(cluster.get_processes("orchestrator")[0]["address"].split(":")[1])
    assert port in list_destination_ports(packets)
    assert (port in list_destination_ports(packet for packet in packets if PROMPT in packet)) \
        != requires_tls


@pytest.mark.parametrize("flags", [["--metrics-listen=0.0.0.0:0"],
                                   ["--metrics-listen=127.0.0.1:0", "--require-tls"]])
def test_metrics_need_a_certificate_outside_loopback(cluster, flags):
    secrets = cluster.data_directory / "secrets"

    result = run_moeserve(
        "expert-host", "--model-dir", cluster.read_description()["model_dir"], "--threads=1",
        "--controllers", cluster.get_processes("controller")[0]["address"],
        "--cluster-secret-file", secrets / "cluster-secret",
        "--metrics-password-file", secrets / "metrics-password", *flags, check=False)

    assert result.returncode != 0 and "needs --metrics-certificate-file" in result.stderr


@needs_namespaces
def test_connection_with_a_damaged_window_scale_is_replaced(start_cluster):
    """The orchestrator then sees windows of at most 512 bytes, for the life of the connection."""
    body = {"prompt": list(range(300, 2300)), "max_tokens": 2, "ignore_eos": True, "seed": 1}
    with enter_private_network(CLIENT_ADDRESS):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster = start_cluster(expert_hosts=1, orchestrator_flag=NO_ADMISSION_LIMITS)
        [host] = cluster.get_processes("expert-host")
        port = host["address"].split(":")[1]
        # In a SYN, this byte precedes the window scale option.
        add_table("damage", "input", [f"tcp sport {port} tcp flags & syn == syn "
                                      f"@th,{8 * (TCP_HEADER_BYTES + 4)},8 set 0xa5"])
        kill_processes([host["pid"]])

        def has_unscaled_connection():
            sockets = subprocess.check_output(
                ["ss", "-Hti", "state", "established", f"dport = :{port}"], text=True)
            # The handshake has fewer bytes, so keepalives have followed it.
            sent = re.search(r"bytes_sent:(\d+)", sockets)
            return sent and int(sent[1]) > 250 and "wscale" not in sockets

        wait_until(has_unscaled_connection, "the damaged connection")
        run_nft("delete", "table", "ip", "damage")
        stream = cluster.make_client().open_stream(body).read_to_end()

    assert_stream_matches(stream, cluster.run_reference([body])[0])
    assert "while a new connection worked" in cluster.read_logs()


def test_node_of_an_old_release_is_refused_and_logged(cluster):
    nodes = cluster.make_admin_client().get_json("/admin/status")["nodes"]
    for role in ("orchestrator", "expert-host"):
        host, port = next(node["address"] for node in nodes if node["role"] == role).split(":")
        with socket.create_connection((host, int(port))) as old_node:
            old_node.sendall(OLD_HELLO)
            assert old_node.recv(2, socket.MSG_WAITALL) == b"\x02\x00"  # The version that it logs.
            expected_line = f"{old_node.getsockname()[1]}: protocol version must be 2; got 1"
            wait_until(lambda: expected_line in cluster.read_logs(), f"the log line of the {role}")

    assert cluster.make_client().open_stream(SHORT_BODY).read_to_end().is_done
