#include "gateway/admin_routes.h"

#include <boost/json.hpp>
#include <limits>
#include <utility>

#include "api/field_reader.h"
#include "base/status_macros.h"
#include "gateway/ledger_callback.h"

namespace moeserve {
namespace {

namespace json = boost::json;

json::value DescribeQuota(int64_t quota) {
  return quota == kUnlimited ? json::value() : json::value(quota);
}

json::object DescribeTenant(const Tenant& tenant) {
  return {{"name", tenant.name},
          {"max_streams", DescribeQuota(tenant.max_streams)},
          {"expert_calls_per_second",
           DescribeQuota(tenant.expert_calls_per_second)},
          {"weight", tenant.weight},
          {"suspended", tenant.is_suspended}};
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
  } else if (name == "weight") {
    if (value.is_number()) update.weight = value.to_number<double>();
    if (!update.weight && !value.is_null())
      return MakeValueError(name, "a number", value);
  } else if (name == "suspended") {
    if (value.is_bool()) update.is_suspended = value.get_bool();
    if (!update.is_suspended && !value.is_null())
      return MakeValueError(name, "a boolean", value);
  } else if (name != "name" || value != json::string(update.name)) {
    return MakeValueError(
        "field", "max_streams, expert_calls_per_second, weight or suspended",
        json::string(name));
  }
  return absl::OkStatus();
}

absl::Status HandlePutTenant(Ledger& ledger, const HttpCall& call) {
  TenantUpdate update{.name = call.path_arguments[0]};
  RETURN_IF_ERROR(ValidateTenantName(update.name));
  if (!call.request.body.empty()) {
    ASSIGN_OR_RETURN(const json::object body, ParseJsonBody(call.request.body));
    for (const auto& [name, value] : body) {
      RETURN_IF_ERROR(ApplyField(name, value, update));
    }
  }
  ledger.PutTenant(std::move(update),
                   MakeLedgerCallback(call, [](const PutTenantResult& result) {
                     json::object body = DescribeTenant(result.tenant);
                     if (result.api_key) body["api_key"] = *result.api_key;
                     return HttpResponse{.status = result.api_key ? 201 : 200,
                                         .body = json::serialize(body)};
                   }));
  return absl::OkStatus();
}

// Lists all tenants, or describes the one in the path.
absl::Status HandleGetTenants(Ledger& ledger, const HttpCall& call) {
  const std::shared_ptr<const TenantDirectory> directory = ledger.tenants();
  if (!directory) return absl::UnavailableError("the ledger is unavailable");
  json::array data;
  for (const Tenant& tenant : directory->tenants()) {
    if (call.path_arguments.empty() || tenant.name == call.path_arguments[0]) {
      data.push_back(DescribeTenant(tenant));
    }
  }
  if (call.path_arguments.empty()) {
    call.exchange->SendResponse({.body = json::serialize(json::object{
                                     {"object", "list"}, {"data", data}})});
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(ValidateTenantName(call.path_arguments[0]));
  if (data.empty()) {
    return absl::NotFoundError("tenant " + call.path_arguments[0] +
                               " does not exist");
  }
  call.exchange->SendResponse({.body = json::serialize(data[0])});
  return absl::OkStatus();
}

}  // namespace

void AddTenantAdminRoutes(Router& router, Ledger& ledger) {
  const auto add_route =
      [&](const char* method, const char* pattern,
          absl::Status (*handler)(Ledger&, const HttpCall&)) {
        router.AddRoute(method, pattern, Router::Access::kAdmin,
                        std::bind_front(handler, std::ref(ledger)));
      };
  add_route("GET", "/admin/tenants", HandleGetTenants);
  add_route("GET", "/admin/tenants/*", HandleGetTenants);
  add_route("PUT", "/admin/tenants/*", HandlePutTenant);
}

}  // namespace moeserve
