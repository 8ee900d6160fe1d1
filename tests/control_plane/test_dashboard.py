"""The dashboard, in headless Chromium."""

import json
import os
import re
import shutil
import signal

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.deployment import try_get_json
from harness.load import (LONG_BODY, NO_ADMISSION_LIMITS, SHORT_BODY, freeze_processes,
                          kill_processes, wait_for_status)
from harness.program import wait_until

BODY = SHORT_BODY | {"max_tokens": 100}


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for argument in ["--headless=new", "--disable-background-networking",
                     "--disable-dev-shm-usage", "--window-size=1400,1100", "--no-proxy-server",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root without it.
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def sign_in(browser, key):
    browser.find_element(By.ID, "admin-key").send_keys(key + "\n")


def open_dashboard(browser, cluster):
    description = cluster.read_description()
    browser.get(description["gateways"][0] + "/dashboard")
    sign_in(browser, description["admin_key"])
    wait_until(lambda: len(get_texts(browser, "#expert-map td")) == 24 * 64, "the expert map")


def get_texts(browser, selector):
    """Reads all matches at once, because the page replaces its elements every second."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)",
        selector)


def wait_for_text(browser, selector, text):
    wait_until(lambda: any(text in element for element in get_texts(browser, selector)),
               f"{text!r} in {selector}", timeout=60)


def send_until_text(browser, client, selector, text):
    def check_after_request():
        client.complete(SHORT_BODY)
        return any(text in element for element in get_texts(browser, selector))
    wait_until(check_after_request, f"{text!r} in {selector}", timeout=60)


def replace_summary(browser, summary):
    browser.execute_script("""
        const [body, fetchFromGateway] = [arguments[0], fetch];
        window.fetch = async (path, options) =>
            path === "/admin/summary" ? new Response(body) : fetchFromGateway(path, options);
        """, json.dumps(summary))


def get_stream_chart_path(browser):
    """Returns the command of each sample: M starts a line, and L continues it."""
    return re.findall("[ML]", browser.execute_script(
        "return document.querySelector('#stream-chart path').getAttribute('d')"))


def test_key_with_a_curly_quote_keeps_the_sign_in_form(browser, cluster):
    description = cluster.read_description()
    browser.get(description["gateways"][0] + "/dashboard")

    sign_in(browser, f"“{description['admin_key']}”")

    wait_for_text(browser, "#error", "character 1 is “ (U+201C)")
    sign_in(browser, description["admin_key"])
    wait_for_text(browser, "#verdict", "Idle")


def test_shows_nothing_without_the_admin_key(browser, cluster):
    description = cluster.read_description()
    browser.get(description["gateways"][0] + "/dashboard")

    sign_in(browser, description["tenants"][0]["api_key"])

    wait_for_text(browser, "#error", "The admin key is not valid.")
    assert description["model"] not in browser.page_source
    assert browser.find_element(By.ID, "admin-key").is_displayed()


def test_shows_blocks_wake_replicate_and_go_to_zero(browser, start_cluster):
    cluster = start_cluster(expert_host_flag=["--idle-timeout=4"],
                            controller_flag=["--loaded-streams=0", "--spares=under-load"])
    open_dashboard(browser, cluster)
    client = cluster.make_client()
    assert len(get_texts(browser, "[data-state=absent]")) == 24 * 64

    def check_after_request():
        client.complete(BODY).parse_json()
        return ("2" in get_texts(browser, "[data-state=warm]")
                and all(text.endswith("s") for text in get_texts(browser, "#gap-chart b"))
                and all(text.endswith("s") for text in get_texts(browser, "#first-token-chart b")))
    wait_until(check_after_request, "two warm copies and latencies", timeout=60)
    host_addresses = [host["address"] for host in cluster.get_processes("expert-host")]
    assert [any(address in row for address in host_addresses)
            for row in get_texts(browser, "#hot-experts tbody tr")] == 10 * [True]
    cell = browser.find_elements(By.CSS_SELECTOR, "#expert-map td")[64 + 5]
    cell.click()
    wait_for_text(browser, "#expert-details", "Layer 1, expert 5")

    wait_until(lambda: len(get_texts(browser, "[data-state=absent]")) == 24 * 64, "no weights")
    assert browser.get_log("browser") == []


def test_shows_throttled_tenant_failed_node_and_lost_controller(browser, start_cluster):
    cluster = start_cluster(controllers=1, no_restart=True)
    open_dashboard(browser, cluster)

    wait_for_status(cluster.create_tenant("limited", expert_calls_per_second=1), BODY, 429)
    wait_for_text(browser, "#tenants tr:has(.warning)", "limited")

    host = cluster.get_processes("expert-host")[0]
    kill_processes([host["pid"]])
    wait_for_text(browser, "#nodes tr:has(.unreachable)", host["address"])
    state, *load = get_texts(browser, "#nodes tbody tr:first-child td")[3:7]
    assert re.fullmatch(r"lost, last seen \d+ s ago", state) and load == 3 * ["–"]
    wait_for_text(browser, "#banner", "Lost 1 of 5 nodes")

    kill_processes(cluster.get_pids("controller"))
    wait_for_text(browser, "#banner", "Cannot read the status")
    assert get_texts(browser, "main.stale")


def test_shows_machine_name_as_text(browser, start_cluster):
    machine = "<b>rack</b>&amp;"
    open_dashboard(browser, start_cluster(orchestrator_flag=[f"--machine={machine}"]))

    wait_for_text(browser, "#nodes td", machine)


def test_verdict_names_a_frozen_ledger_and_frozen_expert_hosts(browser, start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS)
    client = cluster.make_client()
    open_dashboard(browser, cluster)

    with cluster.freeze_postgres():
        wait_for_text(browser, "#banner.critical", "1 of 1 gateways cannot write to the ledger")
    wait_for_text(browser, "#verdict", "Idle")
    send_until_text(browser, client, "#checks .good:first-child", "100%")
    wait_for_text(browser, "#verdict", "Healthy")
    with freeze_processes(cluster.get_pids("expert-host")):
        wait_for_text(browser, "#banner.critical", "No expert-host is reachable")
        assert get_texts(browser, "#memory-chart b")[0] == "–"
        assert "– copies of the experts" in get_texts(browser, "#summary")[0]


def test_verdict_shows_stalled_streams(browser, start_cluster):
    cluster = start_cluster(expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=2"])
    open_dashboard(browser, cluster)

    stream = cluster.make_client().open_stream(BODY)

    wait_for_text(browser, "#banner.critical", "none receives tokens")
    stream.close()


def test_verdict_shows_late_and_refused_requests(browser, start_cluster):
    cluster = start_cluster(no_restart=True,
                            orchestrator_flag=["--first-token-limit=1000", "--gap-limit=0.02"],
                            expert_host_flag=["--fault-delay-fraction=1", "--fault-delay=0.005"])
    client = cluster.make_client()
    open_dashboard(browser, cluster)

    send_until_text(browser, client, "#banner.critical", "accepted requests exceed a gap limit")
    wait_for_text(browser, "#checks .critical", "mean limit 20 ms")
    kill_processes(cluster.get_pids("orchestrator"))
    send_until_text(browser, client, "#banner.critical", "requests/s get 503")


def test_lists_the_flooding_tenant_first_with_its_quota(browser, start_cluster):
    cluster = start_cluster()
    earlier = cluster.create_tenant("earlier", max_streams=0)
    flooding = cluster.create_tenant("flooding", max_streams=7, expert_calls_per_second=None)
    open_dashboard(browser, cluster)
    first_row = "#tenants tbody tr:first-child"

    send_until_text(browser, earlier, first_row, "earlier")
    send_until_text(browser, flooding, first_row, "flooding")

    assert re.search(r"/ 7\t.* / ∞", get_texts(browser, first_row)[0])
    browser.find_element(By.ID, "tenants-search").send_keys("TENANT-1 ")
    assert get_texts(browser, "#tenants td:first-child") == ["tenant-1"]


def test_lost_gateway_leaves_a_fixed_notice_and_a_gap_in_the_charts(browser, start_cluster):
    cluster = start_cluster()
    browser.set_window_size(1400, 500)
    open_dashboard(browser, cluster)

    with freeze_processes(cluster.get_pids("gateway")):
        wait_for_text(browser, "#banner.critical", "does not answer. The data below is")
        assert browser.execute_script(
            "scrollTo(0, 400); return [scrollY, banner.getBoundingClientRect().top]") == [400, 0]

    wait_until(lambda: not get_texts(browser, "main.stale"), "current data")
    assert get_stream_chart_path(browser).count("M") >= 2


def test_finds_a_lost_node_among_200_machines(browser, cluster):
    summary = cluster.make_admin_client().get_json("/admin/summary")
    summary["nodes"] = [
        {"role": role, "machine": f"worker-{index}", "address": f"worker-{index}:{port}",
         "state": "active", "utilization": index / 200}
        for index in range(200) for role, port in [("orchestrator", 7001), ("expert-host", 7002)]]
    summary["traffic"]["is_incomplete"] = False
    summary["nodes"][201]["stale_seconds"] = 300
    open_dashboard(browser, cluster)

    replace_summary(browser, summary)

    wait_for_text(browser, "#banner.warning", "Lost 1 of 400 nodes, on worker-100.")
    addresses = get_texts(browser, "#nodes td:nth-child(2)")
    assert len(addresses) == 50 and addresses[:2] == ["worker-100:7002", "worker-199:7001"]
    browser.find_element(By.ID, "nodes-search").send_keys("orchestrator worker-3:")
    assert get_texts(browser, "#nodes td:nth-child(2)") == ["worker-3:7001"]


def test_lost_node_keeps_all_columns_in_view_at_1280_pixels(browser, cluster):
    summary = cluster.make_admin_client().get_json("/admin/summary")
    node = {"role": "orchestrator", "machine": "worker-100", "address": "10.100.0.100:7001",
            "state": "active", "release": "0.9.0"}
    summary["nodes"] = [node | {"stale_seconds": 119},
                        node | {"utilization": 0.555, "stream_count": 150, "memory_bytes": 5.5e8}]
    browser.set_window_size(1280, 900)
    open_dashboard(browser, cluster)

    replace_summary(browser, summary)

    wait_for_text(browser, "#nodes .unreachable", "119 s")
    assert browser.execute_script("const panel = document.getElementById('nodes').parentElement;"
                                  "return panel.scrollWidth - panel.clientWidth") == 0


@pytest.mark.parametrize("key, message", [
    ("k" * 70000, "too long"), ("k" * 16300, "too long"), ("a\0b", "U+0000"), ("a\x1bb", "U+001B")],
    ids=["70-kB", "16-kB", "nul", "escape"])
def test_key_that_cannot_be_sent_is_not_stored(browser, cluster, key, message):
    browser.get(cluster.read_description()["gateways"][0] + "/dashboard")
    browser.execute_script("document.getElementById('admin-key').value = arguments[0]", key)

    browser.find_element(By.CSS_SELECTOR, "#sign-in button").click()

    wait_for_text(browser, "#error", message)
    assert browser.find_element(By.ID, "admin-key").is_displayed()
    assert browser.execute_script("return sessionStorage.length") == 0


def test_shows_a_frozen_standby_controller(browser, start_cluster):
    cluster = start_cluster(controllers=2)
    open_dashboard(browser, cluster)
    leader = cluster.make_admin_client().get_json("/admin/status")["controller"]["address"]
    [standby] = [process for process in cluster.get_processes("controller")
                 if process["address"] != leader]

    def fetch_machines():
        controllers = cluster.make_admin_client().get_json("/admin/status")["controllers"]
        return len(controllers) == 2 and {node["address"]: node["machine"] for node in controllers}
    machines = wait_until(fetch_machines, "both controllers")

    with freeze_processes([standby["pid"]]):
        wait_until(lambda: any(standby["address"] in row
                               for row in get_texts(browser, "#nodes tr:has(.unreachable)")),
                   "the lost controller", timeout=10)
        wait_for_text(browser, "#banner", "Lost 1 of 6 nodes")
        assert get_texts(browser, "#nodes tbody tr:first-child td")[2] == machines[
            standby["address"]]
    wait_for_text(browser, "#verdict", "Idle")


def test_shows_a_node_that_restarted_before_it_counted_as_lost(browser, start_cluster):
    cluster = start_cluster()
    open_dashboard(browser, cluster)
    host = cluster.get_processes("expert-host")[0]

    kill_processes([host["pid"]])

    wait_for_text(browser, "#banner", f"Restarted after a failure: expert-host {host['address']}")
    wait_for_text(browser, "#nodes tbody tr:first-child .warning", "restarted")


def test_shows_the_restart_of_a_failed_controller_but_not_of_a_stopped_one(browser, start_cluster):
    cluster = start_cluster(controllers=2)
    open_dashboard(browser, cluster)
    stopped, killed = cluster.get_processes("controller")
    admin = cluster.make_admin_client()

    def list_controllers():
        return [controller for controller in (try_get_json(admin, "/admin/status") or {}).get(
            "controllers", []) if controller["release"] and controller["state"] == "active"]
    wait_until(lambda: len(list_controllers()) == 2, "both controllers")

    os.kill(stopped["pid"], signal.SIGTERM)
    wait_until(lambda: stopped["pid"] not in cluster.get_pids("controller"), "its restart")
    kill_processes([killed["pid"]])

    wait_for_text(browser, "#banner", f"Restarted after a failure: controller {killed['address']}")
    wait_for_text(browser, "#nodes tbody tr:first-child .warning", "restarted")
    wait_until(lambda: len(list_controllers()) == 2, "both controllers")
    assert [controller["address"] for controller in list_controllers()
            if "restart_age_seconds" in controller] == [killed["address"]]


@pytest.mark.parametrize("gap_limit, delay, problem", [
    (0.02, 0.002, "The mean gap between tokens is"), (0.5, 0.025, "exceed a gap limit")])
def test_verdict_shows_slow_streams_before_they_end(browser, start_cluster, gap_limit, delay,
                                                    problem):
    cluster = start_cluster(
        orchestrator_flag=["--first-token-limit=1000", f"--gap-limit={gap_limit}"],
        expert_host_flag=["--fault-delay-fraction=1", f"--fault-delay={delay}"])
    open_dashboard(browser, cluster)

    stream = cluster.make_client().open_stream(LONG_BODY).read_tokens(2)

    wait_for_text(browser, "#banner.critical", problem)
    wait_for_text(browser, "#checks .critical", "Token gap")
    assert sum(cluster.fetch_reports("gateway").popitem()[1]["verdicts"].values()) == 0
    stream.close()


def test_client_that_stops_reading_raises_no_alarm(browser, start_cluster):
    cluster = start_cluster(orchestrator_flag=NO_ADMISSION_LIMITS,
                            gateway_flag="--send-timeout=600")
    admin = cluster.make_admin_client()
    stream = cluster.make_client().open_stream(LONG_BODY | {"max_tokens": 1000}).read_tokens(1)
    wait_until(lambda: admin.get_json("/admin/summary")["traffic"]["tokens_per_second"], "tokens")
    wait_until(lambda: not admin.get_json("/admin/summary")["traffic"]["tokens_per_second"],
               "the end of the generation")
    open_dashboard(browser, cluster)

    sample_count = len(get_stream_chart_path(browser))
    wait_until(lambda: len(get_stream_chart_path(browser)) > sample_count + 6, "six polls")

    assert get_texts(browser, "#stream-chart b") == ["1"]
    assert "none receives tokens" not in get_texts(browser, "#banner")[0]
    stream.close()


def test_shows_the_requests_of_a_suspended_tenant(browser, start_cluster):
    cluster = start_cluster()
    client = cluster.create_tenant("unpaid")
    cluster.make_admin_client().request(
        "PUT", "/admin/tenants/unpaid", {"suspended": True}).parse_json()
    wait_for_status(client, SHORT_BODY, 403)
    open_dashboard(browser, cluster)

    send_until_text(browser, client, "#banner", "Suspended tenants get 403")
    send_until_text(browser, client, "#tenants tbody tr:first-child:has(.warning)", "unpaid")


def test_incomplete_rates_of_a_restarted_controller_leave_a_gap(browser, start_cluster):
    cluster = start_cluster()
    open_dashboard(browser, cluster)
    summary = cluster.make_admin_client().get_json("/admin/summary")
    summary["traffic"]["is_incomplete"] = True

    replace_summary(browser, summary)

    wait_for_text(browser, "#banner", "The controller has just started.")
    assert get_texts(browser, "#request-chart b") == ["–", "–"]
