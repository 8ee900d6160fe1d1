#ifndef MOESERVE_MODEL_EXPERT_ROW_H_
#define MOESERVE_MODEL_EXPERT_ROW_H_

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "model/config.h"
#include "model/kernels/quantized_vector.h"

namespace moeserve {

// A view of one record: the input of one token to the experts of one layer.
struct ExpertInput {
  // In `experts`, marks a slot that another host computes.
  static constexpr uint8_t kNoExpert = 0xff;

  std::span<uint8_t> experts;  // One for each slot; ascending.
  std::span<float> gates;      // One for each slot.
  QuantizedVector& activation;
};

// The layout of a model's records, in memory and on the network. An input is
// the expert indices, padded to 4 bytes, the gates and the activation. An
// output is a QuantizedVector. Both are 4-byte aligned.
class ExpertRowLayout {
 public:
  explicit ExpertRowLayout(const ModelConfig& config)
      : slot_count_(config.experts_per_token),
        gates_offset_((slot_count_ + 3) / 4 * 4),
        activation_offset_(gates_offset_ + slot_count_ * sizeof(float)),
        input_byte_size_(activation_offset_ +
                         QuantizedVector::GetByteSize(config.hidden_size)),
        output_byte_size_(QuantizedVector::GetByteSize(config.hidden_size)) {}

  int slot_count() const { return slot_count_; }
  size_t input_byte_size() const { return input_byte_size_; }
  size_t output_byte_size() const { return output_byte_size_; }

  // `records` holds contiguous inputs.
  ExpertInput GetInput(std::byte* records, size_t row_index) const {
    std::byte* const record = records + row_index * input_byte_size_;
    return {{reinterpret_cast<uint8_t*>(record), slot_count_},
            {reinterpret_cast<float*>(record + gates_offset_), slot_count_},
            *reinterpret_cast<QuantizedVector*>(record + activation_offset_)};
  }

  // Returns GetInput() with zero padding, for the writer of a record.
  ExpertInput InitializeInput(std::byte* records, size_t row_index) const {
    std::fill_n(records + row_index * input_byte_size_ + gates_offset_ - 4, 4,
                std::byte{0});
    return GetInput(records, row_index);
  }

 private:
  uint32_t slot_count_;
  uint32_t gates_offset_;
  uint32_t activation_offset_;
  uint32_t input_byte_size_;
  uint32_t output_byte_size_;
};

// The experts' answer to one ExpertInput. Points to memory owned elsewhere.
struct ExpertResult {
  // The gated sum, if one host computed all experts; otherwise null.
  const QuantizedVector* combined = nullptr;
  // If `combined` is null, the output of each slot of ExpertInput::experts.
  std::array<const QuantizedVector*, kMaxExpertsPerToken> outputs{};
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_EXPERT_ROW_H_
