#include "model/reference/reference_sequence.h"

#include <fmt/format.h>

#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

absl::Status ValidateTokens(std::span<const TokenId> tokens,
                            int vocabulary_size) {
  for (const TokenId token : tokens) {
    if (token >= 0 && token < vocabulary_size) continue;
    return absl::InvalidArgumentError(fmt::format(
        "a token id must be in [0, {}]; got {}", vocabulary_size - 1, token));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ReferenceSequence> ReferenceSequence::Create(
    const ReferenceModel& model, size_t capacity) {
  const int context_length = model.config().context_length;
  if (capacity < 1 || capacity > context_length) {
    return absl::InvalidArgumentError(fmt::format(
        "the prompt and the output must total 1 to {} tokens; got {}",
        context_length, capacity));
  }
  const size_t byte_size =
      model.decoder->GetKvPageShape().GetArrayByteSize(
          DivideRoundingUp(capacity, kKvPagePositionCount)) +
      capacity * model.decoder->GetQueryByteSize();
  ASSIGN_OR_RETURN(
      MappedMemory memory,
      MappedMemory::Reserve(byte_size, MappedMemory::PageSize::kHuge));
  return ReferenceSequence(model, capacity, std::move(memory));
}

ReferenceSequence::ReferenceSequence(const ReferenceModel& model,
                                     size_t capacity, MappedMemory memory)
    : model_(&model), capacity_(capacity), memory_(std::move(memory)) {
  const KvPageShape shape = model.decoder->GetKvPageShape();
  while (kv_pages_.size() * kKvPagePositionCount < capacity)
    kv_pages_.push_back(memory_.data() + shape.GetPageOffset(kv_pages_.size()));
  queries_ = memory_.data() + shape.GetArrayByteSize(kv_pages_.size());
}

absl::Status ReferenceSequence::Append(std::span<const TokenId> tokens,
                                       size_t output_count) {
  const Decoder& decoder = *model_->decoder;
  const ModelConfig& config = decoder.config();
  RETURN_IF_ERROR(ValidateTokens(tokens, config.vocabulary_size));
  if (length_ + tokens.size() > capacity_) {
    return absl::OutOfRangeError(
        fmt::format("the sequence holds at most {} tokens; got {}", capacity_,
                    length_ + tokens.size()));
  }
  residuals_.resize(tokens.size() * config.hidden_size);
  const ExpertRowLayout layout(config);
  expert_inputs_.resize(tokens.size() * layout.input_byte_size());
  expert_outputs_.resize(tokens.size() * layout.slot_count() *
                         layout.output_byte_size());
  rows_.resize(tokens.size());
  for (size_t i = 0; i < tokens.size(); ++i) {
    rows_[i] = {.residual = &residuals_[i * config.hidden_size],
                .query = queries_ + i * decoder.GetQueryByteSize(),
                .kv_pages = kv_pages_.data(),
                .position = static_cast<int>(length_++)};
    decoder.EmbedToken(tokens[i], rows_[i].residual);
  }
  output_rows_ = std::span(rows_).last(output_count);

  for (int layer = 0; layer < config.layer_count; ++layer) {
    decoder.ProjectQkv(layer, rows_);
    const std::span<const TokenRow> rows =
        layer == config.layer_count - 1 ? output_rows_ : rows_;
    decoder.AttendAndRoute(layer, rows, expert_inputs_.data());
    RETURN_IF_ERROR(RunExperts(layer, rows));
  }
  return absl::OkStatus();
}

std::span<const float> ReferenceSequence::ComputeLogits(size_t first_output,
                                                        size_t count) {
  logits_.resize(count * model_->config().vocabulary_size);
  model_->decoder->ComputeLogits(output_rows_.subspan(first_output, count),
                                 logits_.data());
  return logits_;
}

absl::Status ReferenceSequence::RunExperts(int layer,
                                           std::span<const TokenRow> rows) {
  struct ExpertBatch {
    std::vector<const QuantizedVector*> inputs;
    std::vector<QuantizedVector*> outputs;
  };
  std::vector<ExpertBatch> batches(model_->config().expert_count);
  std::vector<ExpertResult> results(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) {
    const ExpertInput input = GetExpertInput(row);
    for (int slot = 0; slot < std::ssize(input.experts); ++slot) {
      ExpertBatch& batch = batches[input.experts[slot]];
      batch.inputs.push_back(&input.activation);
      batch.outputs.push_back(GetExpertOutput(row, slot));
      results[row].outputs[slot] = batch.outputs.back();
    }
  }
  for (size_t expert = 0; expert < batches.size(); ++expert) {
    const auto& [inputs, outputs] = batches[expert];
    if (inputs.empty()) continue;
    RETURN_IF_ERROR(model_->experts->Execute(layer, expert, inputs, outputs));
    expert_call_count_ += inputs.size();
  }
  for (size_t row = 0; row < rows.size(); ++row) {
    model_->decoder->AddExpertResult(GetExpertInput(row), results[row],
                                     rows[row].residual);
  }
  return absl::OkStatus();
}

ExpertInput ReferenceSequence::GetExpertInput(size_t row) {
  return ExpertRowLayout(model_->config()).GetInput(expert_inputs_.data(), row);
}

QuantizedVector* ReferenceSequence::GetExpertOutput(size_t row, int slot) {
  const ExpertRowLayout layout(model_->config());
  return reinterpret_cast<QuantizedVector*>(
      &expert_outputs_[(row * layout.slot_count() + slot) *
                       layout.output_byte_size()]);
}

}  // namespace moeserve
