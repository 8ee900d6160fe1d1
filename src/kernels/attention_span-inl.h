// Attention of groups of query heads over one span of positions.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_
#undef MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_
#else
#define MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_
#endif

#include <algorithm>
#include <array>

#include "kernels/attention_prefetcher.h"
#include "kernels/attention_softmax-inl.h"
#include "kernels/attention_tile-inl.h"
#include "kernels/layout.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// The attention of a group of query heads over the spans so far.
template <int kHeadSize, int kHeadCount>
struct alignas(kCacheLineSize) AttentionState {
  HWY_INLINE void Reset() {
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
#pragma GCC unroll 8
      for (int i = 0; i < kHeadSize; i += kLaneCount)
        StoreFloats(hn::Zero(kFloats), &numerators[head][i]);
      for (int i = 0; i < kPartialSumCount; i += kLaneCount)
        StoreFloats(hn::Zero(kFloats), &softmax.denominators[head][i]);
    }
    for (int head = 0; head < kHeadCount; head += kLaneCount)
      StoreFloats(Splat(kLowestScore), &softmax.max_scores[head]);
  }

  float numerators[kHeadCount][kHeadSize];
  SoftmaxState<kHeadCount> softmax;
};

// One span of one KV head.
template <int kHeadSize, int kHeadCount>
class SpanAttention {
  using KeyTile = AttentionTile<kHeadCount, kKvPagePositionCount>;
  using ValueTile = AttentionTile<kHeadCount, kHeadSize>;
  using Softmax = SpanSoftmax<kHeadCount>;
  using State = AttentionState<kHeadSize, kHeadCount>;

 public:
  static constexpr int kPrefetchStepsPerPage =
      (KeyTile::kTileCount * kHeadSize +
       ValueTile::kTileCount * kKvPagePositionCount) /
          kGroupSize +
      Softmax::kPrefetchStepsPerPage;

  // `pages` starts at the span's first page, and `block_offset` is that of the
  // KvBlock in each page.
  HWY_INLINE SpanAttention(std::byte* const* pages, size_t block_offset,
                           KvPrefetcher::Pace pace)
      : pages_(pages), block_offset_(block_offset), pace_(pace) {}

  // Adds the first `position_count` >= 1 positions to `state`, that of heads
  // [first_head, first_head + kHeadCount). `state` is complete after the next
  // call of this or Finish().
  HWY_INLINE void Attend(int position_count, QueryView query, int first_head,
                         State& state) {
    softmax_.SetQueryScales(query.scales() + first_head);
    if (position_count != position_count_) {
      position_count_ = position_count;
      softmax_.DecodeScales(pages_, block_offset_, position_count);
    }
    ComputeScores(query.values(first_head),
                  query.bias_corrections() + first_head);
    // The previous values hide the latency of these scores' maxima, and the
    // next scores hide that of the weights.
    Finish();
    softmax_.ComputeWeights(position_count, state.softmax, pace_);
    pending_state_ = &state;
    pending_position_count_ = position_count;
  }

  // Adds the values of the last Attend() to its state.
  HWY_INLINE void Finish() {
    if (pending_state_ == nullptr) return;
#pragma GCC unroll 1
    for (int index = 0; index < kHeadSize; index += ValueTile::kSize)
      AccumulateValues(index, *pending_state_);
    pending_state_ = nullptr;
  }

 private:
  HWY_INLINE KvBlock GetBlock(size_t position) const {
    return {pages_[position / kKvPagePositionCount] + block_offset_, kHeadSize};
  }

  // Not inlined, or else the compiler hoists loads and spills the tile.
  HWY_NOINLINE void ComputeScores(const int8_t* query,
                                  const int32_t* bias_corrections) {
    KvPrefetcher::Pace pace = pace_;  // Stays in registers.
    int8_t scratch[kPlaneCount * kHeadCount * kHeadSize];
    const BroadcastRows query_rows =
        MakeBroadcastRows(query, kHeadCount, kHeadSize, scratch);
    FloatVectors<kHeadCount> maxima;
    int32_t initial_sums[kHeadCount];
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
      maxima[head] = Splat(kLowestScore);
      initial_sums[head] = bias_corrections[head] + Softmax::kDotProductBias;
    }
    const size_t end = RoundUp(position_count_, kPartialSumCount);
    for (size_t begin = 0; begin < end; begin += KeyTile::kSize) {
      KeyTile tile(initial_sums);
      BroadcastRows rows = query_rows;
      tile.Accumulate(GetBlock(begin).keys(), begin % kKvPagePositionCount,
                      rows, kHeadSize, pace);
      softmax_.StoreScores(tile, begin, maxima);
    }
    softmax_.SetMaxScores(maxima);
    pace_ = pace;
  }

  HWY_NOINLINE void AccumulateValues(size_t index, State& state) {
    KvPrefetcher::Pace pace = pace_;
    constexpr std::array<int32_t, kHeadCount> kZeros{};
    const int position_count = pending_position_count_;
    ValueTile tile(kZeros.data());
    BroadcastRows weights = softmax_.GetWeights();
    int begin = 0;
    do {
      tile.Accumulate(GetBlock(begin).values(), index, weights,
                      std::min(position_count - begin, kKvPagePositionCount),
                      pace);
      begin += kKvPagePositionCount;
    } while (begin < position_count);
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
      const Floats old_factor = Splat(softmax_.GetOldFactor(head));
      const Floats product_factor = Splat(softmax_.GetProductFactor(head));
#pragma GCC unroll 4
      for (int i = 0; i < ValueTile::kVectorCount; ++i) {
        float* const numerators =
            &state.numerators[head][index + i * kLaneCount];
        StoreFloats(LoadFloats(numerators) * old_factor +
                        tile.GetSums(head, i) * product_factor,
                    numerators);
      }
    }
    pace_ = pace;
  }

  Softmax softmax_;
  std::byte* const* pages_;
  size_t block_offset_;
  KvPrefetcher::Pace pace_;
  State* pending_state_ = nullptr;
  int pending_position_count_ = 0;
  int position_count_ = 0;  // For which `softmax_` has decoded the scales.
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_
