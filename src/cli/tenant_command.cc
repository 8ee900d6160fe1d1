#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <iostream>
#include <memory>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "base/status_macros.h"
#include "base/text_file.h"
#include "cli/admin/tenant_csv.h"
#include "cli/admin_flags.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

using postgres::Connection;
using Rows = absl::StatusOr<boost::json::array>;

constexpr Duration kImportTimeout = std::chrono::minutes(1);

struct TenantFlags;
using Action = std::function<Rows(Connection&, const TenantFlags&)>;

struct TenantFlags {
  AdminFlags admin;
  TenantUpdate update;
  std::string key_id;
  bool include_revoked = false;
  std::filesystem::path csv_file;
  TenantCsvOptions csv_options;
  Action action;  // Empty for `import`.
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

// The key is the sixth column, where scripts expect it.
boost::json::object BuildRowWithKey(const PutTenantResult& result) {
  boost::json::object row;
  for (const auto& [name, value] : ConvertTenantToJson(result.tenant)) {
    row[name] = value;
    if (name == "suspended") row["api_key"] = nullptr;
  }
  if (result.api_key) row["api_key"] = *result.api_key;
  return row;
}

// An import reads an empty cell as "unchanged", so in CSV no limit is "none".
void PrintRows(boost::json::array rows, ReportFormat format) {
  for (boost::json::value& row : rows) {
    for (const char* column :
         {"max_streams", "expert_calls_per_second", "monthly_expert_calls"}) {
      boost::json::value* limit = row.as_object().if_contains(column);
      if (format == ReportFormat::kCsv && limit != nullptr && limit->is_null())
        *limit = "none";
    }
    boost::json::value* weight = row.as_object().if_contains("weight");
    if (format == ReportFormat::kCsv && weight != nullptr)
      *weight = FormatWeightCell(weight->as_double());
  }
  std::cout << FormatReport(rows, format);
}

absl::Status CheckStateCells(Connection& connection,
                             const std::vector<TenantUpdate>& updates,
                             const std::vector<PutTenantResult>& plan) {
  ASSIGN_OR_RETURN(const TenantDirectory directory, ReadTenants(connection));
  absl::flat_hash_map<std::string_view, const Tenant*> tenant_by_name;
  for (const Tenant& tenant : directory.tenants())
    tenant_by_name[tenant.name] = &tenant;
  for (size_t index = 0; index < updates.size(); ++index) {
    RETURN_IF_ERROR(CheckStateCell(updates[index],
                                   tenant_by_name[updates[index].name],
                                   plan[index].tenant));
  }
  return absl::OkStatus();
}

// The keys exist only in the output, so that is durable before the commit.
absl::Status ImportCsvFile(Connection& connection, const TenantFlags& flags) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(flags.csv_file));
  ASSIGN_OR_RETURN(const auto updates, ParseTenantCsv(text, flags.csv_options));
  ASSIGN_OR_RETURN(const auto plan, PlanImport(connection, updates));
  RETURN_IF_ERROR(CheckStateCells(connection, updates, plan));
  boost::json::array rows;
  for (const PutTenantResult& result : plan)
    rows.push_back(BuildRowWithKey(result));
  PrintRows(std::move(rows), flags.admin.format);
  // EINVAL means a pipe or a terminal.
  if (!std::cout.flush() || (fsync(STDOUT_FILENO) != 0 && errno != EINVAL)) {
    return absl::DataLossError(
        "cannot write standard output; nothing was imported");
  }
  connection.set_deadline(Clock::now() + kImportTimeout);
  absl::Status status = SetTenantWriteDeadline(connection);
  if (status.ok()) status = ImportTenants(connection, updates, plan);
  if (status.ok()) return status;
  return absl::UnavailableError(
      "the import is not confirmed; the printed keys are valid only if `tenant "
      "list-keys` shows them: " +
      std::string(status.message()));
}

Rows DeleteNamedTenant(Connection& connection, const TenantFlags& flags) {
  ASSIGN_OR_RETURN(const Tenant tenant,
                   DeleteTenant(connection, flags.update.name));
  return MakeRow(ConvertTenantToJson(tenant));
}

Rows CreateTenant(Connection& connection, const TenantFlags& flags) {
  const std::string api_key = GenerateApiKey();
  ASSIGN_OR_RETURN(const Tenant tenant,
                   InsertTenant(connection, flags.update, api_key));
  return MakeRow(BuildRowWithKey({tenant, api_key}));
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
  ASSIGN_OR_RETURN(const auto keys,
                   ReadApiKeys(connection, tenant.id, flags.include_revoked));
  boost::json::array rows;
  for (const ApiKeyInfo& key : keys) {
    boost::json::object row = {
        {"key_id", key.id}, {"created_at", FormatUnixTime(key.created_time)}};
    if (flags.include_revoked) row["revoked_at"] = nullptr;
    if (key.revoked_time) row["revoked_at"] = FormatUnixTime(*key.revoked_time);
    rows.push_back(std::move(row));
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
  AddParsedFlag(app, "--monthly-expert-calls", update.monthly_expert_calls,
                ParseQuota, "Spend cap for each UTC month (new tenants: none)")
      ->type_name("N|none");
  app.add_option("--weight", update.weight,
                 "Share of a busy cluster, relative to other tenants (new "
                 "tenants: 1)");
}

void AddImportCommand(CLI::App& app, TenantFlags& flags) {
  CLI::App& command = *app.add_subcommand(
      "import",
      "Create or update the tenants of a CSV file, and print the new keys");
  command
      .add_option(
          "file", flags.csv_file,
          "CSV with the columns of `tenant list`; only name is required")
      ->required();
  command
      .add_option(
          "--ignore-columns", flags.csv_options.ignored_columns,
          "Columns of the file that are not settings, separated by commas")
      ->type_name("NAME")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->default_str("");
  AddChoiceFlag<std::optional<char>>(
      command, "--decimal-separator", flags.csv_options.decimal_separator,
      {{"point", '.'}, {"comma", ','}},
      "Required if the file can be read with both, as for 1,000");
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
  AddImportCommand(app, flags);
  add_command("delete",
              "Suspend a tenant, revoke its keys and delete its prompts; its "
              "bills stay",
              DeleteNamedTenant);
  add_command("list-keys", "List the ids of the valid keys", ListKeys)
      .add_flag("--include-revoked", flags.include_revoked,
                "List the revoked keys too");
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
  if (!flags.action) return ImportCsvFile(connection, flags);
  RETURN_IF_ERROR(SetTenantWriteDeadline(connection));
  ASSIGN_OR_RETURN(auto rows, flags.action(connection, flags));
  PrintRows(std::move(rows), flags.admin.format);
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
