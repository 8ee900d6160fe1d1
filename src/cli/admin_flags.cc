#include "cli/admin_flags.h"

#include <map>

#include "base/status_macros.h"
#include "cli/flag_types.h"
#include "json/json_fields.h"
#include "ledger/schema.h"

namespace moeserve {

absl::StatusOr<postgres::Connection> AdminFlags::Connect() const {
  if (!ledger_url.empty()) return OpenLedger(ledger_url);
  if (cluster_file.empty()) {
    return absl::InvalidArgumentError(
        "--cluster or --ledger-url-file is required");
  }
  ASSIGN_OR_RETURN(const json::value cluster, ReadJsonFile(cluster_file));
  const std::string url(GetJsonString(cluster, "/ledger_url"));
  if (!url.empty()) return OpenLedger(url);
  return absl::InvalidArgumentError(cluster_file.string() +
                                    " has no ledger_url");
}

void AddAdminFlags(CLI::App& app, AdminFlags& flags) {
  CLI::Option* cluster_flag = app.add_option("--cluster", flags.cluster_file,
                                             "cluster.json of `moeserve up`")
                                  ->check(CLI::ExistingFile);
  AddSecretFileFlag(app, "--ledger-url-file", flags.ledger_url,
                    "File with the libpq connection string of the ledger")
      ->excludes(cluster_flag);
  CLI::Option* format_flag = AddChoiceFlag(app, "--format", flags.format,
                                           {{"table", ReportFormat::kTable},
                                            {"csv", ReportFormat::kCsv},
                                            {"json", ReportFormat::kJson}},
                                           "Output format");
  app.add_flag_callback(
         "--json", [&] { flags.format = ReportFormat::kJson; },
         "The same as --format json")
      ->excludes(format_flag);
}

}  // namespace moeserve
