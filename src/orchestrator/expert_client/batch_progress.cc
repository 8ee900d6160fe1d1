#include "orchestrator/expert_client/batch_progress.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/prefetch.h"

namespace moeserve {
namespace {

constexpr int kPrefetchRowCount = 16;

// std::popcount is a library call in a build for every x86-64 CPU.
bool IsWholeRow(const RowRequest& request, const ExpertRowLayout& layout) {
  ExpertMask experts = request.experts;
  for (int slot = 1; slot < layout.slot_count(); ++slot) experts &= experts - 1;
  return experts != 0;
}

}  // namespace

BatchProgress::BatchProgress(std::shared_ptr<ExpertBatch> batch,
                             const ExpertRowLayout& layout)
    : batch_(std::move(batch)),
      layout_(layout),
      missing_experts_(batch_->row_count),
      incomplete_row_count_(batch_->row_count) {
  batch_->results.assign(batch_->row_count, {});
  for (int row_index = 0; row_index < batch_->row_count; ++row_index) {
    // Other cores wrote the rows, and the checksum reads all of them next.
    const int next_index =
        std::min(row_index + kPrefetchRowCount, batch_->row_count - 1);
    Prefetch(batch_->inputs.data() + next_index * layout.input_byte_size(),
             layout.input_byte_size());
    missing_experts_[row_index] = GetInputExperts(GetInput(row_index));
  }
}

RowRequests BatchProgress::ListAllRows() const {
  RowRequests requests(batch_->row_count);
  for (int row_index = 0; row_index < batch_->row_count; ++row_index) {
    requests[row_index] = {row_index, missing_experts_[row_index]};
  }
  return requests;
}

RowRequests BatchProgress::SelectMissing(
    std::span<const RowRequest> requests) const {
  RowRequests missing;
  for (const auto [row_index, experts] : requests) {
    const ExpertMask missing_experts = experts & missing_experts_[row_index];
    if (missing_experts != 0) missing.push_back({row_index, missing_experts});
  }
  return missing;
}

SharedBuffer BatchProgress::GetCallInputs(
    std::span<const RowRequest> requests) const {
  const size_t input_size = layout_.input_byte_size();
  const int first_row_index = requests[0].row_index;
  int next_row_index = first_row_index;
  if (std::ranges::all_of(requests, [&](const RowRequest& request) {
        return request.row_index == next_row_index++ &&
               IsWholeRow(request, layout_);
      })) {
    return batch_->inputs.Slice(first_row_index * input_size,
                                requests.size() * input_size);
  }
  SharedBuffer inputs(requests.size() * input_size);
  std::byte* destination = inputs.data();
  for (const auto [row_index, experts] : requests) {
    std::memcpy(destination, batch_->inputs.data() + row_index * input_size,
                input_size);
    for (uint8_t& expert : layout_.GetInput(destination, 0).experts) {
      if ((experts & MakeExpertMask(expert)) == 0) {
        expert = ExpertInput::kNoExpert;
      }
    }
    destination += input_size;
  }
  return inputs;
}

std::vector<int> BatchProgress::StoreResults(
    std::span<const RowRequest> requests, const ExpertReply& reply) {
  batch_->result_buffers.push_back(reply.payload);
  const std::byte* next_vector = reply.vectors.data();
  const auto take_vector = [&] {
    return reinterpret_cast<const QuantizedVector*>(
        std::exchange(next_vector, next_vector + layout_.output_byte_size()));
  };
  std::vector<int> completed_rows;
  completed_rows.reserve(requests.size());
  for (const RowRequest& request : requests) {
    ExpertMask& missing = missing_experts_[request.row_index];
    ExpertResult& result = batch_->results[request.row_index];
    if (IsWholeRow(request, layout_)) {
      const QuantizedVector* combined = take_vector();
      if (missing != 0) result.combined = combined;
    } else {
      const ExpertInput input = GetInput(request.row_index);
      for (int slot = 0; slot < layout_.slot_count(); ++slot) {
        const ExpertMask expert = MakeExpertMask(input.experts[slot]);
        if ((request.experts & expert) == 0) continue;
        const QuantizedVector* output = take_vector();
        if ((missing & expert) != 0) result.outputs[slot] = output;
      }
    }
    if (missing != 0 && IsSubset(missing, request.experts)) {
      completed_rows.push_back(request.row_index);
    }
    missing &= ~request.experts;
  }
  incomplete_row_count_ -= completed_rows.size();
  return completed_rows;
}

ExpertInput BatchProgress::GetInput(int row_index) const {
  return layout_.GetInput(batch_->inputs.data(), row_index);
}

absl::StatusOr<RowRequests> TakeAnsweredRows(const ExpertReply& reply,
                                             const ExpertRowLayout& layout,
                                             std::span<RowRequest> requests) {
  RowRequests answered;
  answered.reserve(reply.row_indices.size());
  size_t vector_count = 0;
  for (const uint16_t index : reply.row_indices) {
    if (index >= requests.size() || requests[index].experts == 0) {
      return absl::DataLossError(
          absl::StrCat("reply row must be an unanswered row of a call with ",
                       requests.size(), " rows; got ", index));
    }
    answered.push_back(requests[index]);
    vector_count += IsWholeRow(requests[index], layout)
                        ? 1
                        : CountExperts(requests[index].experts);
  }
  const size_t expected_size = vector_count * layout.output_byte_size();
  if (reply.header->outcome == RowOutcome::kComputed &&
      reply.vectors.size() != expected_size) {
    return absl::DataLossError(absl::StrCat("reply vectors must have ",
                                            expected_size, " bytes; got ",
                                            reply.vectors.size()));
  }
  for (const uint16_t index : reply.row_indices) requests[index].experts = 0;
  return answered;
}

}  // namespace moeserve
