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
#include "kernels/dot_product-inl.h"
#include "kernels/layout.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

inline constexpr int kSpanPageCount = kSpanPositionCount / kKvPagePositionCount;

// The running softmax of one query head over the spans so far.
template <int kHeadSize>
struct alignas(kCacheLineSize) HeadState {
  std::array<float, kHeadSize> numerators;
  std::array<float, kPartialSumCount> denominators;
  float max_score;
};

// One pass of a group of query heads over a span.
struct SpanPass {
  // The span's KV blocks. The blocks that follow are prefetched.
  const KvBlock* blocks;
  int position_count;  // Visible to the query; in [1, kSpanPositionCount].
  int pass;
  int pass_count;
};

// Blocks are prefetched this many blocks before their use.
inline constexpr int kKvPrefetchDistance = kSpanPageCount;

template <int kHeadSize, int kHeadCount>
class SpanAttention {
 public:
  // Adds the span to the states of heads [first_head, first_head + kHeadCount).
  static HWY_NOINLINE void Run(const SpanPass& span, QueryView query,
                               int first_head, HeadState<kHeadSize>* states) {
    SpanAttention attention;
    attention.ComputeScores(span, query, first_head);
    attention.ComputeProbabilities(span, query.scales() + first_head);
    attention.MergeDenominators(query.scales() + first_head, states);
    attention.AccumulateValues(span, states);
  }

 private:
  using KeyTile = Tile<kHeadCount, kKvPagePositionCount>;
  using ValueTile = Tile<kHeadCount, kHeadSize>;
  static constexpr int kKeyByteSize = kKvPagePositionCount * kHeadSize;
  static constexpr int kScaleByteSize =
      2 * kKvPagePositionCount * sizeof(uint16_t);

  static HWY_INLINE Floats LoadKvScales(const uint16_t* scales) {
    const hn::Rebind<uint16_t, decltype(kIntegers)> words;
    return hn::BitCast(kFloats, hn::ShiftLeft<16>(hn::PromoteTo(
                                    kIntegers, hn::LoadU(words, scales))));
  }

  // Selects the lanes, starting at `position`, that the query may see.
  static HWY_INLINE auto GetVisibleMask(const SpanPass& span, int position) {
    return hn::RebindMask(
        kFloats, hn::Iota(kIntegers, 0) <
                     hn::Set(kIntegers, span.position_count - position));
  }

  HWY_INLINE void ComputeScores(const SpanPass& span, QueryView query,
                                int first_head) {
    const Floats lowest = Splat(-std::numeric_limits<float>::infinity());
    Floats max_value_scales = hn::Zero(kFloats);
    FloatVectors<kHeadCount> max_scores;
#pragma GCC unroll 4
    for (Floats& scores : max_scores) scores = lowest;
    const KvBlock* block = span.blocks;
    for (int begin = 0; begin < span.position_count;
         begin += kKvPagePositionCount, ++block) {
      Prefetcher prefetcher(block[kKvPrefetchDistance].keys(),
                            kKeyByteSize + kScaleByteSize, span.pass,
                            span.pass_count);
      for (int index = 0; index < kKvPagePositionCount / 2;
           index += KeyTile::kStep) {
        KeyTile tile(query.bias_corrections() + first_head);
        tile.Accumulate(block->keys(), index, query.values(first_head),
                        kHeadSize, kHeadSize, prefetcher);
#pragma GCC unroll 4
        for (int i = 0; i < KeyTile::kVectorCount; ++i) {
          const int slot = index + KeyTile::GetOffset(i);
          const auto visible = GetVisibleMask(span, begin + slot);
          const Floats key_scales = LoadKvScales(block->key_scales() + slot);
          const Floats value_scales = hn::IfThenElseZero(
              visible, LoadKvScales(block->value_scales() + slot));
          max_value_scales = hn::Max(max_value_scales, value_scales);
          StoreFloats(value_scales, &value_scales_[begin + slot]);
#pragma GCC unroll 4
          for (int head = 0; head < kHeadCount; ++head) {
            const Floats scores = hn::IfThenElse(
                visible, tile.GetSums(head, i) * key_scales, lowest);
            max_scores[head] = hn::Max(max_scores[head], scores);
            StoreFloats(scores, &scores_[head][begin + slot]);
          }
        }
      }
      prefetcher.Advance<kScaleByteSize>();
    }
    max_value_scale_ = ReduceMax(max_value_scales);
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head)
      max_scores_[head] = ReduceMax(max_scores[head]);
  }

  HWY_INLINE void ComputeProbabilities(const SpanPass& span,
                                       const float* query_scales) {
    const Floats value_factor = Splat(kProbabilityFactor / max_value_scale_);
    const int end = RoundUp(span.position_count, kKvPagePositionCount);
    for (int lane = 0; lane < kPartialSumCount; lane += kLaneCount) {
      FloatVectors<kHeadCount> sums;
      FloatVectors<kHeadCount> max_scores;
      FloatVectors<kHeadCount> scales;
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
        sums[head] = hn::Zero(kFloats);
        max_scores[head] = Splat(max_scores_[head]);
        scales[head] = Splat(query_scales[head]);
      }
      for (int position = lane; position < end; position += kPartialSumCount) {
        const auto visible = GetVisibleMask(span, position);
        const Floats factors =
            LoadFloats(&value_scales_[position]) * value_factor;
#pragma GCC unroll 4
        for (int head = 0; head < kHeadCount; ++head) {
          const Floats exponentials = hn::IfThenElseZero(
              visible, CoarseExp2((LoadFloats(&scores_[head][position]) -
                                   max_scores[head]) *
                                  scales[head]));
          sums[head] += exponentials;
          StoreRounded(exponentials * factors, &probabilities_[head][position]);
        }
      }
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head)
        StoreFloats(sums[head], &denominators_[head][lane]);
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

  HWY_INLINE void AccumulateValues(const SpanPass& span,
                                   HeadState<kHeadSize>* states) {
    constexpr std::array<int32_t, kHeadCount> kZeros{};
    constexpr int kTileCount = kHeadSize / 2 / ValueTile::kStep;
    for (int tile_index = 0; tile_index < kTileCount; ++tile_index) {
      const int index = tile_index * ValueTile::kStep;
      ValueTile tile(kZeros.data());
      const KvBlock* block = span.blocks;
      for (int begin = 0; begin < span.position_count;
           begin += kKvPagePositionCount, ++block) {
        constexpr int kPartSize = kKeyByteSize / kTileCount;
        Prefetcher prefetcher(
            block[kKvPrefetchDistance].values() + tile_index * kPartSize,
            kPartSize, span.pass, span.pass_count);
        tile.Accumulate(block->values(), index, &probabilities_[0][begin],
                        kSpanPositionCount, kKvPagePositionCount, prefetcher);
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
  float max_scores_[kHeadCount];
  float old_factors_[kHeadCount];
  float span_factors_[kHeadCount];
  float max_value_scale_;
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_ATTENTION_SPAN_INL_H_
