#include "cli/up/data_directory.h"

#include <set>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "base/supervisor/server_directory.h"
#include "base/text_file.h"

namespace moeserve {

namespace fs = std::filesystem;

absl::StatusOr<DataDirectory> DataDirectory::Open(const fs::path& path) {
  fs::create_directories(path);
  ASSIGN_OR_RETURN(File lock, LockDirectory(fs::canonical(path)));
  DataDirectory directory(std::move(lock));
  fs::remove(directory.GetClusterFile());
  fs::create_directory(path / "logs");
  fs::create_directory(path / "spool");
  fs::create_directory(path / "secrets");
  fs::permissions(path / "secrets", fs::perms::owner_all);
  for (const char* name : {kAdminKey, kClusterSecret, kMetricsPassword,
                           kPostgresPassword, kTenantKeySeed}) {
    const fs::path file = directory.GetSecretFile(name);
    if (fs::exists(file)) continue;
    RETURN_IF_ERROR(WriteFileAtomically(file, GenerateRandomHex(24), 0600));
  }
  RETURN_IF_ERROR(directory.lock_.Sync());
  return directory;
}

void DataDirectory::MoveOrphanedSpools(int gateway_count) const {
  std::set<fs::path> directories(fs::directory_iterator(path() / "spool"), {});
  for (int index = 0; index < gateway_count; ++index) {
    directories.erase(GetSpoolDirectory("gateway-" + std::to_string(index)));
  }
  const fs::path destination = GetSpoolDirectory("gateway-0");
  for (const fs::path& directory : directories) {
    if (!fs::is_directory(directory)) continue;
    for (const fs::path& file :
         std::set<fs::path>(fs::directory_iterator(directory), {})) {
      fs::create_directory(destination, directory);
      fs::rename(file, destination / file.filename());
    }
  }
}

absl::StatusOr<std::string> DataDirectory::ReadSecret(
    const std::string& name) const {
  return ReadTrimmedTextFile(GetSecretFile(name));
}

}  // namespace moeserve
