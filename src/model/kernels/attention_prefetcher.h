#ifndef MOESERVE_MODEL_KERNELS_ATTENTION_PREFETCHER_H_
#define MOESERVE_MODEL_KERNELS_ATTENTION_PREFETCHER_H_

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/kernels/attention.h"
#include "model/kernels/layout.h"
#include "model/kernels/prefetch_level.h"

namespace moeserve {

// Adjacent rows of one sequence. All of them visit a span while it is in cache.
struct AttentionRun {
  std::span<const AttentionRow> rows;
  int position_count = 0;  // Of the longest row.
  // The leading positions, in whole pages, that an earlier run has read.
  int cached_position_count = 0;
};

// Prefetches the KV blocks of one attention call in the order of their use,
// across spans, KV heads and sequences. The pace is even over the call, so
// memory works ahead while the kernel computes on cached blocks.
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

    // Returns the first uncached block after the current span, or else the
    // last.
    const void* GetNextBlock() const {
      const auto& blocks = prefetcher_->blocks_;
      return blocks[std::min(prefetcher_->used_block_count_,
                             blocks.size() - 1)];
    }

   private:
    KvPrefetcher* prefetcher_;
    uint32_t rate_;
    uint32_t phase_ = UINT32_MAX;
  };

  // Starts a call with at least one run, and loads its first span.
  void Reset(AttentionShape shape, int layer,
             std::span<const AttentionRun> runs, CacheLevel level);

  // Returns the pace for the span of `run` that starts at position `begin`.
  // Call it for each run, KV head and span, in that order. Each row must take
  // at most `steps_per_page` steps per page.
  Pace StartSpan(const AttentionRun& run, int begin, int steps_per_page);

 private:
  // This many blocks form a group and are prefetched in parallel,
  // because DRAM serves several scattered streams faster than one.
  static constexpr int kStreamCount = 4;

  template <CacheLevel kLevel>
  [[gnu::always_inline]] void PrefetchStreams() const {
#pragma GCC unroll 4
    for (int stream = 0; stream < kStreamCount; ++stream)
      PrefetchLine<kLevel>(group_[stream] + offset_);
  }

  [[gnu::always_inline]] void PrefetchLines() {
    if (level_ == CacheLevel::kL2) {
      PrefetchStreams<CacheLevel::kL2>();
    } else {
      PrefetchStreams<CacheLevel::kL1>();
    }
    offset_ += kCacheLineSize;
    if (offset_ == block_size_) [[unlikely]] {
      offset_ = 0;
      group_ += kStreamCount;
    }
  }

  CacheLevel level_ = CacheLevel::kL1;
  // The uncached blocks, padded to whole groups.
  std::vector<const std::byte*> blocks_;
  size_t block_size_ = 0;
  size_t used_block_count_ = 0;  // By the spans that have started.
  // The sum, over the spans that have not started, of rows times pages.
  uint64_t remaining_work_ = 0;
  // The next lines to prefetch are at `offset_` in the blocks of `group_`.
  const std::byte* const* group_ = nullptr;
  size_t offset_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ATTENTION_PREFETCHER_H_
