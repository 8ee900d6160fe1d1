#ifndef MOESERVE_MODEL_GENERATOR_SEEDED_WEIGHTS_H_
#define MOESERVE_MODEL_GENERATOR_SEEDED_WEIGHTS_H_

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "model/config.h"
#include "model/tensor_specs.h"
#include "model/text/tokenizer.h"

namespace moeserve {

// Increment it when the same options give different weights.
inline constexpr int kSeededWeightsVersion = 2;

// Row-major int8 values and one scale per row.
struct QuantizedRows {
  std::vector<int8_t> values;
  std::vector<float> scales;
};

// The weights of a generated model: random matrices plus the structure that
// gives routing its skew and locality (docs/model-directory.md). Every result
// is a pure function of the arguments, on any machine. Thread-safe.
class SeededWeights {
 public:
  // `config` is a preset, and `locality` is in [0, 1].
  SeededWeights(ModelConfig config, Tokenizer tokenizer, uint64_t seed,
                float locality)
      : config_(std::move(config)),
        tokenizer_(std::move(tokenizer)),
        seed_(seed),
        locality_(locality) {}

  std::vector<float> GenerateNorm(const DenseParameter& parameter) const;
  QuantizedRows GenerateMatrix(const DenseParameter& parameter) const;

  // Overwrites `rows` with the gate, up and down matrices, in that order.
  void GenerateExpert(int layer, int expert, QuantizedRows& rows) const;

 private:
  // Each overwrites one row of a matrix. `seed` is unique to the row.
  void FillRow(const DenseParameter& parameter, int row_index, uint64_t seed,
               std::span<float> row) const;
  void FillLocalAttentionRow(DenseRole role, int row_index,
                             std::span<float> row) const;
  void FillRouterRow(int layer, int expert, uint64_t seed,
                     std::span<float> row) const;
  void FillOutputHeadRow(TokenId token, uint64_t seed,
                         std::span<float> row) const;

  // Returns the position of `expert` in a random permutation of its layer.
  int GetExpertRank(int layer, int expert) const;

  ModelConfig config_;
  Tokenizer tokenizer_;
  uint64_t seed_;
  float locality_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GENERATOR_SEEDED_WEIGHTS_H_
