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
    "id, name, max_streams, expert_calls_per_second, weight, is_suspended, "
    "monthly_expert_calls, is_cap_reached, deleted_at IS NOT NULL";

// Returns each item as an import would leave it, and the name of a tenant that
// differs from a new one only in letter case.
constexpr const char* kImportPlanQuery = R"(
  SELECT id, new_name, coalesce(new_streams, max_streams, $7),
         coalesce(new_rate, expert_calls_per_second, $8),
         coalesce(new_weight, weight, $9), coalesce(new_suspension, is_suspended),
         coalesce(new_cap, monthly_expert_calls, $10),
         CASE WHEN id IS NULL OR new_cap < 0 THEN new_cap = 0
              WHEN new_cap <> monthly_expert_calls
                THEN new_cap <= count_monthly_calls(id)
              ELSE is_cap_reached END,
         deleted_at IS NOT NULL AND new_suspension IS NOT false,
         CASE WHEN id IS NULL THEN (
           SELECT name FROM tenants
           WHERE lower(name) = lower(new_name COLLATE "C") AND NOT is_case_duplicate)
         END
  FROM unnest($1, $2, $3, $4, $5, $6) WITH ORDINALITY AS items (
         new_name, new_streams, new_rate, new_weight, new_suspension, new_cap, number)
    LEFT JOIN tenants ON name = new_name
  ORDER BY number)";

constexpr const char* kImportStatement =
    "SELECT import_tenants($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)";

Tenant ReadTenantColumns(RowReader& row) {
  return {.id = row.ReadInteger(),
          .name = row.ReadString(),
          .max_streams = row.ReadInteger(),
          .expert_calls_per_second = row.ReadInteger(),
          .weight = row.ReadDouble(),
          .is_suspended = row.ReadBool(),
          .monthly_expert_calls = row.ReadInteger(),
          .is_cap_reached = row.ReadBool(),
          .is_deleted = row.ReadBool()};
}

// Returns `directory` with the tenants that match `condition`.
absl::StatusOr<TenantDirectory> MergeTenants(Connection& connection,
                                             std::string_view condition,
                                             const Parameters& parameters,
                                             TenantDirectory directory) {
  const std::string statement = fmt::format(R"(
    SELECT {}, (SELECT string_agg(hash, '') FROM api_keys
                WHERE tenant_id = tenants.id)
    FROM tenants WHERE {} ORDER BY id)",
                                            kTenantColumns, condition);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, parameters));
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    Tenant tenant = ReadTenantColumns(row);
    directory.SetTenant(
        std::move(tenant),
        absl::StrSplit(row.ReadString(), absl::ByLength(kKeyHashSize),
                       absl::SkipEmpty()));
  }
  return directory;
}

absl::Status MakeTenantNotFoundError(const std::string& name) {
  return absl::NotFoundError(fmt::format("no tenant is named \"{}\"", name));
}

absl::Status MakeNameConflictError(const std::string& existing_name,
                                   const std::string& name) {
  std::string message =
      fmt::format("a tenant named \"{}\" already exists", existing_name);
  if (existing_name != name)
    message += fmt::format("; name \"{}\" differs only in letter case", name);
  return absl::AlreadyExistsError(message);
}

// Returns $1 to $6, in the order of kTenantColumns after the id.
Parameters MakeTenantParameters(const auto& settings) {
  Parameters parameters;
  parameters.Add(settings.name)
      .Add(settings.max_streams)
      .Add(settings.expert_calls_per_second)
      .Add(settings.weight)
      .Add(settings.is_suspended)
      .Add(settings.monthly_expert_calls);
  return parameters;
}

// Returns $1 to $10 of kImportPlanQuery and kImportStatement.
Parameters MakeImportParameters(const std::vector<TenantUpdate>& updates) {
  const Tenant defaults;
  Parameters parameters;
  parameters.AddArray(updates, &TenantUpdate::name)
      .AddArray(updates, &TenantUpdate::max_streams)
      .AddArray(updates, &TenantUpdate::expert_calls_per_second)
      .AddArray(updates, &TenantUpdate::weight)
      .AddArray(updates, &TenantUpdate::is_suspended)
      .AddArray(updates, &TenantUpdate::monthly_expert_calls)
      .Add(defaults.max_streams)
      .Add(defaults.expert_calls_per_second)
      .Add(defaults.weight)
      .Add(defaults.monthly_expert_calls);
  return parameters;
}

// Returns true if `update` suspends a tenant, or only ends a suspension.
bool RequiresExistingTenant(const TenantUpdate& update) {
  const bool has_limits = update.max_streams ||
                          update.expert_calls_per_second || update.weight ||
                          update.monthly_expert_calls;
  return update.is_suspended && (*update.is_suspended || !has_limits);
}

}  // namespace

