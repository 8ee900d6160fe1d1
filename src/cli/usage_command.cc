#include <iostream>
#include <memory>
#include <vector>

#include "base/status_macros.h"
#include "cli/admin/billing.h"
#include "cli/admin_flags.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

constexpr Duration kTenantTimeout = std::chrono::minutes(1);

struct UsageFlags {
  AdminFlags admin;
  std::vector<std::string> tenant_names;
  Period period;
  std::optional<int64_t> price_millionths;
};

absl::Status PrintUsage(const UsageFlags& flags) {
  ASSIGN_OR_RETURN(postgres::Connection connection, flags.admin.Connect());
  ASSIGN_OR_RETURN(const TenantDirectory directory, ReadTenants(connection));
  for (const std::string& name : flags.tenant_names) {
    connection.set_deadline(Clock::now() + kTenantTimeout);
    RETURN_IF_ERROR(ReadTenant(connection, name).status());
  }
  std::vector<TenantUsage> tenants;
  for (const Tenant& tenant : directory.tenants()) {
    if (flags.tenant_names.empty() ||
        std::ranges::count(flags.tenant_names, tenant.name) > 0) {
      connection.set_deadline(Clock::now() + kTenantTimeout);
      ASSIGN_OR_RETURN(const PeriodUsage usage,
                       ReadUsage(connection, tenant.id, flags.period));
      tenants.push_back({tenant.name, usage});
    }
  }
  const bool should_add_total =
      flags.admin.format == ReportFormat::kTable && tenants.size() != 1;
  std::cout << FormatReport(
      BuildUsageRows(tenants, flags.price_millionths, should_add_total),
      flags.admin.format);
  return absl::OkStatus();
}

void AddUsageFlags(CLI::App& app, UsageFlags& flags) {
  AddAdminFlags(app, flags.admin);
  app.add_option("--tenant", flags.tenant_names,
                 "Only these tenants, separated by commas")
      ->type_name("NAME")
      ->delimiter(',')
      ->transform(TrimListElement)
      ->default_str("");
  AddPeriodFlags(app, flags.period);
  AddParsedFlag(app, "--price-per-million", flags.price_millionths, ParsePrice,
                "Price of one million expert calls; adds an amount column")
      ->type_name("DECIMAL");
}

const CommandRegistration kUsageCommand(
    "usage",
    {"Report usage and charges by tenant", [](CLI::App& app) -> CommandAction {
       auto flags = std::make_shared<UsageFlags>();
       AddUsageFlags(app, *flags);
       return [flags] { return PrintUsage(*flags); };
     }});

}  // namespace
}  // namespace moeserve
