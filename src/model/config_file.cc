#include "model/config_file.h"

#include "base/status_macros.h"
#include "model/manifest.h"

namespace moeserve {

absl::StatusOr<ModelConfig> LoadModelConfig(
    const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, LoadManifest(model_directory));
  return manifest.config;
}

}  // namespace moeserve