absl::StatusOr<std::string> ReadTenantVersion(Connection& connection) {
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute("SELECT version FROM tenant_version"));
  return result.GetRow(0).ReadString();
}

// The server's clock is read first, so its deadline is not the later one.
absl::Status SetTenantWriteDeadline(Connection& connection) {
  ASSIGN_OR_RETURN(
      const Result server_time,
      connection.Execute(
          "SELECT (extract(epoch FROM clock_timestamp()) * 1e6)::bigint"));
  const int64_t deadline = server_time.GetRow(0).ReadInteger() +
                           std::chrono::floor<std::chrono::microseconds>(
                               connection.deadline() - Clock::now())
                               .count();
  return connection
      .Execute("SELECT set_config('moeserve.write_deadline', $1::text, false)",
               Parameters().Add(deadline))
      .status();
}

absl::StatusOr<TenantDirectory> ReadTenants(Connection& connection) {
  return MergeTenants(connection, "true", {}, {});
}

absl::StatusOr<TenantDirectory> RefreshTenants(
    Connection& connection, const std::string& known_version,
    const TenantDirectory& known_tenants) {
  ASSIGN_OR_RETURN(std::optional<TenantDirectory> tenants,
                   ReadTenantChanges(connection, known_version, known_tenants));
  if (!tenants) return ReadTenants(connection);
  return *std::move(tenants);
}

absl::StatusOr<std::optional<TenantDirectory>> ReadTenantChanges(
    Connection& connection, const std::string& known_version,
    const TenantDirectory& known_tenants) {
  // Includes the last change of `known_version`, to show that the log has it.
  constexpr const char* kStatement = R"(
    SELECT DISTINCT tenant_id FROM tenant_changes WHERE number >= (
      SELECT number FROM tenant_changes WHERE version = encode($1, 'hex')::uuid
      ORDER BY number DESC LIMIT 1))";
  ASSIGN_OR_RETURN(
      const Result changes,
      connection.Execute(kStatement, Parameters().Add(Bytes{known_version})));
  if (changes.GetRowCount() == 0) return std::nullopt;
  std::vector<TenantId> ids(changes.GetRowCount());
  for (int index = 0; index < changes.GetRowCount(); ++index)
    ids[index] = changes.GetRow(index).ReadInteger();
  return MergeTenants(connection, "id = ANY ($1)", Parameters().AddArray(ids),
                      known_tenants);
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
  // A name that exists need not wait for imports.
  const absl::Status lookup = ReadTenant(connection, settings.name).status();
  if (lookup.ok()) return MakeNameConflictError(settings.name, settings.name);
  if (!absl::IsNotFound(lookup)) return lookup;
  // An import may hold the name, and needs tenant_version at its end. The
  // filter runs before the inserts take that lock.
  constexpr const char* kStatement = R"(
    WITH tenant AS (
      INSERT INTO tenants
        (name, max_streams, expert_calls_per_second, weight, is_suspended,
         monthly_expert_calls)
      VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING RETURNING id
    ), key AS (INSERT INTO api_keys SELECT $7, id FROM tenant)
    SELECT id FROM tenant WHERE (
      SELECT pg_advisory_xact_lock_shared(hashtext('moeserve import'))
    ) IS NOT NULL)";
  Tenant tenant{.name = settings.name};
  tenant.max_streams = settings.max_streams.value_or(tenant.max_streams);
  tenant.expert_calls_per_second =
      settings.expert_calls_per_second.value_or(tenant.expert_calls_per_second);
  tenant.weight = settings.weight.value_or(tenant.weight);
  tenant.is_suspended = settings.is_suspended.value_or(tenant.is_suspended);
  tenant.monthly_expert_calls =
      settings.monthly_expert_calls.value_or(tenant.monthly_expert_calls);
  tenant.is_cap_reached = tenant.monthly_expert_calls == 0;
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
    SELECT coalesce((SELECT name FROM tenants WHERE name = $1), (
      SELECT name FROM tenants
      WHERE lower(name) = lower($1 COLLATE "C") AND NOT is_case_duplicate)))";
  ASSIGN_OR_RETURN(
      const Result conflict,
      connection.Execute(kConflictQuery, Parameters().Add(tenant.name)));
  return MakeNameConflictError(conflict.GetRow(0).ReadString(), tenant.name);
}

