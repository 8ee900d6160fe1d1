#include "model/kernels/panel_schedule.h"

#include "model/kernels/layout.h"

namespace moeserve {

PanelRange PanelRange::GetAll(ExpertShape shape) {
  return {0, GetPart(shape, {.is_down = true}).end};
}

PanelRange PanelRange::GetPart(ExpertShape shape, ExpertPart part) {
  const int gate_up_count = shape.intermediate_size / kPanelGateCount;
  if (part.is_down)
    return {gate_up_count, gate_up_count + shape.hidden_size / kPanelRowCount};
  return {part.GetBegin(shape) / kPanelGateCount,
          part.GetEnd(shape) / kPanelGateCount};
}

void PanelSchedule::Plan(ExpertShape shape,
                         std::span<const ExpertInvocation> invocations,
                         PanelRange range) {
  for (auto& queue : queues_) queue.clear();
  ranges_.clear();
  int64_t row_count = 0;
  int64_t batch_count = 0;
  for (const ExpertInvocation& invocation : invocations) {
    row_count += invocation.inputs.size();
    batch_count += DivideRoundingUp(invocation.inputs.size(), kMaxBatchSize);
  }
  // In units of 1 / batch_count rows.
  const auto count_rows_above_mean = [&](const ExpertInvocation& batch) {
    return std::ssize(batch.inputs) * batch_count - row_count;
  };
  for (auto [weights, inputs, outputs] : invocations) {
    while (!inputs.empty()) {
      const size_t size = GetPartSize(inputs.size(), kMaxBatchSize);
      const ExpertInvocation batch = {weights, inputs.first(size),
                                      outputs.first(size)};
      queues_[count_rows_above_mean(batch) < 0 && size <= kMaxRowCounts[1]]
          .push_back(batch);
      inputs = inputs.subspan(size);
      outputs = outputs.subspan(size);
    }
  }

  const int gate_up_panel_count = shape.intermediate_size / kPanelGateCount;
  const size_t min_distance =
      GetPanelByteSize(std::max(shape.hidden_size, shape.intermediate_size));
  const double distance_per_excess = 1.0 / std::max<int64_t>(row_count, 1);
  struct Cursor {
    size_t batch;
    uint16_t index;
    size_t offset;
  };
  const auto start_batch = [&](size_t batch) {
    return Cursor{batch, static_cast<uint16_t>(range.begin),
                  range.begin * GetPanelByteSize(shape.hidden_size)};
  };
  std::array<Cursor, kQueueCount> cursors = {start_batch(0), start_batch(0)};
  // The arithmetic so far beyond the mean for the same weights.
  int64_t excess = 0;
  panels_.resize(batch_count * (range.end - range.begin));
  for (Panel& panel : panels_) {
    const uint16_t queue =
        (excess > 0 && cursors[1].batch < queues_[1].size()) ||
        cursors[0].batch == queues_[0].size();
    Cursor& cursor = cursors[queue];
    const ExpertInvocation& batch = queues_[queue][cursor.batch];
    const uint32_t size = GetPanelByteSize(cursor.index < gate_up_panel_count
                                               ? shape.hidden_size
                                               : shape.intermediate_size);
    excess += count_rows_above_mean(batch) * size;
    const size_t distance = std::max<int64_t>(excess, 0) * distance_per_excess;
    panel = {batch.weights + cursor.offset, size, cursor.index, queue,
             min_distance + std::min(distance, kMaxPrefetchDistance)};
    if (!ranges_.empty() &&
        std::to_address(ranges_.back().end()) == panel.weights) {
      ranges_.back() = {ranges_.back().data(), ranges_.back().size() + size};
    } else {
      ranges_.emplace_back(panel.weights, size);
    }
    cursor.offset += size;
    if (++cursor.index == range.end) cursor = start_batch(cursor.batch + 1);
  }
}

}  // namespace moeserve
