#ifndef MOESERVE_MODEL_IMPORT_IMPORTER_H_
#define MOESERVE_MODEL_IMPORT_IMPORTER_H_

#include <filesystem>
#include <optional>
#include <string>

#include "absl/status/status.h"

namespace moeserve {

struct ImportOptions {
  std::filesystem::path checkpoint_directory;
  std::string name;  // By default, that of the checkpoint's directory.
  std::optional<int> context_length;  // At most the checkpoint's.
  // The name of a built-in chat format, or the path of a JSON file. By default,
  // the format of the checkpoint's template, if that is known.
  std::string chat_format;
  int thread_count = 1;
};

// Converts a Hugging Face checkpoint, and replaces the model in
// `model_directory`. An error in the checkpoint leaves that model as it was.
// The bytes are the same on every machine and with any thread count.
absl::Status ImportModel(const ImportOptions& options,
                         const std::filesystem::path& model_directory);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_IMPORT_IMPORTER_H_
