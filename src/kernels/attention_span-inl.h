// Attention of a group of query heads over one span of positions.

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
#include <limits>

#include "base/mapped_memory.h"
#include "kernels/layout.h"
#include "kernels/prefetcher.h"
#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

inline constexpr int kSpanPageCount = kSpanPositionCount / kKvPagePositionCount;
static_assert(kSpanPageCount == KvPrefetcher::kBlockCount);

// The running softmax of one query head over the spans so far.
template <int kHeadSize>
struct alignas(kCacheLineSize) HeadState {
  std::array<float, kHeadSize> numerators;
  std::array<float, kPartialSumCount> denominators;
  float max_score;
};

template <int kHeadSize, int kHeadCount>
class SpanAttention {
  using KeyTile = Tile<kHeadCount, kKvPagePositionCount>;
  using ValueTile = Tile<kHeadCount, kHeadSize>;
  // The softmax of kPackSize positions lasts as long as this many tile steps.
  static constexpr int kSoftmaxStepCount = 2;

 public:
  static constexpr int kPrefetchStepsPerPage =
      (KeyTile::kTileCount * kHeadSize +
       ValueTile::kTileCount * kKvPagePositionCount) /
          kGroupSize +
      kKvPagePositionCount / kPackSize * kHeadCount * kSoftmaxStepCount;

  // Adds the first `position_count` >= 1 positions of `blocks` to the states of
  // heads [first_head, first_head + kHeadCount).
  static HWY_INLINE void Run(const KvBlock* blocks, int position_count,
                             QueryView query, int first_head,
                             HeadState<kHeadSize>* states,
                             KvPrefetcher& prefetcher) {
    SpanAttention attention(position_count);
    const int last = (position_count - 1) / kKvPagePositionCount;
    int8_t query_scratch[kPlaneCount * kHeadCount * kHeadSize];
    const BroadcastRows query_values(query.values(first_head), kHeadCount,
                                     kHeadSize, query_scratch);
    const int32_t* corrections = query.bias_corrections() + first_head;
    const float* query_scales = query.scales() + first_head;
    for (int page = 0; page <= last; ++page) {
      if ((page + 1) * kKvPagePositionCount <= position_count) {
        attention.ComputeScores<false>(blocks[page], page, query_values,
                                       corrections, prefetcher);
      } else {
        attention.ComputeScores<true>(blocks[page], page, query_values,
                                      corrections, prefetcher);
      }
    }
    attention.ReduceMaxima();
    for (int page = 0; page <= last; ++page) {
      if ((page + 1) * kKvPagePositionCount <= position_count) {
        attention.ComputeProbabilities<false>(page, query_scales, prefetcher);
      } else {
        attention.ComputeProbabilities<true>(page, query_scales, prefetcher);
      }
    }
    attention.MergeDenominators(query_scales, states);
    attention.AccumulateValues(blocks, states, prefetcher);
  }

 private:
  static constexpr float kLowest = -std::numeric_limits<float>::infinity();

