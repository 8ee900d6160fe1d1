#include "bench/simulation/simulated_host.h"

#include <algorithm>
#include <cmath>

#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {

SimulatedHost::SimulatedHost(const BlockLayout& layout,
                             const SimulatedHostOptions& options)
    : layout_(layout), options_(options), blocks_(layout.layer_count) {
  report_.set_idle_timeout_seconds(ToSeconds(options.idle_timeout));
  for (int layer = 0; layer < layout.layer_count; ++layer) {
    report_.add_layers()->set_layer(layer);
    for (const ExpertMask experts : layout.ListBlocks()) {
      blocks_[layer].push_back({layer, experts});
    }
  }
}

bool SimulatedHost::CallExpert(int layer, int expert, uint64_t call_count,
                               double message_count, TimePoint now) {
  Block& block = blocks_[layer][expert / layout_.block_size];
  block.use_time = now;
  wire::LayerReport& layer_report = *report_.mutable_layers(layer);
  if ((GetResidentExperts(layer_report) & block.experts) == 0) {
    StartLoad(block, now);
    return false;
  }
  auto& counts = *layer_report.mutable_expert_call_counts();
  counts.Resize(layout_.expert_count, 0);
  counts[expert] += call_count;
  report_.set_expert_calls_total(report_.expert_calls_total() + call_count);
  step_call_count_ += call_count;
  const double request_count = std::clamp<double>(message_count, 1, call_count);
  layer_report.set_requested_experts_total(
      layer_report.requested_experts_total() + std::llround(request_count));
  step_invocation_count_ += request_count;
  return true;
}

void SimulatedHost::ApplyDirective(const wire::HostDirective& directive,
                                   TimePoint now) {
  for (const wire::BlockSet& set : directive.prewarm()) {
    for (Block& block : blocks_[set.layer()]) {
      if ((block.experts & GetExperts(set)) != 0 && StartLoad(block, now)) {
        block.use_time = now - FromSeconds(set.idle_seconds());
      }
    }
  }
  for (const wire::BlockSet& set : directive.retain()) {
    for (Block& block : blocks_[set.layer()]) {
      if ((block.experts & GetExperts(set)) == 0) continue;
      block.use_time =
          std::max(block.use_time, now - FromSeconds(set.idle_seconds()));
    }
  }
  for (const wire::BlockSet& set : directive.release()) {
    for (const Block& block : blocks_[set.layer()]) {
      if ((block.experts & GetExperts(set)) != 0 &&
          block.load_time <= now - options_.idle_timeout) {
        Release(block);
      }
    }
  }
}

void SimulatedHost::FinishStep(Duration step, TimePoint now) {
  const double seconds = ToSeconds(step);
  double budget_bytes = options_.load_bytes_per_second * seconds;
  while (!load_queue_.empty() && budget_bytes > 0) {
    const Block& block = *load_queue_.front();
    const double missing_bytes =
        layout_.GetByteCount(block.experts) - queue_head_loaded_bytes_;
    const double bytes = std::min(budget_bytes, missing_bytes);
    budget_bytes -= bytes;
    queue_head_loaded_bytes_ += bytes;
    report_.set_loaded_bytes_total(report_.loaded_bytes_total() + bytes);
    if (bytes < missing_bytes) break;
    wire::LayerReport& layer = *report_.mutable_layers(block.layer);
    SetLoadingExperts(GetLoadingExperts(layer) & ~block.experts, layer);
    SetResidentExperts(GetResidentExperts(layer) | block.experts, layer);
    queue_head_loaded_bytes_ = 0;
    load_queue_.pop_front();
  }
  report_.set_load_seconds_total(report_.loaded_bytes_total() /
                                 options_.load_bytes_per_second);

  uint64_t resident_bytes = 0;
  for (const wire::LayerReport& layer : report_.layers()) {
    if (GetResidentExperts(layer) == 0) continue;
    for (const Block& block : blocks_[layer.layer()]) {
      if (now - block.use_time >= options_.idle_timeout) Release(block);
    }
    resident_bytes += layout_.GetByteCount(GetResidentExperts(layer));
  }
  report_.set_resident_bytes(resident_bytes);
  report_.set_resident_byte_seconds_total(
      report_.resident_byte_seconds_total() + resident_bytes * seconds);

  // A host that cannot keep up merges queued batches. Nothing limits the calls,
  // so beyond that its busy time exceeds the step.
  const double row_capacity =
      seconds * options_.thread_count / options_.call_seconds;
  const double invocation_count =
      std::clamp((row_capacity - step_call_count_) / kWeightStreamingRowCount,
                 0.0, step_invocation_count_);
  const double row_count =
      step_call_count_ + kWeightStreamingRowCount * invocation_count;
  report_.set_expert_invocations_total(report_.expert_invocations_total() +
                                       invocation_count);
  report_.set_busy_seconds_total(report_.busy_seconds_total() +
                                 seconds * row_count / row_capacity);
  step_call_count_ = 0;
  step_invocation_count_ = 0;
}

bool SimulatedHost::StartLoad(Block& block, TimePoint now) {
  wire::LayerReport& layer = *report_.mutable_layers(block.layer);
  if (((GetResidentExperts(layer) | GetLoadingExperts(layer)) &
       block.experts) != 0) {
    return false;
  }
  if (block.load_time > now - options_.idle_timeout) ++repeated_load_count_;
  block.load_time = now;
  SetLoadingExperts(GetLoadingExperts(layer) | block.experts, layer);
  report_.set_block_loads_total(report_.block_loads_total() + 1);
  load_queue_.push_back(&block);
  return true;
}

void SimulatedHost::Release(const Block& block) {
  wire::LayerReport& layer = *report_.mutable_layers(block.layer);
  SetResidentExperts(GetResidentExperts(layer) & ~block.experts, layer);
}

}  // namespace moeserve
