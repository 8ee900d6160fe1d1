#ifndef MOESERVE_MODEL_CONFIG_H_
#define MOESERVE_MODEL_CONFIG_H_

#include <cstdint>
#include <string>

namespace moeserve {

using TokenId = int32_t;

inline constexpr int kExpertsPerToken = 4;

// A set of experts of one layer; bit `i` stands for expert `i`.
using ExpertMask = uint64_t;
inline constexpr int kMaxExpertCount = 64;

// The contents of config.json.
struct ModelConfig {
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
  // Identifies the weights, the tokenizer and the arithmetic version.
  uint64_t fingerprint = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_CONFIG_H_
