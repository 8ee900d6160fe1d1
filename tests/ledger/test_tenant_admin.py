"""Tenant settings, key rotation, suspension and the request listing."""

import pytest

from harness.client import Client
from harness.expectations import assert_error, assert_usage
from harness.ledger import Ledger, get_ledger
from harness.load import LONG_BODY, SHORT_BODY, freeze_processes, wait_for_record, wait_for_status


@pytest.fixture
def admin(cluster):
    """On another gateway than the clients of create_tenant()."""
    return cluster.make_admin_client(gateway=1)


def test_key_is_returned_only_on_creation(admin):
    path = "/admin/tenants/acme"
    assert admin.request("PUT", path, {"max_streams": 2}).parse_json(201)["api_key"]
    assert "api_key" not in admin.request("PUT", path, {"weight": 2}).parse_json(200)
    assert_error(admin.request("PUT", path, {"max_streams": -1}), 400, "max_streams")
    assert_error(admin.request("PUT", path, {"max_stream": 1}), 400, "max_stream")


def test_state_is_accepted_only_beside_suspended(admin):
    path = "/admin/tenants/stateful"
    admin.request("PUT", path).parse_json(201)
    assert_error(admin.request("PUT", path, {"state": "suspended"}), 400, "state")
    settings = admin.get_json(path) | {"suspended": True}
    assert admin.request("PUT", path, settings).parse_json()["state"] == "suspended"


@pytest.mark.parametrize("is_suspended, state", [
    (False, "paused"), (False, 1), (True, "deleted"), (False, "suspended"), (False, "deleted"),
    (True, "active")])
@pytest.mark.parametrize("has_checksum", [True, False])
def test_edited_state_is_refused(admin, is_suspended, state, has_checksum):
    path = f"/admin/tenants/edited-{is_suspended}-{state}-{has_checksum}"
    admin.request("PUT", path).parse_json(201)
    settings = admin.request("PUT", path, {"suspended": is_suspended}).parse_json()
    edits = {"state": state, "weight": 2} | ({} if has_checksum else {"state_checksum": None})

    response = admin.request("PUT", path, settings | edits)

    assert_error(response, 400, "state")
    assert admin.get_json(path) == settings


def test_edit_of_suspended_can_be_repeated(admin):
    path = "/admin/tenants/repeated"
    admin.request("PUT", path).parse_json(201)
    for is_suspended in [True, False]:
        settings = admin.get_json(path) | {"suspended": is_suspended}
        for _ in range(2):
            response = admin.request("PUT", path, settings)
            assert response.parse_json()["suspended"] == is_suspended


def test_client_that_drops_the_checksum_can_edit_suspended(admin):
    path = "/admin/tenants/typed"
    admin.request("PUT", path).parse_json(201)
    for is_suspended in [True, False]:
        settings = admin.get_json(path) | {"suspended": is_suspended}
        del settings["state_checksum"]
        assert admin.request("PUT", path, settings).parse_json()["suspended"] == is_suspended


def test_settings_can_be_sent_back_in_every_state(admin):
    path = "/admin/tenants/round-trip"
    admin.request("PUT", path).parse_json(201)

    def update_settings(**changes):
        return admin.request("PUT", path, admin.get_json(path) | changes).parse_json()["state"]

    assert update_settings() == "active"
    assert update_settings(monthly_expert_calls=0) == update_settings() == "cap_reached"
    assert update_settings(suspended=True) == update_settings() == "suspended"
    assert update_settings(suspended=False, monthly_expert_calls=None) == "active"
    admin.request("DELETE", path).parse_json()
    assert update_settings() == "deleted"
    assert update_settings(suspended=False) == "active"


@pytest.mark.parametrize("path", ["/admin/status", "/admin/summary"])
def test_status_takes_no_query_parameter(admin, path):
    assert_error(admin.request("GET", f"{path}?tenant=tenant-0"), 400, "tenant")


@pytest.mark.parametrize("method, path, parameter", [
    ("GET", "", "state"), ("PUT", "/tenant-1", "suspended"), ("DELETE", "/tenant-1", "key_id"),
    ("GET", "/tenant-1/keys", "revoked"), ("POST", "/tenant-1/keys", "revoke_others")])
