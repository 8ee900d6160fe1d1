#ifndef MOESERVE_MODEL_KERNELS_PANEL_SCHEDULE_H_
#define MOESERVE_MODEL_KERNELS_PANEL_SCHEDULE_H_

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "model/kernels/expert.h"

namespace moeserve {

// Larger calls are split into batches, which bounds the scratch memory.
inline constexpr int kMaxBatchSize = 60;

// Returns the size of the fewest, most even parts of at most `max_part_size`.
constexpr int GetPartSize(int size, int max_part_size) {
  return DivideRoundingUp(size, DivideRoundingUp(size, max_part_size));
}

// What one pass prefetches: it advances by `step_size` bytes in each step of
// its innermost loop.
struct PrefetchRange {
  const std::byte* address;
  size_t step_size;
};

// Panels [begin, end) of an expert. They count through the gate and up matrix,
// and then the down matrix.
struct PanelRange {
  static PanelRange GetAll(ExpertShape shape);
  static PanelRange GetPart(ExpertShape shape, ExpertPart part);

  int begin;
  int end;
};

// The order in which RunExperts() multiplies panels.
//
// A batch with few rows is bound by DRAM, and one with many by arithmetic. The
// batches form two queues, with many rows and with few, whose panels
// alternate so that any short interval has the mean ratio of arithmetic to
// weights. Weights are then prefetched at a constant rate.
class PanelSchedule {
 public:
  static constexpr int kQueueCount = 2;
  // The most rows of a batch in each queue. A batch with more than the second
  // hides its own weight reads, and would enlarge that queue's scratch memory.
  static constexpr std::array<int, kQueueCount> kMaxRowCounts = {kMaxBatchSize,
                                                                 18};
  // Prefetched weights must stay in the L2 cache until they are used.
  static constexpr size_t kMaxPrefetchDistance = 256 << 10;

  struct Panel {
    const std::byte* weights;
    uint32_t size;
    uint16_t index;  // See PanelRange.
    uint16_t queue;
    // How many bytes after this panel should be prefetched when it ends.
    size_t prefetch_distance;
  };

  // Replaces the schedule.
  void Plan(ExpertShape shape, std::span<const ExpertInvocation> invocations,
            PanelRange range);

  // Each batch has 1 to kMaxRowCounts[queue] rows. Its panels are in ascending
  // order and follow those of the previous batch of `queue`.
  std::span<const ExpertInvocation> GetBatches(int queue) const {
    return queues_[queue];
  }
  std::span<const Panel> panels() const { return panels_; }
  // The weights of panels(), with adjacent ones merged.
  std::span<const std::span<const std::byte>> ranges() const { return ranges_; }

 private:
  std::array<std::vector<ExpertInvocation>, kQueueCount> queues_;
  std::vector<Panel> panels_;
  std::vector<std::span<const std::byte>> ranges_;
};

// Divides the weights of a schedule among the passes that prefetch them.
class WeightPrefetcher {
 public:
  // `schedule` has a panel, and outlives this object.
  explicit WeightPrefetcher(const PanelSchedule& schedule)
      : ranges_(schedule.ranges()), range_(ranges_[0]) {}

  // Starts the next panel of the schedule, whose passes have `step_count` steps
  // each. A step prefetches at most `max_step_size` bytes.
  void StartPanel(const PanelSchedule::Panel& panel, int pass_count,
                  int step_count, uint32_t max_step_size) {
    distance_ -= panel.size;
    while (distance_ < 0) {
      const std::span<const std::byte> late = Take(-distance_);
      Prefetch(late.data(), late.size());
    }
    target_distance_ = panel.prefetch_distance;
    remaining_pass_count_ = pass_count;
    step_count_ = step_count;
    max_pass_size_ = max_step_size * step_count;
  }

  // A pass prefetches contiguous weights, so a short one leaves more to the
  // panel's later passes. The next panel may have no arithmetic to hide them.
  PrefetchRange StartPass() {
    uint32_t size = std::max<ptrdiff_t>(0, target_distance_ - distance_);
    size /= remaining_pass_count_--;
    if (remaining_pass_count_ > 0 && range_.size() < size + size / 2)
      size = range_.size();
    const std::span<const std::byte> range =
        Take(std::min(size, max_pass_size_));
    return {
        range.data(),
        (static_cast<uint32_t>(range.size()) + step_count_ - 1) / step_count_};
  }

 private:
  // Returns the next contiguous weights, at most `size` bytes.
  std::span<const std::byte> Take(size_t size) {
    const std::span<const std::byte> taken =
        range_.first(std::min(size, range_.size()));
    range_ = range_.subspan(taken.size());
    distance_ += taken.size();
    if (range_.empty() && ranges_.size() > 1) {
      ranges_ = ranges_.subspan(1);
      range_ = ranges_[0];
    }
    return taken;
  }

  std::span<const std::span<const std::byte>> ranges_;
  std::span<const std::byte> range_;  // The rest of ranges_[0].
  ptrdiff_t distance_ = 0;  // The prefetched bytes after the current panel.
  ptrdiff_t target_distance_ = 0;  // For the end of the current panel.
  // Divisions of 32 bits are faster.
  uint32_t remaining_pass_count_ = 0;
  uint32_t step_count_ = 0;
  uint32_t max_pass_size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_PANEL_SCHEDULE_H_
