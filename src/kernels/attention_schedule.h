#ifndef MOESERVE_KERNELS_ATTENTION_SCHEDULE_H_
#define MOESERVE_KERNELS_ATTENTION_SCHEDULE_H_

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/attention.h"

namespace moeserve {

// The order in which ComputeAttention() visits the spans of the KV cache.
//
// A run is adjacent rows of one sequence. All of them visit a span while it is
// in cache. The visits of two batches alternate in proportion to their
// arithmetic, so that any short interval has the mean ratio of arithmetic to
// memory reads.
class AttentionSchedule {
 public:
  // Bounds the scratch memory of a run.
  static constexpr int kMaxRunRowCount = 64;
  // blocks() has a multiple of this many elements.
  static constexpr int kBlockGroupSize = 4;

  // Rows [first_row, end_row) of `run` attend to one span of one KV head.
  struct Visit {
    std::span<const AttentionRow> run;
    int batch_index;
    int first_row;
    int end_row;
    int kv_head;
    int first_page;
    int page_count;
    // The trailing pages that are not in cache from an earlier visit.
    int uncached_page_count;
    bool starts_run = false;
    bool ends_run = false;

    int GetWork() const { return (end_row - first_row) * page_count; }
  };

  // Replaces the schedule.
  void Plan(AttentionShape shape, std::span<const AttentionBatch> batches);

  // The runs of one batch are in order, and do not overlap.
  std::span<const Visit> visits() const { return visits_; }
  // The KvBlock of each uncached page, in the order of visits().
  std::span<const std::byte* const> blocks() const { return blocks_; }
  int64_t total_work() const { return total_work_; }

 private:
  std::array<std::vector<Visit>, kMaxAttentionBatchCount> batch_visits_;
  std::vector<Visit> merged_visits_;
  std::span<const Visit> visits_;
  std::vector<const std::byte*> blocks_;
  int64_t total_work_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_KERNELS_ATTENTION_SCHEDULE_H_
