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
  ExpertInput input;
  const ExpertResult* result;
  std::vector<QuantizedVector*> outputs;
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
      for (int slot = 0; slot < config.experts_per_token; ++slot) {
        if (row.input.experts[slot] != expert) continue;
        inputs.push_back(&row.input.activation);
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
bool IsResultCorrect(const ModelConfig& config, const CheckedRow& row) {
  const auto is_equal = [&](const QuantizedVector* left,
                            const QuantizedVector* right) {
    return std::memcmp(left, right,
                       ExpertRowLayout(config).output_byte_size()) == 0;
  };
  if (row.result->combined == nullptr) {
    return std::ranges::equal(
        row.outputs, std::span(row.result->outputs).first(row.outputs.size()),
        is_equal);
  }
  CombineExpertOutputs(config.hidden_size, row.outputs, row.input.gates,
                       row.outputs[0]);
  return is_equal(row.outputs[0], row.result->combined);
}

}  // namespace

absl::StatusOr<int> CountWrongRows(
    const ExpertStore& store,
    std::span<const std::shared_ptr<ExpertBatch>> batches) {
  const ExpertRowLayout layout(store.config());
  const size_t vector_size = layout.output_byte_size();
  std::vector<SharedBuffer> buffers;
  std::vector<CheckedRow> rows;
  for (const std::shared_ptr<ExpertBatch>& batch : batches) {
    std::byte* next_output =
        buffers
            .emplace_back(vector_size * layout.slot_count() * batch->row_count)
            .data();
    for (int index = 0; index < batch->row_count; ++index) {
      CheckedRow& row = rows.emplace_back(CheckedRow{
          layout.GetInput(batch->inputs.data(), index), &batch->results[index],
          std::vector<QuantizedVector*>(layout.slot_count())});
      for (QuantizedVector*& output : row.outputs) {
        output = reinterpret_cast<QuantizedVector*>(next_output);
        next_output += vector_size;
      }
    }
  }
  RETURN_IF_ERROR(ComputeOutputs(store, batches.front()->layer, rows));
  return std::ranges::count_if(rows, [&](const CheckedRow& row) {
    return !IsResultCorrect(store.config(), row);
  });
}

}  // namespace moeserve::bench
