#include "bench/single_process/in_process_experts.h"

#include <boost/asio/post.hpp>
#include <numeric>
#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "expert_host/layer_batch.h"
#include "model/expert_store.h"

namespace moeserve {

absl::StatusOr<std::unique_ptr<InProcessExperts>> InProcessExperts::Load(
    boost::asio::io_context& event_loop,
    const std::filesystem::path& model_directory,
    const ThreadOptions& threads) {
  ASSIGN_OR_RETURN(const auto store, ExpertStore::Open(model_directory));
  const ModelConfig& config = store->config();
  ASSIGN_OR_RETURN(WeightArena arena,
                   WeightArena::Create(config, store->GetExpertByteSize()));
  for (int layer = 0; layer < config.layer_count; ++layer) {
    arena.Commit(layer,
                 ~ExpertMask{0} >> (kMaxExpertCount - config.expert_count));
  }
  for (int layer = 0; layer < config.layer_count; ++layer) {
    for (int expert = 0; expert < config.expert_count; ++expert) {
      RETURN_IF_ERROR(
          store->ReadExpert(layer, expert, arena.GetWeights(layer, expert)));
    }
  }
  return std::unique_ptr<InProcessExperts>(
      new InProcessExperts(event_loop, config, std::move(arena), threads));
}

InProcessExperts::InProcessExperts(boost::asio::io_context& event_loop,
                                   const ModelConfig& config, WeightArena arena,
                                   const ThreadOptions& threads)
    : event_loop_(event_loop),
      shape_{config.hidden_size, config.intermediate_size},
      layout_(config),
      arena_(std::move(arena)),
      pool_(threads, "expert") {}

void InProcessExperts::CallExperts(std::shared_ptr<ExpertBatch> batch,
                                   Handlers handlers) {
  const size_t output_size = layout_.output_byte_size();
  std::byte* outputs =
      batch->result_buffers.emplace_back(batch->row_count * output_size).data();
  std::vector<BatchRow> rows;
  rows.reserve(batch->row_count);
  batch->results.resize(batch->row_count);
  for (int row = 0; row < batch->row_count; ++row) {
    rows.push_back({layout_.GetInput(batch->inputs.data(), row),
                    outputs + row * output_size});
    batch->results[row].combined =
        reinterpret_cast<const QuantizedVector*>(rows[row].output);
  }
  const auto computation = std::make_shared<LayerBatch>(
      shape_, arena_, batch->layer, std::move(rows), pool_.worker_count(),
      batch->priority);
  call_count_ += computation->GetExpertCallCount();
  invocation_count_ += computation->GetInvocationCount();

  const auto report_rows = [batch, handlers = std::move(handlers)] {
    std::vector<int> row_indices(batch->row_count);
    std::iota(row_indices.begin(), row_indices.end(), 0);
    handlers.on_rows_complete(row_indices);
  };
  const auto combine_outputs = [this, computation, report_rows,
                                priority = batch->priority](Duration) {
    pool_.SubmitFirst(
        {computation->GetCombineTaskCount(),
         [computation](int index) { computation->CombineOutputs(index); },
         [this, report_rows](Duration) {
           boost::asio::post(event_loop_, report_rows);
         },
         priority});
  };
  pool_.Submit({computation->PrepareExpertTasks(),
                [computation](int index) { computation->RunExperts(index); },
                combine_outputs, batch->priority});
}

}  // namespace moeserve