def test_unknown_query_parameter_is_refused(admin, method, path, parameter):
    assert_error(admin.request(method, f"/admin/tenants{path}?{parameter}=true"), 400, parameter)


@pytest.mark.parametrize("method, path, field", [
    ("POST", "tenants/tenant-1/keys", "name"), ("POST", "tenants/tenant-1/keys", "metadata"),
    ("DELETE", "tenants/tenant-1", "key_id"), ("GET", "tenants", "state"),
    ("GET", "status", "tenant")])
def test_unknown_field_is_refused(admin, method, path, field):
    keys = admin.get_json("/admin/tenants/tenant-1/keys")

    assert_error(admin.request(method, f"/admin/{path}", {field: "staging"}), 400, field)

    assert admin.get_json("/admin/tenants/tenant-1/keys") == keys


@pytest.mark.sanitizer
def test_keys_can_be_added_rotated_and_revoked(cluster, admin):
    original = cluster.create_tenant("rotating")
    path = "/admin/tenants/rotating/keys"

    added = Client(original.base_url, admin.request("POST", path).parse_json(201)["api_key"])
    wait_for_status(added, SHORT_BODY, 200)
    assert original.complete(SHORT_BODY).status == 200

    key = admin.request("POST", path, {"revoke_others": True}).parse_json(201)
    rotated = Client(original.base_url, key["api_key"])
    wait_for_status(rotated, SHORT_BODY, 200)
    assert [client.complete(SHORT_BODY).status for client in (original, added)] == [401, 401]
    assert [entry["key_id"] for entry in admin.get_json(path)["data"]] == [key["key_id"]]

    assert admin.request("DELETE", f"/admin/tenants/tenant-0/keys/{key['key_id']}").status == 404
    assert admin.request("DELETE", f"{path}/{key['key_id']}").status == 200
    wait_for_status(rotated, SHORT_BODY, 401)
    assert not any(client.api_key in cluster.read_logs()
                   for client in (original, added, rotated, admin))


@pytest.mark.parametrize("method, path, body, expected_code", [
    ("PUT", "", {"suspended": True}, "tenant_suspended"),
    ("POST", "/keys", {"revoke_others": True}, "invalid_api_key")])
def test_loss_of_access_ends_running_stream(cluster, admin, method, path, body, expected_code):
    client = cluster.create_tenant(expected_code)
    tenant_path = f"/admin/tenants/{expected_code}"
    other_stream = cluster.make_client().open_stream(LONG_BODY)
    stream = client.open_stream(LONG_BODY).read_tokens(3)

    with freeze_processes(cluster.get_pids("expert-host")):
        admin.request(method, tenant_path + path, body)
        assert stream.read_to_end().error["code"] == expected_code

    admin.request("PUT", tenant_path, {"suspended": False}).parse_json()
    key = admin.request("POST", tenant_path + "/keys").parse_json(201)["api_key"]
    record = wait_for_record(Client(admin.base_url, key), stream.request_id, "failed")
    assert_usage(record["usage"], len(stream.positions))
    other_stream.read_tokens(len(stream.positions) + 200).close()
    assert other_stream.error is None


def test_suspension_refuses_requests_and_keeps_other_settings(cluster, admin):
    client = cluster.create_tenant("paused", max_streams=7, expert_calls_per_second=None)

    admin.request("PUT", "/admin/tenants/paused", {"suspended": True}).parse_json()
    assert assert_error(wait_for_status(client, SHORT_BODY, 403), 403)["code"] == "tenant_suspended"
    admin.request("PUT", "/admin/tenants/paused", {"suspended": False}).parse_json()

    wait_for_status(client, SHORT_BODY, 200)
    tenant = admin.get_json("/admin/tenants/paused")
    assert (tenant["max_streams"], tenant["expert_calls_per_second"]) == (7, None)
    assert tenant in admin.get_json("/admin/tenants")["data"]
    assert admin.request("PUT", "/admin/tenants/paused", tenant).parse_json() == tenant


