#ifndef MOESERVE_MODEL_MODEL_DIRECTORY_H_
#define MOESERVE_MODEL_MODEL_DIRECTORY_H_

// The steps of replacing a model. A writer locks the directory, invalidates its
// model, renames the new files and writes config.json last.

#include <filesystem>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace moeserve {

// Creates `path` and locks it until the result is destroyed.
absl::StatusOr<File> CreateAndLockDirectory(const std::filesystem::path& path);

// Returns an error if `directory` has another program's config.json.
absl::Status CheckModelIsReplaceable(const File& directory);

// Durably removes config.json, unless it belongs to another program.
absl::Status InvalidateModel(const File& directory);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_MODEL_DIRECTORY_H_
