#ifndef MOESERVE_KERNELS_ATTENTION_PREFETCHER_H_
#define MOESERVE_KERNELS_ATTENTION_PREFETCHER_H_

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/attention_schedule.h"
#include "kernels/layout.h"

namespace moeserve {

// Prefetches the KV blocks of a schedule in the order of their use,
// across spans, KV heads and sequences. The pace is even over its arithmetic,
// so memory works ahead while the kernel computes on cached blocks.
class KvPrefetcher {
 public:
  // Prefetches in a fraction of the steps of the kernel's inner loops, which
  // keeps memory and arithmetic busy at the same time.
  class Pace {
   public:
    // `rate` is that fraction times 2^32.
    Pace(KvPrefetcher* prefetcher, uint32_t rate)
        : prefetcher_(prefetcher), rate_(rate) {}

    [[gnu::always_inline]] void Step() {
      if (__builtin_add_overflow(phase_, rate_, &phase_))
        prefetcher_->PrefetchLines();
    }

    [[gnu::always_inline]] void TakeSteps(uint64_t step_count) {
      const uint64_t phase = phase_ + step_count * rate_;
      phase_ = static_cast<uint32_t>(phase);
      for (uint64_t count = phase >> 32; count > 0; --count)
        [[unlikely]] prefetcher_->PrefetchLines();
    }

   private:
    KvPrefetcher* prefetcher_;
    uint32_t rate_;
    uint32_t phase_ = UINT32_MAX;
  };

  // Loads the first blocks. `schedule` has a visit, and outlives this object.
  KvPrefetcher(const AttentionSchedule& schedule, int head_size);

  // Returns the pace for the next visit of the schedule. Each row must take at
  // most `steps_per_page` steps per page.
  Pace StartVisit(const AttentionSchedule::Visit& visit, int steps_per_page);

 private:
  // This many blocks form a group and are prefetched in parallel,
  // because DRAM serves several scattered streams faster than one.
  static constexpr int kStreamCount = AttentionSchedule::kBlockGroupSize;

  [[gnu::always_inline]] void PrefetchLines() {
#pragma GCC unroll 4
    for (int stream = 0; stream < kStreamCount; ++stream)
      __builtin_prefetch(group_[stream] + offset_);
    offset_ += kCacheLineSize;
    if (offset_ == block_size_) [[unlikely]] {
      offset_ = 0;
      group_ += kStreamCount;
    }
  }

  const std::span<const std::byte* const> blocks_;
  const size_t block_size_;
  size_t used_block_count_ = 0;  // By the visits that have started.
  uint64_t remaining_work_;      // Of the other visits.
  // The next lines to prefetch are at `offset_` in the blocks of `group_`.
  const std::byte* const* group_;
  size_t offset_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_KERNELS_ATTENTION_PREFETCHER_H_
