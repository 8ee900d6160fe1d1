"""Keys and tenants that a gateway has not read yet."""

import json

from harness.client import Client
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger import get_ledger
from harness.ledger_proxy import run_gateway_behind_proxy
from harness.load import SHORT_BODY, kill_processes, wait_for_health, wait_for_status
from harness.program import run_moeserve, wait_until


def test_isolated_gateway_refuses_a_new_key_with_a_retryable_error(start_cluster):
    cluster = start_cluster(no_restart=True)
    with run_gateway_behind_proxy(cluster) as (client, proxy):
        kill_processes(cluster.get_pids("controller"))  # It would forward the poll of keys.
        proxy.is_forwarding.clear()
        wait_for_status(client, SHORT_BODY, 503)
        [tenant] = json.loads(run_moeserve("tenant", "create", "new", "--json", "--cluster",
                                           cluster.description_file).stdout)

        response = Client(client.base_url, tenant["api_key"]).complete(SHORT_BODY)

        assert response.parse_json(503)["error"]["retryable"]
        assert Client(client.base_url, "not-a-key").complete(SHORT_BODY).status == 401


def test_new_tenant_and_its_key_work_on_another_gateway_at_once(start_cluster):
    cluster = start_cluster(gateways=2)
    urls = cluster.read_description()["gateways"]
    admins = [Client(url, cluster.make_admin_client().api_key) for url in urls]

    for index in range(10):
        response = admins[0].request("PUT", f"/admin/tenants/a{index}", {})
        api_key = response.parse_json(201)["api_key"]
        assert Client(urls[1], api_key).request("GET", "/v1/usage").status == 200
        assert admins[0].request("PUT", f"/admin/tenants/b{index}", {}).status == 201
        assert admins[1].request("GET", f"/admin/tenants/b{index}").status == 200

    assert Client(urls[1], "sk-" + "0" * 48).request("GET", "/v1/usage").status == 401
    assert admins[1].request("GET", "/admin/tenants/absent").status == 404


def restart_on_empty_ledger(cluster, tenant_names):
    """As on the replacement of a lost ledger, before its restore."""
    ledger = get_ledger(cluster)
    ledger.run_sql("DELETE FROM api_keys; DELETE FROM tenants")
    for name in tenant_names:
        ledger.run_command("tenant", "create", name)
    [pid] = cluster.get_pids("gateway")

    kill_processes([pid])
    wait_until(lambda: cluster.get_pids("gateway") != [pid], "the restart")
    wait_for_health(cluster.make_client())


def test_ledger_without_tenants_refuses_a_key_with_a_retryable_error(start_cluster):
    cluster = start_cluster()

    restart_on_empty_ledger(cluster, [])

    response = cluster.make_client().complete(SHORT_BODY)
    assert "no tenants" in response.parse_json(503)["error"]["message"]


@mark_known_issue("a gateway does not store the identity of its ledger")
def test_replacement_ledger_with_a_tenant_refuses_a_key_with_a_retryable_error(start_cluster):
    cluster = start_cluster()

    restart_on_empty_ledger(cluster, ["new"])

    response = cluster.make_client().complete(SHORT_BODY)
    with check_known_issue():
        assert response.status == 503
