#ifndef MOESERVE_PROTOCOL_SESSION_EXPERT_SIGNATURE_H_
#define MOESERVE_PROTOCOL_SESSION_EXPERT_SIGNATURE_H_

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "model/config.h"

namespace moeserve {

inline constexpr int kSignatureLayerCount = 4;
// Experts whose indices are equal modulo this count share an element.
inline constexpr int kSignatureExpertCount = 64;

// The calls of each expert at a few evenly spaced layers, as counts or as
// fractions of their sum.
using ExpertSignature =
    std::array<float, size_t{kSignatureLayerCount} * kSignatureExpertCount>;

// Returns the index of expert 0 of `layer`, if a signature covers that layer.
std::optional<int> GetSignatureOffset(int layer, int layer_count);

// Returns fractions that sum to 1, or zeros if all `counts` are zero.
ExpertSignature NormalizeSignature(ExpertSignature counts);

// Moves `mean` towards `sample` by the fraction `weight`.
void BlendSignature(const ExpertSignature& sample, float weight,
                    ExpertSignature& mean);

float ComputeDotProduct(const ExpertSignature& left,
                        const ExpertSignature& right);

// The wire format has one byte per element, relative to the largest.
std::string EncodeSignature(const ExpertSignature& signature);
// Returns fractions. Missing bytes count as zero, and excess ones are ignored.
ExpertSignature DecodeSignature(std::string_view bytes);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_EXPERT_SIGNATURE_H_
