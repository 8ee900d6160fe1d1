#include "model/model_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>

#include "absl/strings/match.h"
#include "base/status_macros.h"
#include "model/manifest.h"

namespace moeserve {

absl::StatusOr<File> CreateAndLockDirectory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot create " + path.string());
  }
  ASSIGN_OR_RETURN(File directory, File::Open(path, O_RDONLY | O_DIRECTORY));
  if (TEMP_FAILURE_RETRY(flock(directory.descriptor(), LOCK_EX)) != 0) {
    return absl::ErrnoToStatus(errno, "cannot lock " + path.string());
  }
  return directory;
}

absl::Status CheckModelIsReplaceable(const File& directory) {
  const std::filesystem::path path = directory.path() / kConfigFileName;
  const absl::StatusOr<std::string> text = ReadFile(path);
  if (absl::IsNotFound(text.status())) return absl::OkStatus();
  RETURN_IF_ERROR(text.status());
  // Not parsed, so that a damaged model can be written again.
  if (absl::StrContains(*text, kFormatVersionKey)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} was not written by moeserve; remove it or choose another directory",
      path.string()));
}

absl::Status InvalidateModel(const File& directory) {
  RETURN_IF_ERROR(CheckModelIsReplaceable(directory));
  const std::filesystem::path path = directory.path() / kConfigFileName;
  if (unlink(path.c_str()) == 0) return directory.Sync();
  if (errno == ENOENT) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot remove " + path.string());
}

}  // namespace moeserve
