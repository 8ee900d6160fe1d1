#include <iostream>
#include <memory>

#include "base/status_macros.h"
#include "cli/admin_flags.h"
#include "cli/command.h"
#include "cli/retention_flags.h"
#include "storage/ledger/retention_store.h"

namespace moeserve {
namespace {

struct RetentionCommandFlags {
  AdminFlags admin;
  RetentionPolicy update;
  bool should_confirm_clock = false;
};

absl::Status UpdateAndPrintRetention(const RetentionCommandFlags& flags) {
  ASSIGN_OR_RETURN(postgres::Connection connection, flags.admin.Connect());
  ASSIGN_OR_RETURN(const RetentionPolicy policy,
                   WriteRetentionPolicy(connection, flags.update));
  if (flags.should_confirm_clock) RETURN_IF_ERROR(ConfirmClock(connection));
  ASSIGN_OR_RETURN(const std::string warning,
                   DescribeUnconfirmedClock(connection));
  if (!warning.empty()) std::cerr << "warning: " << warning << "\n";
  boost::json::array rows;
  for (const RetentionSetting& setting : kRetentionSettings) {
    rows.push_back(
        boost::json::object{{"name", setting.name},
                            {"seconds", ToSeconds(*(policy.*setting.field))}});
  }
  std::cout << FormatReport(rows, flags.admin.format);
  return absl::OkStatus();
}

const CommandRegistration kRetentionCommand(
    "retention", {"Show or change how long the ledger keeps data",
                  [](CLI::App& app) -> CommandAction {
                    auto flags = std::make_shared<RetentionCommandFlags>();
                    AddAdminFlags(app, flags->admin);
                    AddRetentionFlags(app, flags->update);
                    app.add_flag("--confirm-clock", flags->should_confirm_clock,
                                 "State that the ledger's clock is right, "
                                 "after a downtime or a step of over an hour");
                    return [flags] { return UpdateAndPrintRetention(*flags); };
                  }});

}  // namespace
}  // namespace moeserve
