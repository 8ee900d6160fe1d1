#include "gateway/admin_routes.h"

#include <boost/json.hpp>
#include <limits>
#include <utility>

#include "absl/strings/escaping.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "gateway/api/field_reader.h"
#include "gateway/ledger_callback.h"
#include "gateway/request_listing.h"

namespace moeserve {
namespace {

namespace json = boost::json;

std::string ComputeStateChecksum(std::string_view state) {
  return absl::BytesToHexString(ComputeSha256(state).substr(0, 4));
}

// With the checksum, an edit of `state` and a repeated edit of `suspended` are
// different bodies.
json::object FormatTenant(const Tenant& tenant) {
  json::object body = ConvertTenantToJson(tenant);
  body["state_checksum"] = ComputeStateChecksum(body.at("state").get_string());
  return body;
}

absl::StatusOr<std::shared_ptr<const TenantDirectory>> GetDirectory(
    const Ledger& ledger) {
  std::shared_ptr<const TenantDirectory> directory = ledger.tenants();
  if (!directory) return absl::UnavailableError("the ledger is unavailable");
  return directory;
}

// Accepts `state` only as it was reported: by its checksum or, in a body
// without one, by the tenant's current state.
absl::Status CheckStateIsUnedited(const json::object& body,
                                  const TenantUpdate& update,
                                  const Ledger& ledger) {
  FieldReader fields(body);
  if (fields.Find("state") == nullptr) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string_view state, fields.RequireString("state"));
  ASSIGN_OR_RETURN(const auto directory, GetDirectory(ledger));
  const Tenant* tenant = directory->FindByName(update.name);
  const json::object current = FormatTenant(tenant ? *tenant : Tenant());
  const json::value* checksum = fields.Find("state_checksum");
  if (checksum == nullptr) checksum = &current.at("state_checksum");
  if (update.is_suspended &&
      *checksum == json::string(ComputeStateChecksum(state))) {
    return absl::OkStatus();
  }
  return MakeValueError(
      "state", "omitted or unedited, as it is read-only; set suspended",
      body.at("state"));
}

absl::StatusOr<int64_t> ParseQuota(std::string_view name,
                                   const json::value& value) {
  if (value.is_null()) return kUnlimited;
  const std::optional<int64_t> quota =
      ToInteger(value, 0, std::numeric_limits<int64_t>::max());
  if (quota) return *quota;
  return MakeValueError(name, "a non-negative integer, or null for no limit",
                        value);
}

// A misspelled field is an error, because ignoring it would leave a quota open.
absl::Status ApplyField(std::string_view name, const json::value& value,
                        TenantUpdate& update) {
  if (name == "max_streams") {
    ASSIGN_OR_RETURN(update.max_streams, ParseQuota(name, value));
  } else if (name == "expert_calls_per_second") {
    ASSIGN_OR_RETURN(update.expert_calls_per_second, ParseQuota(name, value));
  } else if (name == "monthly_expert_calls") {
    ASSIGN_OR_RETURN(update.monthly_expert_calls, ParseQuota(name, value));
  } else if (name == "weight") {
    if (value.is_number()) update.weight = value.to_number<double>();
    if (!update.weight && !value.is_null())
      return MakeValueError(name, "a number", value);
  } else if (name == "suspended") {
    if (value.is_bool()) update.is_suspended = value.get_bool();
    if (!update.is_suspended && !value.is_null())
      return MakeValueError(name, "a boolean", value);
  } else if (name != "state" && name != "state_checksum" &&
             (name != "name" || value != json::string(update.name))) {
    return MakeValueError(
        name.substr(0, kMaxQuotedValueSize),
        "omitted; the settings are max_streams, "
        "expert_calls_per_second, monthly_expert_calls, weight and suspended",
        value);
  }
  return absl::OkStatus();
}

absl::Status HandlePutTenant(Ledger& ledger, const HttpCall& call) {
  TenantUpdate update{.name = call.path_arguments[0]};
  RETURN_IF_ERROR(ValidateTenantName(update.name));
  ASSIGN_OR_RETURN(const json::object fields, call.ParseOptionalBody());
  for (const auto& [name, value] : fields) {
    RETURN_IF_ERROR(ApplyField(name, value, update));
  }
  RETURN_IF_ERROR(CheckStateIsUnedited(fields, update, ledger));
  ledger.PutTenant(update,
                   MakeLedgerCallback(call, [](const PutTenantResult& result) {
                     json::object body = FormatTenant(result.tenant);
                     if (result.api_key) body["api_key"] = *result.api_key;
                     return HttpResponse{.status = result.api_key ? 201 : 200,
                                         .body = json::serialize(body)};
                   }));
  return absl::OkStatus();
}

absl::StatusOr<Tenant> FindTenant(const Ledger& ledger, const HttpCall& call) {
  const std::string& name = call.path_arguments[0];
  RETURN_IF_ERROR(ValidateTenantName(name));
  ASSIGN_OR_RETURN(const auto directory, GetDirectory(ledger));
  if (const Tenant* tenant = directory->FindByName(name)) return *tenant;
  return absl::NotFoundError("tenant " + name + " does not exist");
}

HttpResponse MakeListResponse(json::array data) {
  return {.body = json::serialize(
              json::object{{"object", "list"}, {"data", std::move(data)}})};
}

absl::Status HandleListTenants(Ledger& ledger, const HttpCall& call) {
  ASSIGN_OR_RETURN(const auto directory, GetDirectory(ledger));
  json::array data;
  for (const Tenant& tenant : directory->tenants()) {
    data.push_back(FormatTenant(tenant));
  }
  call.exchange->SendResponse(MakeListResponse(std::move(data)));
  return absl::OkStatus();
}

absl::Status HandleGetTenant(Ledger& ledger, const HttpCall& call) {
  ASSIGN_OR_RETURN(const Tenant tenant, FindTenant(ledger, call));
  const auto send_tenant = [exchange = call.exchange](const Tenant& tenant) {
    exchange->SendResponse({.body = json::serialize(FormatTenant(tenant))});
  };
  if (tenant.monthly_expert_calls == kUnlimited || tenant.is_cap_reached) {
    send_tenant(tenant);
    return absl::OkStatus();
  }
  // A refusal may just have set the state. In an outage, the copy answers.
  ledger.WaitForCurrentTenants(
      [&ledger, call, tenant, send_tenant](const absl::Status& /*status*/) {
        send_tenant(FindTenant(ledger, call).value_or(tenant));
      });
  return absl::OkStatus();
}

absl::Status HandleDeleteTenant(Ledger& ledger, const HttpCall& call) {
  ledger.DeleteTenant(
      call.path_arguments[0],
      MakeLedgerCallback(call, [](const Tenant& tenant) {
        return HttpResponse{.body = json::serialize(FormatTenant(tenant))};
      }));
  return absl::OkStatus();
}

absl::Status HandleListRequests(BodyWorker& worker, Ledger& ledger,
                                const HttpCall& call) {
  ASSIGN_OR_RETURN(const Tenant tenant, FindTenant(ledger, call));
  return SendRequestListing(worker, ledger, tenant.id, call);
}

absl::Status HandleListKeys(Ledger& ledger, const HttpCall& call) {
  ASSIGN_OR_RETURN(const Tenant tenant, FindTenant(ledger, call));
  const std::string include_revoked =
      call.target.GetParameter("include_revoked");
  if (!include_revoked.empty() && include_revoked != "true" &&
      include_revoked != "false")
    return MakeValueError("include_revoked", "true or false",
                          json::string(include_revoked));
  ledger.ListApiKeys(
      tenant.id, include_revoked == "true",
      MakeLedgerCallback(call, [](const std::vector<ApiKeyInfo>& keys) {
        json::array data;
        for (const ApiKeyInfo& key : keys) {
          json::object item{{"key_id", key.id},
                            {"created_at", key.created_time}};
          if (key.revoked_time) item["revoked_at"] = *key.revoked_time;
          data.push_back(std::move(item));
        }
        return MakeListResponse(std::move(data));
      }));
  return absl::OkStatus();
}

absl::Status HandleCreateKey(Ledger& ledger, const HttpCall& call) {
  ASSIGN_OR_RETURN(const Tenant tenant, FindTenant(ledger, call));
  ASSIGN_OR_RETURN(const json::object body, call.ParseOptionalBody());
  RETURN_IF_ERROR(RejectOtherFields(body, {"revoke_others"}));
  ASSIGN_OR_RETURN(const bool should_revoke,
                   FieldReader(body).ReadBool("revoke_others", false));
  ledger.CreateApiKey(
      tenant.id, should_revoke ? OtherKeys::kRevoke : OtherKeys::kKeep,
      MakeLedgerCallback(call, [](const std::string& api_key) {
        return HttpResponse{
            .status = 201,
            .body = json::serialize(json::object{
                {"key_id", GetApiKeyId(api_key)}, {"api_key", api_key}})};
      }));
  return absl::OkStatus();
}

absl::Status HandleRevokeKey(Ledger& ledger, const HttpCall& call) {
  ASSIGN_OR_RETURN(const Tenant tenant, FindTenant(ledger, call));
  ledger.RevokeApiKey(
      tenant.id, call.path_arguments[1],
      MakeLedgerCallback(call, [name = tenant.name](bool was_found) {
        if (was_found) return HttpResponse{.body = R"({"deleted":true})"};
        return MakeJsonResponse(
            absl::NotFoundError("tenant " + name + " has no key with this id"));
      }));
  return absl::OkStatus();
}

}  // namespace

