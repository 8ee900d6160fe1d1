#ifndef MOESERVE_MODEL_KERNELS_SAMPLING_H_
#define MOESERVE_MODEL_KERNELS_SAMPLING_H_

#include <cstdint>
#include <span>

namespace moeserve {

// The steps of sampling that visit the whole vocabulary. Spans have equal
// sizes, a multiple of kSamplingBlockSize and at most 2^19. The ranking orders
// tokens by descending logit, the lower index first on ties. With NaN among the
// logits the results are unspecified, but indices are in range.
inline constexpr int kSamplingBlockSize = 64;

// Returns the first token of the ranking.
int FindMaxLogit(std::span<const float> logits);

// Stores weights(temperature) of docs/model.md and returns their sum.
uint64_t ComputeSamplingWeights(std::span<const float> logits, float max_logit,
                                float temperature, std::span<uint32_t> weights);

// Sets the weights after the first `count` >= 1 tokens of the ranking to 0.
// Returns the sum of the remaining weights.
uint64_t KeepTopCount(std::span<const float> logits, int count,
                      std::span<uint32_t> weights);

// Sets the weights after the shortest prefix of the ranking whose weights sum
// to at least `required_weight` >= 1 to 0. Returns the sum of the remaining
// weights.
uint64_t KeepTopWeight(std::span<const float> logits, uint64_t required_weight,
                       std::span<uint32_t> weights);

// Returns the lowest index at which the running sum of `weights` exceeds
// `target`, or the last index if there is none. `weights` may have any
// positive size.
int FindCumulativeWeight(std::span<const uint32_t> weights, uint64_t target);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_SAMPLING_H_
