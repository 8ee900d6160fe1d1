#ifndef MOESERVE_MODEL_CONFIG_FILE_H_
#define MOESERVE_MODEL_CONFIG_FILE_H_

#include <filesystem>

#include "absl/status/statusor.h"
#include "model/config.h"

namespace moeserve {

// Reads and validates config.json, and no other file. Returns NotFound if
// `model_directory` holds no model, or one whose generation did not finish.
absl::StatusOr<ModelConfig> LoadModelConfig(
    const std::filesystem::path& model_directory);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_CONFIG_FILE_H_
