#include "storage/ledger/tenant_store.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

using postgres::Bytes;
using postgres::Connection;
using postgres::Parameters;
using postgres::Result;
using postgres::RowReader;

constexpr size_t kKeyHashSize = 32;
constexpr const char* kTenantColumns =
    "id, name, max_streams, expert_calls_per_second, weight, is_suspended";
constexpr const char* kKeyId = "left(encode(hash, 'hex'), 12)";

Tenant ReadTenantColumns(RowReader& row) {
  return {.id = row.ReadInteger(),
          .name = row.ReadString(),
          .max_streams = row.ReadInteger(),
          .expert_calls_per_second = row.ReadInteger(),
          .weight = row.ReadDouble(),
          .is_suspended = row.ReadBool()};
}

absl::Status MakeTenantNotFoundError(const std::string& name) {
  return absl::NotFoundError(fmt::format("no tenant is named \"{}\"", name));
}

// Returns $1 to $5, in the order of kTenantColumns after the id.
Parameters MakeTenantParameters(const auto& settings) {
  Parameters parameters;
  parameters.Add(settings.name)
      .Add(settings.max_streams)
      .Add(settings.expert_calls_per_second)
      .Add(settings.weight)
      .Add(settings.is_suspended);
  return parameters;
}

// Returns true if `update` suspends a tenant, or only ends a suspension.
bool RequiresExistingTenant(const TenantUpdate& update) {
  const bool has_limits =
      update.max_streams || update.expert_calls_per_second || update.weight;
  return update.is_suspended && (*update.is_suspended || !has_limits);
}

}  // namespace

absl::StatusOr<std::string> ReadTenantVersion(Connection& connection) {
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute("SELECT version FROM tenant_version"));
  return result.GetRow(0).ReadString();
}

absl::StatusOr<TenantDirectory> ReadTenants(Connection& connection) {
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(fmt::format(R"(
    SELECT {}, (SELECT string_agg(hash, '') FROM api_keys
                WHERE tenant_id = tenants.id)
    FROM tenants ORDER BY id)",
                                                  kTenantColumns)));
  TenantDirectory directory;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    Tenant tenant = ReadTenantColumns(row);
    directory.AddTenant(
        std::move(tenant),
        absl::StrSplit(row.ReadString(), absl::ByLength(kKeyHashSize),
                       absl::SkipEmpty()));
  }
  return directory;
}

absl::StatusOr<Tenant> ReadTenant(Connection& connection,
                                  const std::string& name) {
  RETURN_IF_ERROR(ValidateTenantName(name));
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(
          fmt::format("SELECT {} FROM tenants WHERE name = $1", kTenantColumns),
          Parameters().Add(name)));
  if (result.GetRowCount() == 0) return MakeTenantNotFoundError(name);
  RowReader row = result.GetRow(0);
  return ReadTenantColumns(row);
}

absl::StatusOr<Tenant> InsertTenant(Connection& connection,
                                    const TenantUpdate& settings,
                                    const std::string& api_key) {
  RETURN_IF_ERROR(ValidateTenantUpdate(settings));
  constexpr const char* kStatement = R"(
    WITH tenant AS (
      INSERT INTO tenants
        (name, max_streams, expert_calls_per_second, weight, is_suspended)
      VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING RETURNING id)
    INSERT INTO api_keys SELECT $6, id FROM tenant RETURNING tenant_id)";
  Tenant tenant{.name = settings.name};
  tenant.max_streams = settings.max_streams.value_or(tenant.max_streams);
  tenant.expert_calls_per_second =
      settings.expert_calls_per_second.value_or(tenant.expert_calls_per_second);
  tenant.weight = settings.weight.value_or(tenant.weight);
  tenant.is_suspended = settings.is_suspended.value_or(tenant.is_suspended);
  Parameters parameters = MakeTenantParameters(tenant);
  parameters.Add(Bytes{ComputeSha256(api_key)});
  ASSIGN_OR_RETURN(const Result inserted,
                   connection.Execute(kStatement, parameters));
  if (inserted.GetRowCount() > 0) {
    tenant.id = inserted.GetRow(0).ReadInteger();
    return tenant;
  }
  // Only a new statement sees a tenant that was inserted concurrently.
  constexpr const char* kConflictQuery = R"(
    SELECT coalesce(min(name) FILTER (WHERE name = $1), min(name))
    FROM tenants WHERE lower(name) = lower($1 COLLATE "C"))";
  ASSIGN_OR_RETURN(
      const Result conflict,
      connection.Execute(kConflictQuery, Parameters().Add(tenant.name)));
  const std::string existing_name = conflict.GetRow(0).ReadString();
  std::string message =
      fmt::format("a tenant named \"{}\" already exists", existing_name);
  if (existing_name != tenant.name) {
    message +=
        fmt::format("; name \"{}\" differs only in letter case", tenant.name);
  }
  return absl::AlreadyExistsError(message);
}

