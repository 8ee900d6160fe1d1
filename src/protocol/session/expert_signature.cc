#include "protocol/session/expert_signature.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace moeserve {

std::optional<int> GetSignatureOffset(int layer, int layer_count) {
  for (int index = 0; index < kSignatureLayerCount; ++index) {
    if (layer == (2 * index + 1) * layer_count / (2 * kSignatureLayerCount)) {
      return index * kSignatureExpertCount;
    }
  }
  return std::nullopt;
}

ExpertSignature NormalizeSignature(ExpertSignature counts) {
  const float sum = std::reduce(counts.begin(), counts.end());
  if (sum == 0) return counts;
  for (float& count : counts) count /= sum;
  return counts;
}

void BlendSignature(const ExpertSignature& sample, float weight,
                    ExpertSignature& mean) {
  for (size_t index = 0; index < mean.size(); ++index) {
    mean[index] += weight * (sample[index] - mean[index]);
  }
}

float ComputeDotProduct(const ExpertSignature& left,
                        const ExpertSignature& right) {
  return std::transform_reduce(left.begin(), left.end(), right.begin(), 0.0F);
}

std::string EncodeSignature(const ExpertSignature& signature) {
  const float max_value = std::ranges::max(signature);
  std::string bytes;
  if (max_value == 0) return bytes;
  for (const float value : signature) {
    bytes += static_cast<char>(std::lround(UINT8_MAX * value / max_value));
  }
  return bytes;
}

ExpertSignature DecodeSignature(std::string_view bytes) {
  ExpertSignature signature{};
  std::ranges::transform(bytes.substr(0, signature.size()), signature.begin(),
                         [](char byte) { return static_cast<uint8_t>(byte); });
  return NormalizeSignature(signature);
}

}  // namespace moeserve
