#ifndef MOESERVE_MODEL_REFERENCE_REFERENCE_MODEL_H_
#define MOESERVE_MODEL_REFERENCE_REFERENCE_MODEL_H_

#include <filesystem>
#include <memory>

#include "absl/status/statusor.h"
#include "model/decoder.h"
#include "model/reference/expert_executor.h"

namespace moeserve {

// A whole model in one process. Each expert is read when it is first called,
// and stays in memory. The decoder and the experts are thread-safe.
struct ReferenceModel {
  static absl::StatusOr<ReferenceModel> Load(
      const std::filesystem::path& model_directory);

  const ModelConfig& config() const { return decoder->config(); }

  std::shared_ptr<const Decoder> decoder;
  std::shared_ptr<ExpertExecutor> experts;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_REFERENCE_MODEL_H_
