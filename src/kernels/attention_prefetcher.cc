#include "kernels/attention_prefetcher.h"

#include <algorithm>

namespace moeserve {
namespace {

// The distance of the prefetches from the end of the current span, in blocks.
// The minimum covers the next span, and the maximum fits the L2 cache.
constexpr size_t kMinBlockDistance = 4;
constexpr size_t kMaxBlockDistance = 32;

}  // namespace

KvPrefetcher::KvPrefetcher(const AttentionSchedule& schedule, int head_size)
    : blocks_(schedule.blocks()),
      block_size_(KvBlock::GetByteSize(head_size)),
      remaining_work_(schedule.total_work()),
      group_(blocks_.data() + kStreamCount) {
  // These are loads, because the CPU drops most of so many prefetches.
  for (size_t offset = 0; offset < block_size_; offset += kCacheLineSize) {
#pragma GCC unroll 4
    for (int stream = 0; stream < kStreamCount; ++stream)
      static_cast<void>(
          *reinterpret_cast<const volatile char*>(blocks_[stream] + offset));
  }
}

KvPrefetcher::Pace KvPrefetcher::StartVisit(
    const AttentionSchedule::Visit& visit, int steps_per_page) {
  used_block_count_ += visit.uncached_page_count;
  const uint64_t work = visit.GetWork();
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
