#ifndef MOESERVE_MODEL_CONFIG_H_
#define MOESERVE_MODEL_CONFIG_H_

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <vector>

#include "model/kernels/arithmetic.h"

namespace moeserve {

using TokenId = int32_t;

inline constexpr int kMaxExpertsPerToken = 8;
// The top-k of the seeded presets, which the simulators assume too.
inline constexpr int kPresetExpertsPerToken = 4;

// A set of experts of one layer; bit `i` stands for expert `i`. Messages carry
// it as two 64-bit halves.
using ExpertMask = __uint128_t;
inline constexpr int kMaxExpertCount = 128;

constexpr uint64_t GetLowHalf(ExpertMask experts) {
  return static_cast<uint64_t>(experts);
}
constexpr uint64_t GetHighHalf(ExpertMask experts) {
  return static_cast<uint64_t>(experts >> 64);
}
constexpr ExpertMask JoinHalves(uint64_t low, uint64_t high) {
  return ExpertMask{high} << 64 | low;
}

// std::popcount is a library call in a build for every x86-64 CPU.
constexpr int CountExperts(ExpertMask experts) {
  const uint64_t high = GetHighHalf(experts);
  return std::popcount(GetLowHalf(experts)) +
         (high == 0 ? 0 : std::popcount(high));
}

// Returns the lowest index in `experts`, or kMaxExpertCount if it is empty.
constexpr int GetFirstExpert(ExpertMask experts) {
  const uint64_t low = GetLowHalf(experts);
  return low != 0 ? std::countr_zero(low)
                  : 64 + std::countr_zero(GetHighHalf(experts));
}

// The extent of the RMSNorm of queries and keys, before their rotation.
enum class QueryKeyNorm { kNone, kPerHead, kPerProjection };

// The contents of config.json.
struct ModelConfig {
  bool IsImported() const { return arithmetic == Arithmetic::kTrained; }
  bool IsEndOfSequence(TokenId token) const {
    return token == eos_token ||
           std::ranges::count(other_eos_tokens, token) > 0;
  }

  std::string name;  // The `model` of the HTTP API, such as "moe-standard".
  int layer_count = 0;
  int expert_count = 0;  // Per layer; at most kMaxExpertCount.
  int hidden_size = 0;
  int intermediate_size = 0;
  int head_count = 0;
  int kv_head_count = 0;
  int head_size = 0;
  int vocabulary_size = 0;
  int context_length = 0;
  float rope_theta = 0;
  float norm_epsilon = 0;
  TokenId bos_token = 0;
  TokenId eos_token = 0;
  // Seeded models have the defaults of these.
  int experts_per_token = kPresetExpertsPerToken;
  Arithmetic arithmetic = Arithmetic::kSeeded;
  GateSoftmax gate_softmax = GateSoftmax::kOverSelected;
  QueryKeyNorm query_key_norm = QueryKeyNorm::kNone;
  std::vector<TokenId> other_eos_tokens;
  // Identifies the weights, the tokenizer and the arithmetic version.
  uint64_t fingerprint = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_CONFIG_H_
