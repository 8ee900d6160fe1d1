#include "ledger_member/io/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/clock.h"
#include "base/file.h"
#include "base/status_macros.h"

namespace moeserve::ledger_member {

namespace fs = std::filesystem;

absl::Status SyncDirectory(const fs::path& directory) {
  ASSIGN_OR_RETURN(const File file, File::Open(directory, O_RDONLY));
  return file.Sync();
}

absl::Status CreateEmptyFile(const fs::path& path) {
  return File::Open(path, O_WRONLY | O_CREAT, 0600).status();
}

absl::Status ReplaceFileUnsynced(const fs::path& path,
                                 const std::string& contents) {
  const fs::path new_path = fs::path(path) += ".new";
  ASSIGN_OR_RETURN(const File file,
                   File::Open(new_path, O_WRONLY | O_CREAT | O_TRUNC, 0600));
  RETURN_IF_ERROR(file.WriteAt(0, std::as_bytes(std::span(contents))));
  fs::rename(new_path, path);
  return absl::OkStatus();
}

std::vector<std::string> ListFileNames(const fs::path& directory) {
  std::vector<std::string> names;
  if (!fs::exists(directory)) return names;
  for (const auto& entry : fs::directory_iterator(directory)) {
    names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

int64_t GetFileAgeSeconds(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return 0;
  return std::max<int64_t>(GetUnixTime() - status.st_mtime, 0);
}

absl::StatusOr<History> ReadLatestHistory(const fs::path& wal_directory) {
  std::vector<std::string> names = ListFileNames(wal_directory);
  std::erase_if(names,
                [](const auto& name) { return !IsHistoryFileName(name); });
  if (names.empty()) return History(1);
  ASSIGN_OR_RETURN(std::string content, ReadFile(wal_directory / names.back()));
  return History(GetTimeline(names.back()), std::move(content));
}

std::vector<std::string> ListReadyFiles(const fs::path& wal_directory) {
  std::vector<std::string> names;
  for (const auto& name : ListFileNames(wal_directory / "archive_status")) {
    if (name.ends_with(".ready")) names.push_back(fs::path(name).stem());
  }
  return names;
}

fs::path GetArchiveStatusFile(const fs::path& wal_directory,
                              const std::string& name,
                              const std::string& status) {
  return wal_directory / "archive_status" / (name + "." + status);
}

}  // namespace moeserve::ledger_member
