"""The dashboard, in headless Chromium."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By

from harness.load import SHORT_BODY, kill_processes, wait_for_status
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
    cell = browser.find_elements(By.CSS_SELECTOR, "#expert-map td")[64 + 5]
    ActionChains(browser).move_to_element(cell).perform()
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

    kill_processes(cluster.get_pids("controller"))
    wait_for_text(browser, "#error", "Cannot read the status")
    assert get_texts(browser, "main.stale")


def test_shows_machine_name_as_text(browser, start_cluster):
    machine = "<b>rack</b>&amp;"
    open_dashboard(browser, start_cluster(orchestrator_flag=[f"--machine={machine}"]))

    wait_for_text(browser, "#nodes td", machine)
