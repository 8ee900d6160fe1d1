"""`moeserve status` against a gateway that serves TLS."""

import os
import subprocess

import pytest

from harness.program import BINARY, TIMEOUT_SECONDS, run_moeserve

# Not a loopback address, so that the client checks the certificate.
ADDRESS = "192.0.2.1"
# Runs in a network namespace of its own. The server answers with a page that is not JSON.
NAMESPACE_SCRIPT = f"""
ip link set lo up && ip address add {ADDRESS}/32 dev lo
openssl s_server -quiet -www -accept {ADDRESS}:443 -cert certificate.pem -key key.pem &
until ss --listening --tcp --numeric | grep -q :443; do sleep 0.1; done
"$0" status --url https://{ADDRESS} --admin-key-file admin-key
kill $!
"""


def generate_certificate(directory, address):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/O=test",
                    "-addext", f"subjectAltName=IP:{address}", "-out", "certificate.pem",
                    "-keyout", "key.pem"], cwd=directory, check=True)


def test_reads_a_local_cluster_that_serves_tls(start_cluster, tmp_path):
    generate_certificate(tmp_path, ADDRESS)
    cluster = start_cluster(gateway_flag=[f"--tls-certificate-file={tmp_path}/certificate.pem",
                                          f"--tls-key-file={tmp_path}/key.pem"])
    cluster_file = cluster.data_directory / "cluster.json"

    assert "moe-tiny" in run_moeserve("status", "--cluster", cluster_file).stdout
    assert "only http URLs" in run_moeserve("bench", "--cluster", cluster_file, check=False).stderr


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
