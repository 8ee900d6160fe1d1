"""--cors-origins, as a browser needs it."""

from harness.client import Client
from harness.load import SHORT_BODY

ORIGIN = {"Origin": "https://app.example"}
PREFLIGHT = {"Access-Control-Request-Method": "POST"}
ALLOW_ORIGIN = "Access-Control-Allow-Origin"


def test_only_configured_origins_may_read_the_api(start_cluster):
    cluster = start_cluster(
        gateway_flag="--cors-origins=http://localhost:3000,https://App.example/")
    client = cluster.make_client()
    anonymous = Client(client.base_url, None)

    preflight = anonymous.request("OPTIONS", "/v1/completions", headers=ORIGIN | PREFLIGHT)
    allowed = [preflight, client.complete(SHORT_BODY, ORIGIN),
               anonymous.complete(SHORT_BODY, ORIGIN),
               client.open_stream(SHORT_BODY, ORIGIN).read_to_end(),
               client.request("GET", "/tokenizer_info", headers=ORIGIN),
               client.request("GET", "/health?a=1", headers=ORIGIN),
               client.complete({"prompt": "a" * (3 << 20)}, ORIGIN)]
    refused = [client.complete(SHORT_BODY), client.complete(SHORT_BODY, {"Origin": "https://a.b"}),
               cluster.make_admin_client().request("GET", "/admin/status", headers=ORIGIN)]

    assert preflight.status == 200
    assert "Authorization" in preflight.headers["Access-Control-Allow-Headers"]
    assert allowed[-1].status == 413
    assert [response.headers[ALLOW_ORIGIN] for response in allowed] == [ORIGIN["Origin"]] * 7
    assert [response.headers[ALLOW_ORIGIN] for response in refused] == [None] * 3


def test_no_origin_is_allowed_by_default(client):
    assert client.request("OPTIONS", "/v1/completions", headers=ORIGIN | PREFLIGHT).status == 405
    assert client.complete(SHORT_BODY, ORIGIN).headers[ALLOW_ORIGIN] is None
