#ifndef MOESERVE_MODEL_REFERENCE_REFERENCE_SEQUENCE_H_
#define MOESERVE_MODEL_REFERENCE_REFERENCE_SEQUENCE_H_

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/mapped_memory.h"
#include "model/reference/reference_model.h"

namespace moeserve {

// One token sequence and its KV cache, computed on the calling thread.
class ReferenceSequence {
 public:
  // `model` must outlive the sequence, which can hold `capacity` tokens.
  static absl::StatusOr<ReferenceSequence> Create(const ReferenceModel& model,
                                                  size_t capacity);

  // Runs `tokens` through the layers as one batch. Only the last `output_count`
  // of them visit the experts of the last layer, and so have logits.
  absl::Status Append(std::span<const TokenId> tokens, size_t output_count);

  // Returns the [count, vocabulary_size] logits of the latest Append(), from
  // its output `first_output`. They are valid until the next call.
  std::span<const float> ComputeLogits(size_t first_output, size_t count);

  // Forgets the tokens after the first `length`.
  void Truncate(size_t length) { length_ = length; }

  int64_t expert_call_count() const { return expert_call_count_; }

 private:
  ReferenceSequence(const ReferenceModel& model, size_t capacity,
                    MappedMemory memory);

  // Adds the experts of `layer` to `rows`, whose inputs are `expert_inputs_`.
  absl::Status RunExperts(int layer, std::span<const TokenRow> rows);

  ExpertInput GetExpertInput(size_t row);
  QuantizedVector* GetExpertOutput(size_t row, int slot);

  const ReferenceModel* model_;
  size_t capacity_;
  size_t length_ = 0;
  int64_t expert_call_count_ = 0;
  MappedMemory memory_;  // The KV pages, followed by `queries_`.
  std::vector<std::byte*> kv_pages_;
  std::byte* queries_;

  // The state of the latest batch.
  std::vector<float> residuals_;
  std::vector<TokenRow> rows_;
  std::span<const TokenRow> output_rows_;
  std::vector<std::byte> expert_inputs_;
  std::vector<std::byte> expert_outputs_;
  std::vector<float> logits_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_REFERENCE_SEQUENCE_H_
