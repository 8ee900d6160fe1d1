#ifndef MOESERVE_BASE_TEXT_FILE_H_
#define MOESERVE_BASE_TEXT_FILE_H_

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"

namespace moeserve {

// Reads a UTF-8 file that a user may have saved, without its byte order mark.
// Returns InvalidArgument for UTF-16.
absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path);

// Like ReadTextFile(), but also without leading and trailing whitespace.
absl::StatusOr<std::string> ReadTrimmedTextFile(
    const std::filesystem::path& path);

}  // namespace moeserve

#endif  // MOESERVE_BASE_TEXT_FILE_H_
