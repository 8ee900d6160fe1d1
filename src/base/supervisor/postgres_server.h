#ifndef MOESERVE_BASE_SUPERVISOR_POSTGRES_SERVER_H_
#define MOESERVE_BASE_SUPERVISOR_POSTGRES_SERVER_H_

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "base/supervisor/child_process.h"

namespace moeserve {

struct PostgresOptions {
  std::filesystem::path directory;  // Absolute. The database is in data/.
  std::filesystem::path log_file;
  uint16_t port = 0;
  std::string password;  // Of the user `postgres`; letters and digits.
  // False skips fsync, which makes tests faster and survives only the crash of
  // a process, not of the machine.
  bool is_durable = true;
};

// Starts PostgreSQL on 127.0.0.1, after creating the database if necessary. It
// accepts connections a little later. SIGINT shuts it down.
absl::StatusOr<std::unique_ptr<ChildProcess>> StartPostgres(
    const PostgresOptions& options);

// Returns the URL of `database` on the servers at `ports` of 127.0.0.1.
std::string FormatPostgresUrl(std::span<const uint16_t> ports,
                              const std::string& password,
                              const std::string& database = "postgres");

// Returns the programs of the version that wrote `data_directory`, or of the
// newest installed version if it holds no database.
absl::StatusOr<std::filesystem::path> FindPostgresPrograms(
    const std::filesystem::path& data_directory);

// Returns the settings that suit the ledger.
std::map<std::string, std::string> GetPostgresSettings();

}  // namespace moeserve

#endif  // MOESERVE_BASE_SUPERVISOR_POSTGRES_SERVER_H_
