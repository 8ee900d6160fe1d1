#ifndef MOESERVE_CLI_ADMIN_FLAGS_H_
#define MOESERVE_CLI_ADMIN_FLAGS_H_

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>

#include "base/json/report.h"
#include "storage/ledger/request_record.h"
#include "storage/postgres/connection.h"

namespace moeserve {

// The flags of the commands that work on the ledger directly.
struct AdminFlags {
  absl::StatusOr<postgres::Connection> Connect() const;
  absl::StatusOr<postgres::Connection> ConnectWithoutMigration() const;

  std::filesystem::path cluster_file;
  std::string ledger_url;
  ReportFormat format = ReportFormat::kTable;
};

// Declares the flags that Connect() uses.
void AddLedgerFlags(CLI::App& app, AdminFlags& flags);

// Declares those and the output format.
void AddAdminFlags(CLI::App& app, AdminFlags& flags);

// Declares --start, --end and --month.
void AddPeriodFlags(CLI::App& app, Period& period);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_FLAGS_H_
