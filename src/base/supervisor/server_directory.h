#ifndef MOESERVE_BASE_SUPERVISOR_SERVER_DIRECTORY_H_
#define MOESERVE_BASE_SUPERVISOR_SERVER_DIRECTORY_H_

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/supervisor/child_process.h"

namespace moeserve {

// Takes an exclusive lock on `directory`, which lasts until every copy of the
// descriptor is closed. Returns Aborted if another holder keeps it for 3 s.
absl::StatusOr<File> LockDirectory(const std::filesystem::path& directory);

// The paths are absolute, or relative to a ServerDirectory.
struct ServerProgram {
  std::string file;
  std::string library_directory;  // For LD_LIBRARY_PATH, unless it is empty.
};

// The private directory of a server that must not run as root. If this process
// is root, the server runs as the `postgres` user, who needs no access to the
// directory's parents.
class ServerDirectory {
 public:
  // Creates and locks `path`. Processes from GetProcessOptions() inherit the
  // lock, so holding it shows that none of an earlier server is alive.
  static absl::StatusOr<ServerDirectory> Open(
      const std::filesystem::path& path);

  // Writes a file that only the server can read.
  absl::Status WriteFile(const std::string& name,
                         std::string_view contents) const;

  // Creates a subdirectory that the server owns, unless it exists.
  absl::Status CreateDirectory(const std::string& name) const;

  // Returns this process's program, for the server to run. If the server has no
  // access to it, copies it here, with the libraries of its archive.
  absl::StatusOr<ServerProgram> ShareOwnProgram() const;

  // Returns the path by which the server reaches `name`. It is under
  // /proc/self/fd if the real path is not accessible.
  std::string GetServerPath(const std::string& name) const;

  // The options are valid while this object exists.
  ProcessOptions GetProcessOptions(std::vector<std::string> command,
                                   const std::filesystem::path& log_file) const;

  const std::filesystem::path& path() const { return lock_.path(); }

 private:
  ServerDirectory(File lock, std::optional<Account> account)
      : lock_(std::move(lock)), account_(account) {}

  absl::Status SetOwner(const std::filesystem::path& path) const;

  File lock_;
  std::optional<Account> account_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_SUPERVISOR_SERVER_DIRECTORY_H_
