#include "model/kernels/attention_prefetcher.h"

#include <algorithm>

#include "base/mapped_memory.h"
#include "model/kernels/arithmetic.h"

namespace moeserve {
namespace {

// The distance of the prefetches from the end of the current span, in blocks.
// The minimum covers the next span, and the maximum fits the L2 cache.
constexpr size_t kMinBlockDistance = 4;
constexpr size_t kMaxBlockDistance = 32;

// The page indices of the span of `run` that starts at position `span_begin`.
struct SpanPages {
  SpanPages(const AttentionRun& run, int span_begin)
      : begin(span_begin / kKvPagePositionCount),
        end(DivideRoundingUp(
            std::min(run.position_count, span_begin + kSpanPositionCount),
            kKvPagePositionCount)),
        uncached_begin(std::clamp(
            run.cached_position_count / kKvPagePositionCount, begin, end)) {}

  int begin;
  int end;
  int uncached_begin;
};

}  // namespace

void KvPrefetcher::Reset(AttentionShape shape, int layer,
                         std::span<const AttentionRun> runs, CacheLevel level) {
  level_ = level;
  blocks_.clear();
  block_size_ = KvBlock::GetByteSize(shape.head_size);
  used_block_count_ = 0;
  remaining_work_ = 0;
  for (const AttentionRun& run : runs) {
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      const size_t block_offset = KvBlock::GetOffset(shape, layer, kv_head);
      for (int begin = 0; begin < run.position_count;
           begin += kSpanPositionCount) {
        const SpanPages pages(run, begin);
        remaining_work_ += run.rows.size() * (pages.end - pages.begin);
        for (int page = pages.uncached_begin; page < pages.end; ++page)
          blocks_.push_back(run.rows[0].kv_pages[page] + block_offset);
      }
    }
  }
  blocks_.resize(RoundUp(blocks_.size(), kStreamCount), blocks_.back());
  // These are loads, because the CPU drops most of so many prefetches.
  for (size_t offset = 0; offset < block_size_; offset += kCacheLineSize) {
#pragma GCC unroll 4
    for (int stream = 0; stream < kStreamCount; ++stream)
      static_cast<void>(
          *reinterpret_cast<const volatile char*>(blocks_[stream] + offset));
  }
  group_ = blocks_.data() + kStreamCount;
  offset_ = 0;
}

KvPrefetcher::Pace KvPrefetcher::StartSpan(const AttentionRun& run, int begin,
                                           int steps_per_page) {
  const SpanPages pages(run, begin);
  used_block_count_ += pages.end - pages.uncached_begin;
  const uint64_t work = run.rows.size() * (pages.end - pages.begin);
  // The indices below count calls of PrefetchLines().
  const auto get_index = [this](size_t block_count) -> uint64_t {
    return block_count * (block_size_ / kCacheLineSize) / kStreamCount;
  };
  const uint64_t index =
      get_index(group_ - blocks_.data()) + offset_ / kCacheLineSize;
  const uint64_t list_end = get_index(blocks_.size());
  const uint64_t even_end = index + (list_end - index) * work / remaining_work_;
  remaining_work_ -= work;
  const uint64_t end = std::clamp(
      std::clamp(even_end, get_index(used_block_count_ + kMinBlockDistance),
                 get_index(used_block_count_ + kMaxBlockDistance)),
      index, list_end);
  return {this,
          static_cast<uint32_t>(std::min<uint64_t>(
              ((end - index) << 32) / (work * steps_per_page), UINT32_MAX))};
}

}  // namespace moeserve
