#ifndef MOESERVE_CLI_ADMIN_FLAGS_H_
#define MOESERVE_CLI_ADMIN_FLAGS_H_

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>

#include "admin/report.h"
#include "postgres/connection.h"

namespace moeserve {

// The flags of the commands that work on the ledger directly.
struct AdminFlags {
  absl::StatusOr<postgres::Connection> Connect() const;

  std::filesystem::path cluster_file;
  std::string ledger_url;
  ReportFormat format = ReportFormat::kTable;
};

void AddAdminFlags(CLI::App& app, AdminFlags& flags);

// Declares a flag whose text `parse` converts to a StatusOr.
template <typename Value, typename Parser>
CLI::Option* AddParsedFlag(CLI::App& app, const std::string& name, Value& value,
                           Parser parse, const std::string& help) {
  return app.add_option_function<std::string>(
      name,
      [name, parse, &value](const std::string& text) {
        auto result = parse(text);
        if (!result.ok()) {
          throw CLI::ValidationError(name,
                                     std::string(result.status().message()));
        }
        value = *std::move(result);
      },
      help);
}

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_FLAGS_H_