@pytest.mark.parametrize("body", [{"suspended": True}, {"suspended": False},
                                  {"suspended": True, "max_streams": 0}], ids=str)
def test_suspension_of_an_unknown_tenant_is_refused(admin, body):
    error = assert_error(admin.request("PUT", "/admin/tenants/acmee", body), 404)

    assert "acmee" in error["message"]
    assert admin.request("GET", "/admin/tenants/acmee").status == 404


def test_settings_of_an_active_tenant_can_create_another(admin):
    settings = admin.get_json("/admin/tenants/tenant-0") | {"name": "copy"}

    created = admin.request("PUT", "/admin/tenants/copy", settings).parse_json(201)

    assert created.pop("api_key")
    assert created == settings == admin.get_json("/admin/tenants/copy")


def test_new_name_that_differs_only_in_letter_case_is_refused(admin):
    original = admin.get_json("/admin/tenants/tenant-0")

    error = assert_error(admin.request("PUT", "/admin/tenants/Tenant-0", {"weight": 9}), 409)

    assert '"tenant-0"' in error["message"] and '"Tenant-0"' in error["message"]
    assert admin.request("PUT", "/admin/tenants/tenant-0").parse_json() == original
    assert admin.request("GET", "/admin/tenants/Tenant-0").status == 404


@pytest.mark.parametrize("name, value", [("max_streams", -1), ("max_streams", 1.5), ("weight", 0),
                                         ("suspended", "yes"), ("max_stream", 1)])
def test_invalid_setting_is_named_and_creates_nothing(admin, name, value):
    response = admin.request("PUT", "/admin/tenants/invalid", {name: value})

    error = assert_error(response, 400)
    assert name in error["message"]
    assert error["param"] == name
    assert admin.request("GET", "/admin/tenants/invalid").status == 404


@pytest.mark.parametrize("path, status", [
    ("/v1/requests/%ff%00", 404), ("/v1/requests/%ff/stream", 404), ("/%ff", 404),
    ("/v1/requests?after=%ff%00", 400), ("/v1/requests?limit=%ff", 400), ("/v1/models/%ff", 404),
    ("/v1/usage?start_time=1e99", 400), ("/v1/completions", 405), ("/v1/%zz", 400)])
def test_invalid_path_gets_a_valid_json_error(client, path, status):
    assert_error(client.request("GET", path), status)


def test_unknown_listing_cursor_is_named(client):
    error = assert_error(client.request("GET", "/v1/requests?after=unknown"), 400)

    assert (error["param"], error["code"]) == ("after", "invalid_value")


def test_listed_requests_sum_to_the_usage(cluster):
    client = cluster.create_tenant()
    request_ids = {client.open_stream(SHORT_BODY).read_to_end().request_id for _ in range(5)}

    first_page = client.get_json("/v1/requests?limit=3")
    last_page = client.get_json(f"/v1/requests?limit=3&after={first_page['last_id']}")

    assert first_page["has_more"] and not last_page["has_more"]
    records = first_page["data"] + last_page["data"]
    assert {record["id"] for record in records} == request_ids
    assert (sum(record["usage"]["expert_calls"] for record in records)
            == client.get_json("/v1/usage")["expert_calls"])


def test_a_login_that_acts_as_the_owner_migrates_the_ledger(cluster, create_ledger, tmp_path):
    owner_ledger = create_ledger("owner")
    owner = owner_ledger.url_file.name
    get_ledger(cluster).run_sql(f"CREATE ROLE app LOGIN PASSWORD 'a#b=c d' IN ROLE {owner}; "
                                f"ALTER ROLE app SET role = {owner}")
    ledger = Ledger(owner_ledger.url.replace(f"//{owner}:", "//app:"), tmp_path / "app")

    ledger.run_command("tenant", "create", "acme")

    assert ledger.run_sql("SELECT DISTINCT tableowner FROM pg_tables "
                          "WHERE schemaname = 'public'") == [owner]
    assert ledger.run_sql("SELECT setrole FROM pg_db_role_setting WHERE setrole = 'app'::regrole "
                          "AND 'tcp_user_timeout=60000' = ANY (setconfig)")
