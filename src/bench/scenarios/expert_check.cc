#include "bench/scenarios/expert_check.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/mapped_memory.h"
#include "base/status_macros.h"
#include "model/kernels/expert.h"

namespace moeserve::bench {
namespace {

struct CheckedRow {
  const ExpertInput* input;
  const ExpertResult* result;
  std::array<QuantizedVector*, kExpertsPerToken> outputs;
};

absl::Status ComputeOutputs(const ExpertStore& store, int layer,
                            std::span<const CheckedRow> rows) {
  const ModelConfig& config = store.config();
  ASSIGN_OR_RETURN(const MappedMemory weights,
                   MappedMemory::Reserve(store.GetExpertByteSize(),
                                         MappedMemory::PageSize::kSmall));
  for (int expert = 0; expert < config.expert_count; ++expert) {
    std::vector<const QuantizedVector*> inputs;
    std::vector<QuantizedVector*> outputs;
    for (const CheckedRow& row : rows) {
      for (int slot = 0; slot < kExpertsPerToken; ++slot) {
        if (row.input->experts[slot] != expert) continue;
        inputs.push_back(&row.input->activation);
        outputs.push_back(row.outputs[slot]);
      }
    }
    if (inputs.empty()) continue;
    RETURN_IF_ERROR(store.ReadExpert(
        layer, expert, {weights.data(), store.GetExpertByteSize()}));
    RunExpert({config.hidden_size, config.intermediate_size}, weights.data(),
              inputs, outputs);
  }
  return absl::OkStatus();
}

// Overwrites the row's first output.
bool IsResultCorrect(int hidden_size, const CheckedRow& row) {
  const auto is_equal = [&](const QuantizedVector* left,
                            const QuantizedVector* right) {
    return std::memcmp(left, right,
                       QuantizedVector::GetByteSize(hidden_size)) == 0;
  };
  if (row.result->combined == nullptr) {
    return std::ranges::equal(row.outputs, row.result->outputs, is_equal);
  }
  CombineExpertOutputs(hidden_size, row.outputs, row.input->gates,
                       row.outputs[0]);
  return is_equal(row.outputs[0], row.result->combined);
}

}  // namespace

absl::StatusOr<int> CountWrongRows(
    const ExpertStore& store,
    std::span<const std::shared_ptr<ExpertBatch>> batches) {
  const int hidden_size = store.config().hidden_size;
  const size_t vector_size = QuantizedVector::GetByteSize(hidden_size);
  std::vector<SharedBuffer> buffers;
  std::vector<CheckedRow> rows;
  for (const std::shared_ptr<ExpertBatch>& batch : batches) {
    std::byte* next_output =
        buffers.emplace_back(vector_size * kExpertsPerToken * batch->row_count)
            .data();
    for (int index = 0; index < batch->row_count; ++index) {
      CheckedRow& row = rows.emplace_back(
          CheckedRow{reinterpret_cast<const ExpertInput*>(
                         batch->inputs.data() +
                         index * ExpertInput::GetByteSize(hidden_size)),
                     &batch->results[index]});
      for (QuantizedVector*& output : row.outputs) {
        output = reinterpret_cast<QuantizedVector*>(next_output);
        next_output += vector_size;
      }
    }
  }
  RETURN_IF_ERROR(ComputeOutputs(store, batches.front()->layer, rows));
  return std::ranges::count_if(rows, [&](const CheckedRow& row) {
    return !IsResultCorrect(hidden_size, row);
  });
}

}  // namespace moeserve::bench
