#ifndef MOESERVE_KERNELS_PREFETCHER_H_
#define MOESERVE_KERNELS_PREFETCHER_H_

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/mapped_memory.h"
#include "kernels/layout.h"

// A kernel calls Step() in its innermost loop. Prefetches that are spread over
// those steps keep memory and arithmetic busy at the same time.

namespace moeserve {

// Prefetches at most kMaxStepSize bytes per step. It has no branch, because one
// makes GCC 12 spill a tile of 24 registers.
template <int kMaxStepSize>
class RangePrefetcher {
 public:
  RangePrefetcher(const std::byte* address, size_t step_size)
      : address_(address), step_size_(step_size) {}

  void Step() {
#pragma GCC unroll 4
    for (int i = 0; i < kMaxStepSize; i += kCacheLineSize)
      __builtin_prefetch(address_ + i);
    address_ += step_size_;
  }

 private:
  const std::byte* address_;
  size_t step_size_;
};

// Divides the weights that a call prefetches among the steps of its tiles.
class WeightPrefetchPlan {
 public:
  // Covers as many bytes as `weights` has in `step_count` steps. They start at
  // `offset` in `weights` and continue at `next_weights`.
  WeightPrefetchPlan(std::span<const std::byte> weights,
                     const std::byte* next_weights, size_t offset,
                     size_t step_count)
      : weights_(weights),
        next_weights_(next_weights),
        offset_(offset << kFractionBitCount),
        step_size_((weights.size() << kFractionBitCount) / step_count) {}

  template <typename Prefetcher>
  Prefetcher TakeSteps(size_t step_count) {
    const size_t offset = offset_ >> kFractionBitCount;
    offset_ += step_count * step_size_;
    return {offset < weights_.size()
                ? &weights_[offset]
                : next_weights_ + (offset - weights_.size()),
            DivideRoundingUp(step_size_, 1 << kFractionBitCount)};
  }

 private:
  // Of the fixed-point members `offset_` and `step_size_`.
  static constexpr int kFractionBitCount = 16;

  std::span<const std::byte> weights_;
  const std::byte* next_weights_;
  size_t offset_;
  size_t step_size_;
};

}  // namespace moeserve

#endif  // MOESERVE_KERNELS_PREFETCHER_H_
