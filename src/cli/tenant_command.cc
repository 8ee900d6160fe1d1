#include <fmt/format.h>

#include <boost/json.hpp>
#include <iostream>
#include <memory>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/time/time.h"
#include "base/status_macros.h"
#include "cli/admin_flags.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

using postgres::Connection;
using Rows = absl::StatusOr<boost::json::array>;

struct TenantFlags;
using Action = std::function<Rows(Connection&, const TenantFlags&)>;

struct TenantFlags {
  AdminFlags admin;
  TenantUpdate update;
  std::string key_id;
  Action action;
};

Rows MakeRow(boost::json::object row) {
  boost::json::array rows;
  rows.push_back(std::move(row));
  return rows;
}

Rows ListTenants(Connection& connection, const TenantFlags& /*flags*/) {
  ASSIGN_OR_RETURN(const TenantDirectory directory, ReadTenants(connection));
  boost::json::array rows;
  for (const Tenant& tenant : directory.tenants()) {
    rows.push_back(ConvertTenantToJson(tenant));
  }
  return rows;
}

Rows CreateTenant(Connection& connection, const TenantFlags& flags) {
  const std::string api_key = GenerateApiKey();
  ASSIGN_OR_RETURN(const Tenant tenant,
                   InsertTenant(connection, flags.update, api_key));
  boost::json::object row = ConvertTenantToJson(tenant);
  row["api_key"] = api_key;
  return MakeRow(std::move(row));
}

Rows ChangeSettings(std::optional<bool> is_suspended, Connection& connection,
                    const TenantFlags& flags) {
  TenantUpdate update = flags.update;
  update.is_suspended = is_suspended;
  ASSIGN_OR_RETURN(const Tenant tenant, UpdateTenant(connection, update));
  return MakeRow(ConvertTenantToJson(tenant));
}

Rows ListKeys(Connection& connection, const TenantFlags& flags) {
  ASSIGN_OR_RETURN(const Tenant tenant,
                   ReadTenant(connection, flags.update.name));
  ASSIGN_OR_RETURN(const auto keys, ReadApiKeys(connection, tenant.id));
  boost::json::array rows;
  for (const ApiKeyInfo& key : keys) {
    const std::string time = absl::FormatTime(
        "%FT%TZ", absl::FromUnixSeconds(key.created_time), absl::UTCTimeZone());
    rows.push_back({{"key_id", key.id}, {"created_at", time}});
  }
  return rows;
}

Rows CreateKey(OtherKeys other_keys, Connection& connection,
               const TenantFlags& flags) {
  ASSIGN_OR_RETURN(const Tenant tenant,
                   ReadTenant(connection, flags.update.name));
  const std::string api_key = GenerateApiKey();
  RETURN_IF_ERROR(AddApiKey(connection, tenant.id, api_key, other_keys));
  return MakeRow({{"key_id", GetApiKeyId(api_key)}, {"api_key", api_key}});
}

Rows RevokeKey(Connection& connection, const TenantFlags& flags) {
  ASSIGN_OR_RETURN(const Tenant tenant,
                   ReadTenant(connection, flags.update.name));
  ASSIGN_OR_RETURN(const bool was_revoked,
                   RevokeApiKey(connection, tenant.id, flags.key_id));
  if (was_revoked)
    return MakeRow({{"key_id", flags.key_id}, {"revoked", true}});
  return absl::NotFoundError(fmt::format("{} has no key with the id \"{}\"",
                                         tenant.name, flags.key_id));
}

absl::StatusOr<int64_t> ParseQuota(const std::string& text) {
  if (absl::EqualsIgnoreCase(text, "none")) return kUnlimited;
  int64_t quota = 0;
  if (absl::SimpleAtoi(text, &quota) && quota >= 0) return quota;
  return absl::InvalidArgumentError(fmt::format(
      "must be a non-negative integer or \"none\"; got \"{}\"", text));
}

void AddLimitFlags(CLI::App& app, TenantUpdate& update) {
  const Tenant defaults;
  AddParsedFlag(
      app, "--max-streams", update.max_streams, ParseQuota,
      fmt::format("Concurrent streams (new tenants: {})", defaults.max_streams))
      ->type_name("N|none");
  AddParsedFlag(app, "--expert-calls-per-second",
                update.expert_calls_per_second, ParseQuota,
                fmt::format("Sustained rate (new tenants: {})",
                            defaults.expert_calls_per_second))
      ->type_name("N|none");
  app.add_option("--weight", update.weight,
                 "Share of a busy cluster, relative to other tenants (new "
                 "tenants: 1)");
}

void AddTenantCommands(CLI::App& app, TenantFlags& flags) {
  AddAdminFlags(app, flags.admin);
  app.require_subcommand(1)->fallthrough();
  app.footer(
      "Every subcommand needs --cluster or --ledger-url-file, and takes "
      "--format.");
  app.add_subcommand("list", "List all tenants")->callback([&flags] {
    flags.action = ListTenants;
  });
  const auto add_command = [&](const char* name, const char* help,
                               const Action& action) -> CLI::App& {
    CLI::App& command = *app.add_subcommand(name, help);
    command.add_option("name", flags.update.name, "Tenant name")->required();
    return *command.callback([&flags, action] { flags.action = action; });
  };
  AddLimitFlags(
      add_command("create", "Create a tenant and print its key", CreateTenant),
      flags.update);
  AddLimitFlags(add_command("update", "Change quotas or the weight",
                            std::bind_front(ChangeSettings, std::nullopt)),
                flags.update);
  add_command("suspend", "Refuse the tenant's requests",
              std::bind_front(ChangeSettings, true));
  add_command("unsuspend", "End a suspension",
              std::bind_front(ChangeSettings, false));
  add_command("list-keys", "List the ids of the valid keys", ListKeys);
  add_command("add-key", "Print a new key, and keep the others valid",
              std::bind_front(CreateKey, OtherKeys::kKeep));
  add_command("rotate-key", "Print a new key, and revoke all others",
              std::bind_front(CreateKey, OtherKeys::kRevoke));
  add_command("revoke-key", "Revoke one key", RevokeKey)
      .add_option("key-id", flags.key_id, "An id from list-keys")
      ->required();
}

absl::Status RunTenantCommand(const TenantFlags& flags) {
  ASSIGN_OR_RETURN(Connection connection, flags.admin.Connect());
  ASSIGN_OR_RETURN(const auto rows, flags.action(connection, flags));
  std::cout << FormatReport(rows, flags.admin.format);
  return absl::OkStatus();
}

const CommandRegistration kTenantCommand(
    "tenant", {"Manage tenants, their quotas and their keys",
               [](CLI::App& app) -> CommandAction {
                 auto flags = std::make_shared<TenantFlags>();
                 AddTenantCommands(app, *flags);
                 return [flags] { return RunTenantCommand(*flags); };
               }});

}  // namespace
}  // namespace moeserve
