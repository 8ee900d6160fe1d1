#ifndef MOESERVE_MODEL_KERNELS_ARITHMETIC_H_
#define MOESERVE_MODEL_KERNELS_ARITHMETIC_H_

// Constants of the arithmetic that docs/model.md specifies. A change to any of
// them changes tokens.

namespace moeserve {

// The values are the versions in a model's fingerprint. Add a version if the
// same weights and request give a different bit of output.
enum class Arithmetic {
  kSeeded = 1,
  // Tolerates the outlier channels and attention sinks of trained weights.
  kTrained = 2,
};

// The logits that the softmax of the gates covers.
enum class GateSoftmax { kOverSelected, kOverAll };

// A float sum keeps this many partial sums, whatever the vector width.
inline constexpr int kPartialSumCount = 16;

inline constexpr float kMaxQuantizedValue = 127;

// The lower bound of the magnitude that is mapped to kMaxQuantizedValue.
inline constexpr float kMinMagnitude = 0x1p-40F;

// (f + kCoarseExp2Linear) * f + kCoarseExp2Constant is within 0.18% of
// kCoarseExp2Factor * 2^f on [-0.5, 0.5].
inline constexpr float kCoarseExp2Linear = 2.95035F;
inline constexpr float kCoarseExp2Constant = 4.19598F;
inline constexpr float kCoarseExp2Factor = 4.19412F;

// Attention quantizes probabilities per span of this many absolute positions.
inline constexpr int kSpanPositionCount = 256;

// Maps the largest coarse exponential, kCoarseExp2Constant, to 255.
inline constexpr float kProbabilityFactor = 60.75F;

// With Arithmetic::kTrained, a span's largest weight is this.
inline constexpr float kMaxAttentionWeight = 255;

// The orthonormal Hadamard transform mixes blocks of this many elements.
inline constexpr int kHadamardSize = 64;
inline constexpr float kHadamardFactor = 0.125F;

// The sampler's integer weight of the largest logit.
inline constexpr float kMaxSamplingWeight = 0x1p24F;

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ARITHMETIC_H_
