#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_SEGMENT_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_SEGMENT_H_

#include <memory>
#include <span>
#include <vector>

#include "model/decoder.h"
#include "orchestrator/execution/pass_delays.h"
#include "orchestrator/execution/sequence.h"
#include "orchestrator/expert_client/expert_client.h"
#include "orchestrator/scheduling/cost_model.h"

namespace moeserve {

// Consecutive positions of one sequence that pass through the layers together:
// one decode token, or a prefill chunk. A segment stays within one KV page, so
// it never writes a page that an earlier segment is reading.
struct Segment {
  // Returns the end of the next segment of `sequence`.
  static int GetNextEnd(const Sequence& sequence);

  // Takes the next unscheduled positions of `owner`.
  Segment(std::shared_ptr<Sequence> owner, const Decoder& decoder,
          const CostModel& cost_model, Priority priority);

  int row_count() const { return end - begin; }
  RowLoad GetLoad() const { return RowLoad::FromRange(begin, end); }

  // Returns how many rows, counted from the last, need attention and experts.
  // Those of the last layer matter only for logits.
  int GetRoutedRowCount(bool is_last_layer) const {
    return is_last_layer && !scores_prompt ? static_cast<int>(samples_token)
                                           : row_count();
  }

  const std::shared_ptr<Sequence> sequence;
  const KvCache::PagePin page_pin{sequence->page_table};
  const int begin;
  const int end;
  const bool samples_token;  // Its last position is the sequence's last.
  const bool scores_prompt = sequence->IsScoringPrompt();
  const double local_cost;  // Predicted seconds of tasks per layer.

  int64_t launch_index = 0;  // Equal for segments that were launched together.
  TimePoint launch_time;
  std::unique_ptr<PassDelays> delays;  // Null unless a decode layer was slow.
  // In prefill, by a clock that stops while calls wait for block loads.
  TimePoint predicted_end_time;

  // The rows of the most recent expert call, and the index of the first one.
  std::shared_ptr<const ExpertBatch> batch;
  int batch_row_index = 0;

  std::vector<TokenId> tokens;
  std::vector<TokenRow> rows;
  SampledToken sampled_token;

 private:
  struct alignas(64) CacheLine {
    std::byte bytes[64];
  };

  std::unique_ptr<CacheLine[]> row_storage_;
};

using SegmentList = std::vector<std::unique_ptr<Segment>>;

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_SEGMENT_H_