  HWY_INLINE explicit SpanAttention(int position_count)
      : position_count_(position_count) {
    StoreFloats(hn::Zero(kFloats), lane_max_value_scales_);
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
      StoreFloats(Splat(kLowest), lane_max_scores_[head]);
      for (int i = 0; i < kPartialSumCount; i += kLaneCount)
        StoreFloats(hn::Zero(kFloats), &denominators_[head][i]);
    }
  }

  static HWY_INLINE Floats LoadKvScales(const uint16_t* scales) {
    const hn::Rebind<uint16_t, decltype(kIntegers)> words;
    return hn::BitCast(kFloats, hn::ShiftLeft<16>(hn::PromoteTo(
                                    kIntegers, hn::LoadU(words, scales))));
  }

  // Replaces the lanes of `vector`, which starts at `position`, that the query
  // must not see. Only a partial page has such lanes.
  template <bool kPartial>
  HWY_INLINE Floats Mask(Floats vector, int position, float replacement) const {
    if constexpr (!kPartial) return vector;
    const auto visible =
        hn::Iota(kIntegers, 0) < hn::Set(kIntegers, position_count_ - position);
    return hn::IfThenElse(hn::RebindMask(kFloats, visible), vector,
                          Splat(replacement));
  }

  // Not inlined, or else the compiler hoists loads and spills the tile.
  template <bool kPartial>
  HWY_NOINLINE void ComputeScores(const KvBlock& block, int page,
                                  const BroadcastRows<int8_t>& query_values,
                                  const int32_t* bias_corrections,
                                  KvPrefetcher& prefetcher) {
    const uint8_t* const keys = block.keys();
    const uint16_t* const key_scales = block.key_scales();
    const uint16_t* const value_scales = block.value_scales();
    for (int index = 0; index < kKvPagePositionCount / 2;
         index += KeyTile::kStep) {
      KeyTile tile(bias_corrections);
      tile.Accumulate(keys, index, query_values, kHeadSize, prefetcher);
      const ptrdiff_t begin = page * kKvPagePositionCount + index;
      FloatVectors<KeyTile::kVectorCount> factors;
      Floats maxima = LoadFloats(lane_max_value_scales_);
#pragma GCC unroll 4
      for (int i = 0; i < KeyTile::kVectorCount; ++i) {
        const int offset = KeyTile::GetOffset(i);
        factors[i] = LoadKvScales(key_scales + index + offset);
        const Floats scales = Mask<kPartial>(
            LoadKvScales(value_scales + index + offset), begin + offset, 0);
        maxima = hn::Max(maxima, scales);
        StoreFloats(scales, &value_scales_[begin + offset]);
      }
      StoreFloats(maxima, lane_max_value_scales_);
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
        maxima = LoadFloats(lane_max_scores_[head]);
#pragma GCC unroll 4
        for (int i = 0; i < KeyTile::kVectorCount; ++i) {
          const ptrdiff_t position = begin + KeyTile::GetOffset(i);
          const Floats scores = Mask<kPartial>(
              tile.GetSums(head, i) * factors[i], position, kLowest);
          maxima = hn::Max(maxima, scores);
          StoreFloats(scores, &scores_[head][position]);
        }
        StoreFloats(maxima, lane_max_scores_[head]);
      }
    }
  }

  HWY_INLINE void ReduceMaxima() {
    max_value_scale_ = ReduceMax(LoadFloats(lane_max_value_scales_));
    value_factor_ = kProbabilityFactor / max_value_scale_;
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head)
      max_scores_[head] = ReduceMax(LoadFloats(lane_max_scores_[head]));
  }

  template <bool kPartial>
  HWY_INLINE void ComputeProbabilities(ptrdiff_t page,
                                       const float* query_scales,
                                       KvPrefetcher& prefetcher) {
    for (int slot = 0; slot < kKvPagePositionCount; slot += kPackSize) {
      const ptrdiff_t begin = page * kKvPagePositionCount + slot;
      FloatVectors<kPackVectorCount> factors;
#pragma GCC unroll 4
      for (int i = 0; i < kPackVectorCount; ++i) {
        factors[i] = LoadFloats(&value_scales_[begin + i * kLaneCount]) *
                     Splat(value_factor_);
      }
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
        for (int step = 0; step < kSoftmaxStepCount; ++step) prefetcher.Step();
        const Floats max_score = Splat(max_scores_[head]);
        const Floats query_scale = Splat(query_scales[head]);
        FloatVectors<kPackVectorCount> vectors;
#pragma GCC unroll 4
        for (int i = 0; i < kPackVectorCount; ++i) {
          const ptrdiff_t position = begin + i * kLaneCount;
          const Floats exponents =
              (LoadFloats(&scores_[head][position]) - max_score) * query_scale;
          vectors[i] = Mask<kPartial>(CoarseExp2(exponents), position, 0);
        }
#pragma GCC unroll 4
        for (int i = 0; i < kPackVectorCount; ++i) {
          float* sums =
              &denominators_[head][(slot + i * kLaneCount) % kPartialSumCount];
          StoreFloats(LoadFloats(sums) + vectors[i], sums);
          vectors[i] *= factors[i];
        }
        StoreRounded(vectors, &probabilities_[head][begin]);
      }
    }
  }

  HWY_INLINE void MergeDenominators(const float* query_scales,
                                    HeadState<kHeadSize>* states) {
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
      HeadState<kHeadSize>& state = states[head];
      // The side with the larger maximum has the factor exp2(0) = 1.
      const Floats old_max = Splat(state.max_score);
      const Floats span_max = Splat(max_scores_[head]);
      const Floats decay = Exp2(hn::Neg(hn::Abs(old_max - span_max)) *
                                Splat(query_scales[head]));
      const Floats old_factor =
          hn::IfThenElse(old_max < span_max, decay, Splat(1));
      const Floats span_factor =
          hn::IfThenElse(old_max < span_max, Splat(1), decay);
      state.max_score = hn::GetLane(hn::Max(old_max, span_max));
      for (int i = 0; i < kPartialSumCount; i += kLaneCount) {
        StoreFloats(LoadFloats(&state.denominators[i]) * old_factor +
                        LoadFloats(&denominators_[head][i]) * span_factor,
                    &state.denominators[i]);
      }
      old_factors_[head] = hn::GetLane(old_factor);
      span_factors_[head] =
          hn::GetLane(span_factor) * (max_value_scale_ / kProbabilityFactor);
    }
  }

  HWY_INLINE void AccumulateValues(const KvBlock* blocks,
                                   HeadState<kHeadSize>* states,
                                   KvPrefetcher& prefetcher) {
    constexpr std::array<int32_t, kHeadCount> kZeros{};
    uint8_t scratch[kPlaneCount * sizeof(probabilities_)];
    const BroadcastRows probabilities(probabilities_[0], kHeadCount,
                                      kSpanPositionCount, scratch);
    for (int index = 0; index < kHeadSize / 2; index += ValueTile::kStep) {
      ValueTile tile(kZeros.data());
      const KvBlock* block = blocks;
      for (int begin = 0; begin < position_count_;
           begin += kKvPagePositionCount, ++block) {
        tile.Accumulate(block->values(), index, probabilities.Skip(0, begin),
                        kKvPagePositionCount, prefetcher);
      }
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
#pragma GCC unroll 4
        for (int i = 0; i < ValueTile::kVectorCount; ++i) {
          float* numerators =
              &states[head].numerators[index + ValueTile::GetOffset(i)];
          StoreFloats(LoadFloats(numerators) * Splat(old_factors_[head]) +
                          tile.GetSums(head, i) * Splat(span_factors_[head]),
                      numerators);
        }
      }
    }
  }

  alignas(kCacheLineSize) float scores_[kHeadCount][kSpanPositionCount];
  float value_scales_[kSpanPositionCount];  // 0 where not visible.
  float denominators_[kHeadCount][kPartialSumCount];
  uint8_t probabilities_[kHeadCount][kSpanPositionCount];
  float lane_max_scores_[kHeadCount][kLaneCount];
  float lane_max_value_scales_[kLaneCount];
  float max_scores_[kHeadCount];
  float old_factors_[kHeadCount];
  float span_factors_[kHeadCount];
  float max_value_scale_;
  float value_factor_;
  int position_count_;
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_