absl::StatusOr<Tenant> UpdateTenant(Connection& connection,
                                    const TenantUpdate& update) {
  RETURN_IF_ERROR(ValidateTenantUpdate(update));
  const std::string statement = fmt::format(R"(
    UPDATE tenants SET
      max_streams = coalesce($2, max_streams),
      expert_calls_per_second = coalesce($3, expert_calls_per_second),
      weight = coalesce($4, weight),
      is_suspended = coalesce($5, is_suspended),
      monthly_expert_calls = coalesce($6, monthly_expert_calls),
      setting_versions =
        advance_setting_versions(setting_versions, $2, $3, $4, $5, $6)
    WHERE name = $1 RETURNING {})",
                                            kTenantColumns);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, MakeTenantParameters(update)));
  if (result.GetRowCount() == 0) return MakeTenantNotFoundError(update.name);
  RowReader row = result.GetRow(0);
  return ReadTenantColumns(row);
}

absl::Status CheckTenantState(Connection& connection,
                              const TenantUpdate& update) {
  if (!update.state) return absl::OkStatus();
  const absl::StatusOr<Tenant> current = ReadTenant(connection, update.name);
  if (!absl::IsNotFound(current.status())) RETURN_IF_ERROR(current.status());
  return ValidateTenantState(update, current.value_or(Tenant()));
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

absl::StatusOr<std::vector<PutTenantResult>> PlanImport(
    Connection& connection, const std::vector<TenantUpdate>& updates) {
  for (const TenantUpdate& update : updates)
    RETURN_IF_ERROR(ValidateTenantUpdate(update));
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(kImportPlanQuery, MakeImportParameters(updates)));
  std::vector<PutTenantResult> plan(updates.size());
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    if (row.IsNextNull()) plan[index].api_key = GenerateApiKey();
    plan[index].tenant = ReadTenantColumns(row);
    if (!row.IsNextNull())
      return MakeNameConflictError(row.ReadString(), updates[index].name);
  }
  return plan;
}

absl::Status ImportTenants(Connection& connection,
                           const std::vector<TenantUpdate>& updates,
                           const std::vector<PutTenantResult>& plan) {
  Parameters parameters = MakeImportParameters(updates);
  parameters.AddArray(plan, [](const PutTenantResult& result) {
    return Bytes{result.api_key ? ComputeSha256(*result.api_key) : ""};
  });
  return connection.Execute(kImportStatement, parameters).status();
}

absl::StatusOr<Tenant> DeleteTenant(Connection& connection,
                                    const std::string& name) {
  RETURN_IF_ERROR(ValidateTenantName(name));
  // The trigger record_deletion revokes the keys.
  const std::string statement = fmt::format(R"(
    UPDATE tenants SET is_suspended = true, deleted_at = now()
    WHERE name = $1 RETURNING {})",
                                            kTenantColumns);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(statement, Parameters().Add(name)));
  if (result.GetRowCount() == 0) return MakeTenantNotFoundError(name);
  RowReader row = result.GetRow(0);
  return ReadTenantColumns(row);
}

absl::Status AddApiKey(Connection& connection, TenantId tenant_id,
                       const std::string& api_key, OtherKeys other_keys) {
  Parameters parameters;
  parameters.Add(Bytes{ComputeSha256(api_key)})
      .Add(tenant_id)
      .Add(other_keys == OtherKeys::kRevoke);
  return connection.Execute("SELECT add_api_key($1, $2, $3)", parameters)
      .status();
}

absl::StatusOr<bool> RevokeApiKey(Connection& connection, TenantId tenant_id,
                                  const std::string& key_id) {
  if (!ValidateKeyId(key_id).ok()) return false;
  Parameters parameters;
  parameters.Add(tenant_id).Add(absl::AsciiStrToLower(key_id));
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute("SELECT revoke_api_key($1, $2)", parameters));
  return result.GetRow(0).ReadBool();
}

absl::StatusOr<std::vector<ApiKeyInfo>> ReadApiKeys(Connection& connection,
                                                    TenantId tenant_id,
                                                    bool include_revoked) {
  constexpr const char* kStatement = R"(
    SELECT key_id, floor(extract(epoch FROM created_at))::bigint,
           floor(extract(epoch FROM revoked_at))::bigint
    FROM (SELECT * FROM revoked_api_keys WHERE $2 UNION ALL
          SELECT get_key_id(hash), tenant_id, created_at, NULL FROM api_keys)
      AS keys
    WHERE tenant_id = $1 ORDER BY created_at)";
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(kStatement,
                         Parameters().Add(tenant_id).Add(include_revoked)));
  std::vector<ApiKeyInfo> keys;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    keys.push_back({.id = row.ReadString(), .created_time = row.ReadInteger()});
    if (!row.IsNextNull()) keys.back().revoked_time = row.ReadInteger();
  }
  return keys;
}

}  // namespace moeserve