absl::StatusOr<Tenant> UpdateTenant(Connection& connection,
                                    const TenantUpdate& update) {
  RETURN_IF_ERROR(ValidateTenantUpdate(update));
  const std::string statement = fmt::format(R"(
    UPDATE tenants SET
      max_streams = coalesce($2, max_streams),
      expert_calls_per_second = coalesce($3, expert_calls_per_second),
      weight = coalesce($4, weight),
      is_suspended = coalesce($5, is_suspended)
    WHERE name = $1 RETURNING {})",
                                            kTenantColumns);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, MakeTenantParameters(update)));
  if (result.GetRowCount() == 0) return MakeTenantNotFoundError(update.name);
  RowReader row = result.GetRow(0);
  return ReadTenantColumns(row);
}

absl::StatusOr<PutTenantResult> WriteTenant(Connection& connection,
                                            const TenantUpdate& update,
                                            const std::string& api_key) {
  if (RequiresExistingTenant(update)) {
    ASSIGN_OR_RETURN(Tenant tenant, UpdateTenant(connection, update));
    return PutTenantResult{.tenant = std::move(tenant)};
  }
  const absl::StatusOr<Tenant> inserted =
      InsertTenant(connection, update, api_key);
  if (inserted.ok()) return PutTenantResult{*inserted, api_key};
  if (!absl::IsAlreadyExists(inserted.status())) return inserted.status();

  const absl::StatusOr<Tenant> updated = UpdateTenant(connection, update);
  // The existing name differs in letter case.
  if (absl::IsNotFound(updated.status())) return inserted.status();
  RETURN_IF_ERROR(updated.status());
  // An earlier attempt with an unknown outcome may have inserted the tenant.
  ASSIGN_OR_RETURN(
      const Result keys,
      connection.Execute(
          "SELECT true FROM api_keys WHERE hash = $1 AND tenant_id = $2",
          Parameters().Add(Bytes{ComputeSha256(api_key)}).Add(updated->id)));
  PutTenantResult result{.tenant = *updated};
  if (keys.GetRowCount() > 0) result.api_key = api_key;
  return result;
}

absl::Status AddApiKey(Connection& connection, TenantId tenant_id,
                       const std::string& api_key, OtherKeys other_keys) {
  constexpr const char* kStatement = R"(
    WITH revoked AS (
      DELETE FROM api_keys WHERE $3 AND tenant_id = $2 AND hash <> $1)
    INSERT INTO api_keys VALUES ($1, $2) ON CONFLICT DO NOTHING)";
  Parameters parameters;
  parameters.Add(Bytes{ComputeSha256(api_key)})
      .Add(tenant_id)
      .Add(other_keys == OtherKeys::kRevoke);
  return connection.Execute(kStatement, parameters).status();
}

absl::StatusOr<bool> RevokeApiKey(Connection& connection, TenantId tenant_id,
                                  const std::string& key_id) {
  const std::string statement = fmt::format(
      "DELETE FROM api_keys WHERE tenant_id = $1 AND {}::bytea = $2 "
      "RETURNING true",
      kKeyId);
  Parameters parameters;
  parameters.Add(tenant_id).Add(Bytes{absl::AsciiStrToLower(key_id)});
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, parameters));
  return result.GetRowCount() > 0;
}

absl::StatusOr<std::vector<ApiKeyInfo>> ReadApiKeys(Connection& connection,
                                                    TenantId tenant_id) {
  const std::string statement = fmt::format(
      "SELECT {}, floor(extract(epoch FROM created_at))::bigint FROM api_keys "
      "WHERE tenant_id = $1 ORDER BY created_at",
      kKeyId);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, Parameters().Add(tenant_id)));
  std::vector<ApiKeyInfo> keys;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    keys.push_back({.id = row.ReadString(), .created_time = row.ReadInteger()});
  }
  return keys;
}

}  // namespace moeserve
