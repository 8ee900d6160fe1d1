#ifndef MOESERVE_MODEL_GENERATOR_PRESETS_H_
#define MOESERVE_MODEL_GENERATOR_PRESETS_H_

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "model/config.h"

namespace moeserve {

std::vector<std::string> GetPresetNames();

// Returns the dimensions of a preset, with a fingerprint of 0.
absl::StatusOr<ModelConfig> GetPresetConfig(const std::string& preset);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GENERATOR_PRESETS_H_
