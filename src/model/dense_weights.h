#ifndef MOESERVE_MODEL_DENSE_WEIGHTS_H_
#define MOESERVE_MODEL_DENSE_WEIGHTS_H_

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/mapped_memory.h"
#include "model/config.h"
#include "model/kernels/matrix.h"
#include "model/kernels/rope_table.h"

namespace moeserve {

// A matrix in the layout of the kernels. Zero rows pad it to a multiple of
// kDimensionMultiple rows.
struct PackedMatrix {
  MatrixShape shape;
  const std::byte* bytes = nullptr;
};

struct LayerWeights {
  const float* attention_norm = nullptr;
  PackedMatrix query_key_value;
  // One weight for each element of the projection. Null with
  // QueryKeyNorm::kNone.
  const float* query_norm = nullptr;
  const float* key_norm = nullptr;
  PackedMatrix attention_output;
  const float* expert_norm = nullptr;
  PackedMatrix router;
};

// The contents of dense.safetensors. All pointers refer to `memory`.
struct DenseWeights {
  // Verifies the checksum of every tensor.
  static absl::StatusOr<std::unique_ptr<const DenseWeights>> Load(
      const std::filesystem::path& model_directory);

  ModelConfig config;
  RopeTable rope_table;
  MappedMemory memory;
  const int8_t* embedding_values = nullptr;  // [vocabulary_size, hidden_size]
  const float* embedding_scales = nullptr;
  std::vector<LayerWeights> layers;
  const float* final_norm = nullptr;
  PackedMatrix output_head;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_DENSE_WEIGHTS_H_
