#ifndef MOESERVE_CLI_UP_DATA_DIRECTORY_H_
#define MOESERVE_CLI_UP_DATA_DIRECTORY_H_

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace moeserve {

// The files of secrets/. All but kLedgerUrl are random and kept across starts.
inline constexpr char kAdminKey[] = "admin-key";
inline constexpr char kClusterSecret[] = "cluster-secret";
inline constexpr char kMetricsPassword[] = "metrics-password";
inline constexpr char kPostgresPassword[] = "postgres-password";
inline constexpr char kTenantKeySeed[] = "tenant-key-seed";
inline constexpr char kLedgerUrl[] = "ledger-url";

// The --data-dir of `moeserve up`, locked while this object exists.
class DataDirectory {
 public:
  // Creates whatever is missing, and removes a stale cluster.json.
  static absl::StatusOr<DataDirectory> Open(const std::filesystem::path& path);

  // Gives the first gateway the spool files of those from `gateway_count` on,
  // which an earlier start had. No other process would replay them.
  void MoveOrphanedSpools(int gateway_count) const;

  absl::StatusOr<std::string> ReadSecret(const std::string& name) const;

  std::filesystem::path GetSecretFile(const std::string& name) const {
    return path() / "secrets" / name;
  }
  std::filesystem::path GetLogFile(const std::string& service_name) const {
    return path() / "logs" / (service_name + ".log");
  }
  std::filesystem::path GetSpoolDirectory(
      const std::string& service_name) const {
    return path() / "spool" / service_name;
  }
  // Has an empty file for each autoscaled worker that should run.
  std::filesystem::path GetWorkerDirectory() const {
    return path() / "running-workers";
  }
  std::filesystem::path GetClusterFile() const {
    return path() / "cluster.json";
  }

  // Absolute, without symbolic links.
  const std::filesystem::path& path() const { return lock_.path(); }

 private:
  explicit DataDirectory(File lock) : lock_(std::move(lock)) {}

  File lock_;
};

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_DATA_DIRECTORY_H_
