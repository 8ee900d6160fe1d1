#ifndef MOESERVE_MODEL_IMPORT_CHECKPOINT_H_
#define MOESERVE_MODEL_IMPORT_CHECKPOINT_H_

#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace moeserve {

struct CheckpointTensor {
  enum class Type { kBfloat16, kFloat16, kFloat32 };

  Type type = Type::kFloat32;
  std::vector<int64_t> shape;
  uint64_t begin = 0;  // The byte range, from the start of the file.
  uint64_t end = 0;
  int file_index = 0;
};

using CheckpointTensors = std::map<std::string, CheckpointTensor>;

// Returns the tensors of a safetensors file with the JSON `header`.
absl::StatusOr<CheckpointTensors> ParseCheckpointHeader(
    std::string_view header);

// The float weights of a Hugging Face checkpoint. Thread-safe.
class Checkpoint {
 public:
  // Opens model.safetensors, or else each shard of
  // model.safetensors.index.json, and verifies that it is complete.
  static absl::StatusOr<Checkpoint> Open(
      const std::filesystem::path& directory);

  const CheckpointTensors& tensors() const { return tensors_; }

  // Reads elements of one of tensors(), from `first_index` on in row-major
  // order. Returns an error if one is not finite.
  absl::Status ReadElements(const std::string& name, size_t first_index,
                            std::span<float> values) const;

 private:
  absl::Status AddShard(const std::filesystem::path& path);

  std::vector<File> files_;
  CheckpointTensors tensors_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_IMPORT_CHECKPOINT_H_
