"""The /metrics of every role, and the alert rules."""

import os
import re
import signal
import subprocess
import time

import pytest

from harness.client import fetch_metrics
from harness.files import generate_certificate
from harness.load import SHORT_BODY
from harness.program import REPOSITORY_ROOT, TIMEOUT_SECONDS, wait_until

ROLES = ["gateway", "orchestrator", "expert-host", "controller"]
PROMETHEUS_DIRECTORY = REPOSITORY_ROOT / "deploy/prometheus"


def run_promtool(*arguments, stdin=""):
    result = subprocess.run(["promtool", *arguments], input=stdin, capture_output=True, text=True,
                            timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module")
def metrics_by_role(cluster):
    cluster.make_client().complete(SHORT_BODY).parse_json()
    return {role: cluster.fetch_metrics(cluster.get_processes(role)[0]) for role in ROLES}


@pytest.mark.parametrize("role", ROLES)
def test_metrics_follow_prometheus_conventions(metrics_by_role, role):
    assert f"# TYPE moeserve_{role.replace('-', '_')}_" in metrics_by_role[role]
    run_promtool("check", "metrics", stdin=metrics_by_role[role])


@pytest.mark.parametrize("role", ROLES)
def test_metrics_need_the_password(cluster, role):
    with pytest.raises(AssertionError, match="status 401"):
        fetch_metrics(cluster.get_processes(role)[0]["metrics_url"], password="wrong")


@pytest.mark.parametrize("path", ["deploy/prometheus/alerts.yml", "docs/monitoring.md"])
def test_named_metrics_exist(metrics_by_role, path):
    exported = set(re.findall(r"moeserve_\w+", "".join(metrics_by_role.values())))
    named = set(re.findall(r"moeserve_\w+", (REPOSITORY_ROOT / path).read_text()))
    assert named and named - exported == set()


def test_certificate_expiry_follows_a_reload(start_cluster, temporary_directory, monkeypatch):
    certificate, key = generate_certificate(temporary_directory, day_count=3)
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    cluster = start_cluster(
        gateway_flag=[f"--tls-certificate-file={certificate}", f"--tls-key-file={key}"])
    [gateway] = cluster.get_processes("gateway")

    def count_remaining_days():
        [expiry_time] = re.findall(r"(?m)^moeserve_gateway_certificate_expiry_\w+ (.+)",
                                   cluster.fetch_metrics(gateway))
        return round((float(expiry_time) - time.time()) / 86400)

    assert count_remaining_days() == 3
    generate_certificate(temporary_directory, day_count=90)
    os.kill(gateway["pid"], signal.SIGHUP)
    wait_until(lambda: count_remaining_days() == 90, "the new expiry time")


def test_alert_rules_fire_as_expected():
    run_promtool("check", "config", "--syntax-only", PROMETHEUS_DIRECTORY / "prometheus.yml")
    run_promtool("test", "rules", REPOSITORY_ROOT / "tests/alerts_test.yml")
