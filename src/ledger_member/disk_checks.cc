#include "ledger_member/disk_checks.h"

#include <fcntl.h>
#include <unistd.h>

#include "absl/strings/str_cat.h"
#include "base/file.h"
#include "base/status_macros.h"
#include "ledger_member/io/sql_session.h"
#include "ledger_member/io/tasks.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {
namespace {

// A promotion and the first admission each take a WAL segment. The third covers
// all other files. To allocate them would take space that PostgreSQL may need.
constexpr uint64_t kMinFreeBytes = 3 * kWalSegmentBytes;

// Open sessions keep their descriptors, so they do not notice such a file.
absl::Status CheckTablesCanBeOpened(const MemberConfig& config) {
  for (const char* name : {"base", "global"}) {
    const fs::path root = config.GetDataDirectory() / name;
    std::error_code error;
    for (fs::recursive_directory_iterator entry(root, error), end;
         !error && entry != end; entry.increment(error)) {
      // Databases and tables have numbers. Another file may be an operator's.
      if (entry->path().filename().string().find_first_not_of("0123456789.") !=
          std::string::npos) {
        entry.disable_recursion_pending();
      } else if (access(entry->path().c_str(), R_OK | W_OK) != 0 &&
                 errno != ENOENT) {
        return absl::ErrnoToStatus(errno, entry->path().string());
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return absl::ErrnoToStatus(error.value(), root.string());
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ProbeDisk(const MemberConfig& config) {
  const TimePoint start_time = GetBootTime();
  const fs::path path = config.state_directory / "disk-probe";
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_WRONLY | O_CREAT, 0600));
  RETURN_IF_ERROR(file.WriteAt(0, std::as_bytes(std::span("\n", 1))));
  RETURN_IF_ERROR(file.Sync());
  std::error_code error;
  fs::remove(path, error);  // So the next probe needs an inode and a block.
  const fs::space_info space = fs::space(config.state_directory, error);
  if (error) return absl::ErrnoToStatus(error.value(), path.string());
  if (space.available < kMinFreeBytes) {
    return absl::ResourceExhaustedError(
        absl::StrCat(config.state_directory.string(), " has less than ",
                     kMinFreeBytes >> 20, " MiB of free space"));
  }
  if (GetBootTime() > start_time + kRequestTimeout) {
    return absl::DeadlineExceededError(
        absl::StrCat("a write to ", path.string(), " took over ",
                     kRequestTimeout.count(), " s"));
  }
  return CheckTablesCanBeOpened(config);
}

absl::Status CheckDataIsReadable(const MemberConfig& config) {
  const fs::path directory = config.GetDataDirectory();
  for (const absl::Status& status :
       {File::Open(directory, O_RDONLY).status(),
        ReadFile(directory / "PG_VERSION").status(),
        ReadFile(directory / "global/pg_control").status()}) {
    if (status.ok() || absl::IsNotFound(status)) continue;
    return absl::FailedPreconditionError(absl::StrCat(
        status.message(),
        "; repair the data directory, or move it away to clone the primary"));
  }
  return absl::OkStatus();
}

}  // namespace moeserve::ledger_member
