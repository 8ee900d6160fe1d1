#include "ledger/tenant_store.h"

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
  if (result.GetRowCount() == 0) {
    return absl::NotFoundError(fmt::format("no tenant is named \"{}\"", name));
  }
  RowReader row = result.GetRow(0);
  return ReadTenantColumns(row);
}

absl::StatusOr<PutTenantResult> WriteTenant(Connection& connection,
                                            const TenantUpdate& update,
                                            const std::string& api_key) {
  RETURN_IF_ERROR(ValidateTenantUpdate(update));
  // xmax is 0 in a row that was inserted rather than updated.
  const std::string statement = fmt::format(R"(
    WITH tenant AS (
      INSERT INTO tenants
        (name, max_streams, expert_calls_per_second, weight, is_suspended)
      VALUES ($1, coalesce($2, $7), coalesce($3, $8), coalesce($4, $9),
              coalesce($5, false))
      ON CONFLICT (name) DO UPDATE SET
        max_streams = coalesce($2, tenants.max_streams),
        expert_calls_per_second = coalesce($3, tenants.expert_calls_per_second),
        weight = coalesce($4, tenants.weight),
        is_suspended = coalesce($5, tenants.is_suspended)
      RETURNING *, xmax = 0 AS is_new
    ), new_key AS (INSERT INTO api_keys SELECT $6, id FROM tenant WHERE is_new)
    SELECT {}, is_new OR EXISTS (SELECT FROM api_keys
                                 WHERE hash = $6 AND tenant_id = tenant.id)
    FROM tenant)",
                                            kTenantColumns);
  const Tenant defaults;
  Parameters parameters;
  parameters.Add(update.name)
      .Add(update.max_streams)
      .Add(update.expert_calls_per_second)
      .Add(update.weight)
      .Add(update.is_suspended)
      .Add(Bytes{ComputeSha256(api_key)})
      .Add(defaults.max_streams)
      .Add(defaults.expert_calls_per_second)
      .Add(defaults.weight);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, parameters));
  RowReader row = result.GetRow(0);
  PutTenantResult put_result{.tenant = ReadTenantColumns(row)};
  if (row.ReadBool()) put_result.api_key = api_key;
  return put_result;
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
