#include "orchestrator/execution/segment.h"

#include <algorithm>
#include <utility>

namespace moeserve {

int Segment::GetNextEnd(const Sequence& sequence) {
  return std::min(sequence.tokens.size(),
                  RoundUp(sequence.scheduled_count + 1, kKvPagePositionCount));
}

Segment::Segment(std::shared_ptr<Sequence> owner, const Decoder& decoder,
                 const CostModel& cost_model, Priority priority)
    : sequence(std::move(owner)),
      begin(sequence->scheduled_count),
      end(GetNextEnd(*sequence)),
      samples_token(end == sequence->tokens.size()),
      local_cost(cost_model.GetTaskSeconds(priority, GetLoad())),
      tokens(sequence->tokens.begin() + begin, sequence->tokens.begin() + end) {
  sequence->scheduled_count = end;
  sequence->page_table.AllocatePositions(end);

  const size_t residual_line_count = DivideRoundingUp(
      decoder.config().hidden_size * sizeof(float), sizeof(CacheLine));
  const size_t line_count =
      residual_line_count + decoder.GetQueryByteSize() / sizeof(CacheLine);
  row_storage_ =
      std::make_unique_for_overwrite<CacheLine[]>(row_count() * line_count);
  rows.reserve(row_count());
  for (int index = 0; index < row_count(); ++index) {
    CacheLine* lines = &row_storage_[index * line_count];
    rows.push_back({.residual = reinterpret_cast<float*>(lines),
                    .query = lines[residual_line_count].bytes,
                    .kv_pages = sequence->page_table.addresses(),
                    .position = begin + index});
  }
}

}  // namespace moeserve