void AddTenantAdminRoutes(Router& router, Ledger& ledger, BodyWorker& worker) {
  const auto add_route =
      [&](const char* method, const char* pattern, auto handler,
          const std::vector<std::string>& parameter_names = {}) {
        router.AddRoute(
            method, pattern, Router::Access::kAdmin,
            [&ledger, handler,
             parameter_names](const HttpCall& call) -> absl::Status {
              RETURN_IF_ERROR(call.RejectOtherParameters(parameter_names));
              absl::Status status = handler(ledger, call);
              if (!absl::IsNotFound(status)) return status;
              // Another process may just have created the tenant.
              ledger.WaitForCurrentTenants(
                  [&ledger, handler, call](absl::Status status) {
                    if (status.ok()) status = handler(ledger, call);
                    if (!status.ok())
                      call.SendError(ConvertLedgerError(status));
                  });
              return absl::OkStatus();
            });
      };
  add_route("GET", "/admin/tenants", HandleListTenants);
  add_route("GET", "/admin/tenants/*", HandleGetTenant);
  add_route("PUT", "/admin/tenants/*", HandlePutTenant);
  add_route("DELETE", "/admin/tenants/*", HandleDeleteTenant);
  add_route("GET", "/admin/tenants/*/requests",
            std::bind_front(HandleListRequests, std::ref(worker)),
            {"start_time", "end_time", "after", "limit", "format", "key_id"});
  add_route("GET", "/admin/tenants/*/keys", HandleListKeys,
            {"include_revoked"});
  add_route("POST", "/admin/tenants/*/keys", HandleCreateKey);
  add_route("DELETE", "/admin/tenants/*/keys/*", HandleRevokeKey);
}

}  // namespace moeserve
