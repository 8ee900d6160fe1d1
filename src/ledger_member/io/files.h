#ifndef MOESERVE_LEDGER_MEMBER_IO_FILES_H_
#define MOESERVE_LEDGER_MEMBER_IO_FILES_H_

#include <filesystem>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {

// This module calls the throwing functions of std::filesystem.
// RunPeriodically() and the command turn their exceptions into errors.

absl::Status SyncDirectory(const std::filesystem::path& directory);

// Creates the file unless it exists.
absl::Status CreateEmptyFile(const std::filesystem::path& path);

// Readers see the old or the new contents. Does not wait for the disk.
absl::Status ReplaceFileUnsynced(const std::filesystem::path& path,
                                 const std::string& contents);

// Returns the sorted names in `directory`, or none if it does not exist.
std::vector<std::string> ListFileNames(const std::filesystem::path& directory);

// Returns the seconds since the last modification, or 0 if `path` is absent.
int64_t GetFileAgeSeconds(const std::filesystem::path& path);

absl::StatusOr<History> ReadLatestHistory(
    const std::filesystem::path& wal_directory);

// Returns the sorted names of the WAL files that await archiving.
std::vector<std::string> ListReadyFiles(
    const std::filesystem::path& wal_directory);

// `status` is "ready" or "done".
std::filesystem::path GetArchiveStatusFile(
    const std::filesystem::path& wal_directory, const std::string& name,
    const std::string& status);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_FILES_H_
