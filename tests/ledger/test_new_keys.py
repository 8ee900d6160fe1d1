"""A key that was created while a gateway reaches the ledger by no route."""

import json

from harness.client import Client
from harness.known_issues import check_known_issue, mark_known_issue
from harness.ledger_proxy import run_gateway_behind_proxy
from harness.load import SHORT_BODY, kill_processes, wait_for_status
from harness.program import run_moeserve


@mark_known_issue("a gateway treats every key that it has not read yet as invalid")
def test_isolated_gateway_refuses_a_new_key_with_a_retryable_error(start_cluster):
    cluster = start_cluster(no_restart=True)
    with run_gateway_behind_proxy(cluster) as (client, proxy):
        kill_processes(cluster.get_pids("controller"))  # It would forward the poll of keys.
        proxy.is_forwarding.clear()
        wait_for_status(client, SHORT_BODY, 503)
        [tenant] = json.loads(run_moeserve("tenant", "create", "new", "--json", "--cluster",
                                           cluster.description_file).stdout)

        response = Client(client.base_url, tenant["api_key"]).complete(SHORT_BODY)

        assert response.status in (401, 503)
        with check_known_issue():
            assert response.status == 503
