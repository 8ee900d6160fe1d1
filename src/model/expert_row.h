#ifndef MOESERVE_MODEL_EXPERT_ROW_H_
#define MOESERVE_MODEL_EXPERT_ROW_H_

#include <array>
#include <cstddef>
#include <cstdint>

#include "model/config.h"
#include "model/kernels/quantized_vector.h"

namespace moeserve {

// The header of a variable-size record: the input of one token to the experts
// of one layer. Records have this layout in memory and on the network.
struct ExpertInput {
  // In `experts`, marks a slot that another host computes.
  static constexpr uint8_t kNoExpert = 0xff;

  static constexpr size_t GetByteSize(int hidden_size) {
    return sizeof(ExpertInput) + hidden_size;
  }

  std::array<uint8_t, kExpertsPerToken> experts;  // Ascending.
  std::array<float, kExpertsPerToken> gates;
  QuantizedVector activation;  // Its values follow the header.
};

// The experts' answer to one ExpertInput. Points to memory owned elsewhere.
struct ExpertResult {
  // The gated sum, if one host computed all experts; otherwise null.
  const QuantizedVector* combined = nullptr;
  // If `combined` is null, the output of each slot of ExpertInput::experts.
  std::array<const QuantizedVector*, kExpertsPerToken> outputs{};
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_EXPERT_ROW_H_
