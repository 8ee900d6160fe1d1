#ifndef MOESERVE_MODEL_TENSOR_SPECS_H_
#define MOESERVE_MODEL_TENSOR_SPECS_H_

#include <cstddef>
#include <vector>

#include "model/config.h"
#include "model/kernels/expert.h"
#include "model/kernels/matrix.h"
#include "model/safetensors.h"

namespace moeserve {

// The names, shapes and order of the tensors of a model directory.

// The values seed the generated weights, so a new role goes last.
enum class DenseRole {
  kEmbedding,
  kAttentionNorm,
  kQuery,
  kKey,
  kValue,

  kAttentionOutput,
  kExpertNorm,
  kRouter,
  kFinalNorm,
  kOutputHead,
  kQueryNorm,
  kKeyNorm,
};

// A norm is one float tensor, `weight`. A matrix is a row-major int8 `weight`
// followed by a float `weight_scale` with one element per row.
struct DenseParameter {
  bool IsNorm() const { return shape.row_count == 0; }

  DenseRole role;
  int layer = 0;         // `layer_count` for the final norm and the head.
  MatrixShape shape;     // A norm has no rows.
  int tensor_index = 0;  // Of `weight`, in DenseFileLayout::tensors.
};

struct DenseFileLayout {
  std::vector<DenseParameter> parameters;  // In the order of use.
  std::vector<TensorSpec> tensors;
};

DenseFileLayout GetDenseFileLayout(const ModelConfig& config);

inline ExpertShape GetModelExpertShape(const ModelConfig& config) {
  return {.hidden_size = config.hidden_size,
          .intermediate_size = config.intermediate_size};
}

// Returns the packed size of an expert, padded to whole pages.
size_t GetExpertTensorByteSize(const ModelConfig& config);

// Returns [layer_count, expert_count] specs.
std::vector<TensorSpec> GetExpertTensorSpecs(const ModelConfig& config);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TENSOR_SPECS_H_
