// Attention of groups of query heads over one span of positions.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_ATTENTION_SPAN_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_ATTENTION_SPAN_INL_H_
#undef MOESERVE_MODEL_KERNELS_ATTENTION_SPAN_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_ATTENTION_SPAN_INL_H_
#endif

#include <algorithm>
#include <array>

#include "base/mapped_memory.h"
#include "model/kernels/attention_prefetcher.h"
#include "model/kernels/attention_softmax-inl.h"
#include "model/kernels/attention_tile-inl.h"
#include "model/kernels/layout.h"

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

  // The softmax computes the weights of this many positions at a time, which
  // lasts as long as kSoftmaxStepCount steps of a tile.
  static constexpr int kSliceSize = kPartialSumCount;
  static constexpr int kSoftmaxStepCount = std::max(kHeadCount / 2, 1);
  static constexpr std::array<int32_t, kHeadCount> kZeros{};

 public:
  static constexpr int kPrefetchStepsPerPage =
      (KeyTile::kTileCount * kHeadSize +
       ValueTile::kTileCount * kKvPagePositionCount) /
          kGroupSize +
      kKvPagePositionCount / kSliceSize * kSoftmaxStepCount;

  // `pages` starts at the span's first page, and `block_offset` is that of the
  // KvBlock in each page.
  HWY_INLINE SpanAttention(Arithmetic arithmetic, std::byte* const* pages,
                           size_t block_offset, KvPrefetcher::Pace pace)
      : pages_(pages),
        block_offset_(block_offset),
        pace_(pace),
        arithmetic_(arithmetic) {}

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
    if (arithmetic_ == Arithmetic::kTrained) {
      Finish();
      ComputeFullRangeWeights(state);
    } else if (!TryInterleavedWeights(state)) {
      Finish();
      ComputeWeights(state);
    }
    pending_state_ = &state;
    pending_position_count_ = position_count;
  }

  // Adds the values of the last Attend() to its state.
  HWY_INLINE void Finish() {
    if (pending_state_ == nullptr) return;
    AccumulateValues(kHeadSize);
    pending_state_ = nullptr;
  }

 private:
  HWY_INLINE KvBlock GetBlock(size_t position) const {
    return {pages_[position / kKvPagePositionCount] + block_offset_, kHeadSize};
  }

  // `position` is a multiple of kGroupSize.
  HWY_INLINE const int8_t* GetValues(size_t position, size_t index) const {
    return GetBlock(position).values() +
           position % kKvPagePositionCount * kHeadSize + index * kGroupSize;
  }

  HWY_INLINE const void* GetArrayAfterKeys(size_t position) const {
    position += kKvPagePositionCount;
    if (position < position_count_) return GetBlock(position).keys();
    return GetBlock(0).values();
  }

  // Not inlined, or else the compiler hoists loads and spills the tile.
  HWY_NOINLINE void ComputeScores(const int8_t* query,
                                  const int32_t* bias_corrections) {
    KvPrefetcher::Pace pace = pace_;  // Stays in registers.
    int8_t scratch[kPlaneCount * kHeadCount * kHeadSize];
    const QueryRows query_rows =
        MakeQueryRows(query, kHeadCount, kHeadSize, scratch);
    FloatVectors<kHeadCount> maxima;
    int32_t initial_sums[kHeadCount];
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
      maxima[head] = Splat(kLowestScore);
      initial_sums[head] = bias_corrections[head] + Softmax::kDotProductBias;
    }
    const size_t end = RoundUp(position_count_, kSliceSize);
    for (size_t begin = 0; begin < end; begin += KeyTile::kSize) {
      KeyTile tile(initial_sums);
      QueryRows rows = query_rows;
      tile.Accumulate(GetBlock(begin).keys(), begin % kKvPagePositionCount,
                      rows, kHeadSize, GetArrayAfterKeys(begin), pace);
      softmax_.StoreScores(tile, begin, maxima);
    }
    softmax_.SetMaxScores(maxima);
    pace_ = pace;
  }

  HWY_NOINLINE void ComputeWeights(State& state) {
    KvPrefetcher::Pace pace = pace_;
    typename Softmax::ExponentialSums sums;
    const ptrdiff_t position_count = position_count_;
    for (ptrdiff_t begin = 0; begin < position_count; begin += kSliceSize) {
#pragma GCC unroll 2
      for (int step = 0; step < kSoftmaxStepCount; ++step) pace.Step();
#pragma GCC unroll 2
      for (int i = 0; i < kPartialSumVectorCount; ++i) {
        const ptrdiff_t position = begin + i * kLaneCount;
        FloatVectors<kHeadCount> weights;
#pragma GCC unroll 4
        for (int head = 0; head < kHeadCount; ++head)
          weights[head] = softmax_.ComputeBiasedWeights(head, position,
                                                        sums.vectors[head][i]);
        softmax_.StoreWeights(weights, position);
      }
    }
    softmax_.Merge(sums, state.softmax);
    pace_ = pace;
  }

  // Scales each head's weights by their largest, which takes a second pass.
  HWY_NOINLINE void ComputeFullRangeWeights(State& state) {
    KvPrefetcher::Pace pace = pace_;
    typename Softmax::ExponentialSums sums;
    FloatVectors<kHeadCount> maxima;
#pragma GCC unroll 4
    for (Floats& maximum : maxima) maximum = hn::Zero(kFloats);
    const ptrdiff_t end = RoundUp(position_count_, kSliceSize);
    for (ptrdiff_t begin = 0; begin < end; begin += kSliceSize) {
#pragma GCC unroll 2
      for (int step = 0; step < kSoftmaxStepCount; ++step) pace.Step();
#pragma GCC unroll 2
      for (int i = 0; i < kPartialSumVectorCount; ++i) {
#pragma GCC unroll 4
        for (int head = 0; head < kHeadCount; ++head) {
          maxima[head] = hn::Max(maxima[head], softmax_.ComputeFloatWeights(
                                                   head, begin + i * kLaneCount,
                                                   sums.vectors[head][i]));
        }
      }
    }
    softmax_.QuantizeFloatWeights(maxima, end);
    softmax_.Merge(sums, state.softmax);
    pace_ = pace;
  }

  // Does the work of Finish() and ComputeWeights(), if they can share a loop.
  // The values of the previous call then hide the latencies of this softmax.
  HWY_INLINE bool TryInterleavedWeights(State& state) {
    // The other targets lack the registers, or the idle adders.
    if constexpr (HWY_TARGET == HWY_AVX3_DL) {
      if (pending_state_ != nullptr &&
          DivideRoundingUp(pending_position_count_, kSliceSize) ==
              DivideRoundingUp(position_count_, kSliceSize)) {
        AccumulateValues(kHeadSize - ValueTile::kSize);
        ComputeWeightsWithLastValueTile(state);
        return true;
      }
    }
    return false;
  }

  // The tile keeps the multipliers busy and the softmax the adders. The new
  // weights of a slice replace the pending ones after their last use.
  HWY_NOINLINE void ComputeWeightsWithLastValueTile(State& state) {
    constexpr int kIndex = kHeadSize - ValueTile::kSize;
    constexpr int kGroupCount = kSliceSize / kGroupSize;
    static_assert(kSliceSize == kLaneCount && kGroupCount >= kHeadCount);
    KvPrefetcher::Pace pace = pace_;
    typename Softmax::ExponentialSums sums;
    ValueTile tile(kZeros.data());
    WeightRows pending_weights = softmax_.GetWeights();
    const size_t position_count = position_count_;
    for (size_t begin = 0; begin < position_count; begin += kSliceSize) {
      pace.TakeSteps(kGroupCount + kSoftmaxStepCount);
      const int8_t* values = GetValues(begin, kIndex);
      FloatVectors<kHeadCount> weights;
#pragma GCC unroll 4
      for (int i = 0; i < kGroupCount; ++i) {
        if (i < kHeadCount)
          weights[i] =
              softmax_.ComputeBiasedWeights(i, begin, sums.vectors[i][0]);
        tile.AccumulateGroup(values, pending_weights);
      }
      softmax_.StoreWeights(weights, begin);
    }
    AddToNumerators(tile, kIndex);
    softmax_.Merge(sums, state.softmax);
    pace_ = pace;
  }

  // Adds elements [0, end) of the values to the pending state.
  HWY_INLINE void AccumulateValues(int end) {
#pragma GCC unroll 1
    for (int index = 0; index < end; index += ValueTile::kSize)
      AccumulateValueTile(index);
  }

  HWY_NOINLINE void AccumulateValueTile(size_t index) {
    KvPrefetcher::Pace pace = pace_;
    const int position_count = pending_position_count_;
    ValueTile tile(kZeros.data());
    WeightRows weights = softmax_.GetWeights();
    int begin = 0;
    do {
      const int end = begin + kKvPagePositionCount;
      tile.Accumulate(
          GetBlock(begin).values(), index, weights,
          std::min(position_count - begin, kKvPagePositionCount),
          end < position_count ? GetBlock(end).values() : pace.GetNextBlock(),
          pace);
      begin = end;
    } while (begin < position_count);
    for (const OutlierWeights& outlier : softmax_.GetOutliers()) {
      const int8_t* values = GetValues(outlier.position, index);
      WeightRows rows = outlier.GetRows();
      for (int i = 0; i < kLaneCount; i += kGroupSize)
        tile.AccumulateGroup(values, rows);
    }
    AddToNumerators(tile, index);
    pace_ = pace;
  }

  HWY_INLINE void AddToNumerators(const ValueTile& tile, size_t index) {
    State& state = *pending_state_;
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
  }

  Softmax softmax_;
  std::byte* const* pages_;
  size_t block_offset_;
  KvPrefetcher::Pace pace_;
  Arithmetic arithmetic_;
  State* pending_state_ = nullptr;
  int pending_position_count_ = 0;
  int position_count_ = 0;  // For which `softmax_` has decoded the scales.
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_ATTENTION_SPAN_INL_H_
