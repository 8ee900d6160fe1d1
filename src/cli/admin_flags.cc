#include "cli/admin_flags.h"

#include <map>

#include "base/json/json_fields.h"
#include "base/status_macros.h"
#include "cli/admin/billing.h"
#include "cli/flag_types.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

absl::StatusOr<std::string> ReadLedgerUrl(const AdminFlags& flags) {
  if (!flags.ledger_url.empty()) return flags.ledger_url;
  if (flags.cluster_file.empty()) {
    return absl::InvalidArgumentError(
        "--cluster or --ledger-url-file is required");
  }
  ASSIGN_OR_RETURN(const json::value cluster, ReadJsonFile(flags.cluster_file));
  std::string url(GetJsonString(cluster, "/ledger_url"));
  if (!url.empty()) return url;
  return absl::InvalidArgumentError(flags.cluster_file.string() +
                                    " has no ledger_url");
}

}  // namespace

absl::StatusOr<postgres::Connection> AdminFlags::Connect() const {
  ASSIGN_OR_RETURN(const std::string url, ReadLedgerUrl(*this));
  ASSIGN_OR_RETURN(postgres::Connection connection, OpenLedger(url));
  connection.RequireReplicatedReads();
  return connection;
}

absl::StatusOr<postgres::Connection> AdminFlags::ConnectWithoutMigration()
    const {
  ASSIGN_OR_RETURN(const std::string url, ReadLedgerUrl(*this));
  return OpenExistingLedger(url);
}

void AddLedgerFlags(CLI::App& app, AdminFlags& flags) {
  CLI::Option* cluster_flag = app.add_option("--cluster", flags.cluster_file,
                                             "cluster.json of `moeserve up`")
                                  ->check(CLI::ExistingFile);
  AddSecretFileFlag(app, "--ledger-url-file", flags.ledger_url,
                    "File with the libpq connection string of the ledger")
      ->excludes(cluster_flag);
}

void AddAdminFlags(CLI::App& app, AdminFlags& flags) {
  AddLedgerFlags(app, flags);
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

void AddPeriodFlags(CLI::App& app, Period& period) {
  CLI::Option* start_flag =
      AddParsedFlag(app, "--start", period.start_time, ParseUnixTime,
                    "Only requests created at or after this time: Unix "
                    "seconds, a UTC date or RFC 3339")
          ->type_name("TIME");
  CLI::Option* end_flag =
      AddParsedFlag(app, "--end", period.end_time, ParseUnixTime,
                    "Only requests created before this time")
          ->type_name("TIME");
  AddParsedFlag(app, "--month", period, ParseMonth,
                "Only requests created in this UTC month")
      ->type_name("YYYY-MM")
      ->excludes(start_flag, end_flag);
  app.parse_complete_callback([&period] {
    if (period.end_time && period.start_time > period.end_time)
      throw CLI::ValidationError("--start must not be after --end");
  });
}

}  // namespace moeserve
