"""`moeserve status`: its output, and gateways that serve TLS."""

import json
import os
import re
import signal
import subprocess

import pytest

from harness.files import generate_certificate
from harness.load import SHORT_BODY, kill_processes
from harness.program import BINARY, TIMEOUT_SECONDS, run_moeserve, wait_until

# Not a loopback address, so that the client checks the certificate.
ADDRESS = "192.0.2.1"
# Runs in a network namespace of its own. The server answers with a page that is not JSON.
NAMESPACE_SCRIPT = f"""
ip link set lo up && ip address add {ADDRESS}/32 dev lo
openssl s_server -quiet -www -accept {ADDRESS}:443 -cert certificate.pem -key certificate.pem.key &
until ss --listening --tcp --numeric | grep -q :443; do sleep 0.1; done
"$0" status --url https://{ADDRESS} --admin-key-file admin-key
kill $!
"""


def test_status_command_prints_table_and_json(cluster, client, temporary_directory):
    client.complete(SHORT_BODY).parse_json()
    description = cluster.read_description()
    key_file = temporary_directory / "admin-key"
    key_file.write_text(description["admin_key"] + "\r\n")

    table = run_moeserve("status", "--cluster", cluster.description_file).stdout
    status = json.loads(run_moeserve("status", "--url", description["gateways"][1],
                                     "--admin-key-file", key_file, "--json").stdout)

    assert status["model"] == description["model"]
    assert len(status["nodes"]) == 5
    assert "ledger" not in table.lower()  # It is not replicated.
    release = run_moeserve("--version").stdout.split()[1]
    assert status["controller"]["address"] in [node["address"] for node in status["controllers"]]
    for node in status["nodes"] + status["controllers"]:
        assert re.search(rf"^{node['role']} +{node['address']} .* active +{release}", table,
                         re.MULTILINE)
    key_file.write_text("the-key-of-another-cluster")
    result = run_moeserve("status", "--url", description["gateways"][0], "--admin-key-file",
                          key_file, check=False)
    assert result.returncode == 1 and "401" in result.stderr


def test_reads_a_local_cluster_that_serves_tls(start_cluster, tmp_path):
    certificate, key = generate_certificate(tmp_path, ADDRESS)
    cluster_file = start_cluster(gateway_flag=[f"--tls-certificate-file={certificate}",
                                               f"--tls-key-file={key}"]).description_file

    assert "moe-tiny" in run_moeserve("status", "--cluster", cluster_file).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a network namespace")
@pytest.mark.parametrize("certified_address, is_trusted, expected_error", [
    (ADDRESS, True, "invalid JSON"),
    (ADDRESS, False, "certificate verify failed"),
    ("192.0.2.2", True, "certificate verify failed"),
])
def test_checks_the_certificate_of_a_remote_gateway(tmp_path, certified_address, is_trusted,
                                                    expected_error):
    generate_certificate(tmp_path, certified_address)
    (tmp_path / "admin-key").write_text(16 * "k")
    environment = os.environ | ({"SSL_CERT_FILE": "certificate.pem"} if is_trusted else {})

    result = subprocess.run(["unshare", "--net", "sh", "-c", NAMESPACE_SCRIPT, BINARY], text=True,
                            cwd=tmp_path, env=environment, capture_output=True,
                            timeout=TIMEOUT_SECONDS)

    assert expected_error in result.stderr


@pytest.mark.parametrize("role", ["orchestrator", "gateway"])
def test_idle_node_leaves_the_table_after_sigterm(start_cluster, role):
    cluster = start_cluster(no_restart=True, gateways=2, orchestrators=2)
    admin = cluster.make_admin_client()
    node_count = len(admin.get_json("/admin/status")["nodes"])

    kill_processes(cluster.get_pids(role)[1:], signal.SIGTERM)

    wait_until(lambda: len(admin.get_json("/admin/status")["nodes"]) == node_count - 1,
               "the node's removal", timeout=30)
