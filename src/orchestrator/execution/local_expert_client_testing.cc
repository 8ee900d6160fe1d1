#include "orchestrator/execution/local_expert_client_testing.h"

#include "base/status_testing.h"

namespace moeserve {

void LocalExpertClient::CallExperts(std::shared_ptr<ExpertBatch> batch,
                                    Handlers handlers) {
  const ExpertRowLayout layout(model_.config());
  const size_t output_size = layout.output_byte_size();
  std::byte* next_output =
      batch->result_buffers
          .emplace_back(batch->row_count * layout.slot_count() * output_size)
          .data();
  batch->results.resize(batch->row_count);
  for (int row = 0; row < batch->row_count; ++row) {
    const ExpertInput input = layout.GetInput(batch->inputs.data(), row);
    const QuantizedVector* activation = &input.activation;
    for (int slot = 0; slot < layout.slot_count(); ++slot) {
      auto* output = reinterpret_cast<QuantizedVector*>(next_output);
      next_output += output_size;
      ASSERT_OK(model_.experts->Execute(batch->layer, input.experts[slot],
                                        {&activation, 1}, {&output, 1}));
      batch->results[row].outputs[slot] = output;
      ++expert_call_count_;
    }
  }
  pending_calls_.push_back({std::move(batch), std::move(handlers)});
}

}  // namespace moeserve
