// The softmax of a group of query heads over one span of positions.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_ATTENTION_SOFTMAX_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_ATTENTION_SOFTMAX_INL_H_
#undef MOESERVE_MODEL_KERNELS_ATTENTION_SOFTMAX_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_ATTENTION_SOFTMAX_INL_H_
#endif

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "model/kernels/attention_tile-inl.h"
#include "model/kernels/layout.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

inline constexpr float kLowestScore = -std::numeric_limits<float>::infinity();

// An array with an element per head, padded to a whole vector.
using HeadFloats = float[std::max(kLaneCount, kMaxHeadCount)];

// Stores the maximum of vectors[head % kHeadCount] in maxima[head].
template <int kHeadCount>
HWY_INLINE void ReduceMaxima(const FloatVectors<kHeadCount>& vectors,
                             HeadFloats& maxima) {
#if HWY_TARGET == HWY_SCALAR
  for (int head = 0; head < kMaxHeadCount; ++head)
    maxima[head] = hn::GetLane(vectors[head % kHeadCount]);
#else
  const hn::Repartition<double, decltype(kFloats)> doubles;
  hn::Vec<decltype(doubles)> pairs[2];
#pragma GCC unroll 2
  for (int i = 0; i < 2; ++i) {
    const Floats even = vectors[2 * i % kHeadCount];
    const Floats odd = vectors[(2 * i + 1) % kHeadCount];
    pairs[i] =
        hn::BitCast(doubles, hn::Max(hn::InterleaveLower(kFloats, even, odd),
                                     hn::InterleaveUpper(kFloats, even, odd)));
  }
  Floats result = hn::Max(
      hn::BitCast(kFloats, hn::InterleaveLower(doubles, pairs[0], pairs[1])),
      hn::BitCast(kFloats, hn::InterleaveUpper(doubles, pairs[0], pairs[1])));
  if constexpr (kLaneCount >= 8)
    result = hn::Max(result, hn::SwapAdjacentBlocks(result));
  if constexpr (kLaneCount >= 16)
    result = hn::Max(result, hn::ConcatLowerUpper(kFloats, result, result));
  StoreFloats(result, maxima);
#endif
}

#if HWY_TARGET != HWY_SCALAR
// Narrows 16-bit words to unsigned bytes with saturation, per 128-bit block.
HWY_INLINE Integers PackWords(Integers low, Integers high) {
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_packus_epi16(low.raw, high.raw)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_packus_epi16(low.raw, high.raw)};
#else
  const hn::Repartition<int16_t, decltype(kIntegers)> words;
  const hn::Rebind<uint8_t, decltype(words)> half;
  return hn::BitCast(kIntegers,
                     hn::Combine(hn::Twice<decltype(half)>(),
                                 hn::DemoteTo(half, hn::BitCast(words, high)),
                                 hn::DemoteTo(half, hn::BitCast(words, low))));
#endif
}
#endif

// The softmax of a group of query heads over the spans so far.
template <int kHeadCount>
struct SoftmaxState {
  float denominators[kHeadCount][kPartialSumCount];
  HeadFloats max_scores;
};

// The weights at odd positions, of kLaneCount positions in which a pair exceeds
// WeightRows::kMaxPairSum. That is rare, unless attention is nearly uniform.
struct OutlierWeights {
  HWY_INLINE WeightRows GetRows() const {
    return {reinterpret_cast<const int8_t*>(groups)};
  }

  int32_t groups[kLaneCount];
  int position;
};

// Turns dot products with keys into the 8-bit weights of the values. It takes
// fewer instructions than docs/model.md shows, and gives the same bits: it
// fuses only products that are exact, and scales only by powers of two.
template <int kHeadCount>
class SpanSoftmax {
 public:
  // The partial sums of the exponentials of each head.
  struct ExponentialSums {
    HWY_INLINE ExponentialSums() {
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
#pragma GCC unroll 4
        for (int i = 0; i < kPartialSumVectorCount; ++i)
          vectors[head][i] = hn::Zero(kFloats);
      }
    }

    Floats vectors[kHeadCount][kPartialSumVectorCount];
  };

  // With FMA, a dot product that starts from kDotProductBias has the bits of a
  // float, and needs no conversion. The product of kFloatBias and a key scale
  // is exact for keys of magnitude below 1e33.
  static constexpr float kFloatBias = HWY_NATIVE_FMA ? kRoundingBias : 0;
  static constexpr int32_t kDotProductBias = std::bit_cast<int32_t>(kFloatBias);

  // Decodes the scales of the pages of a span, of which the first
  // `position_count` >= 1 positions are visible. `block_offset` is that of the
  // KvBlock in each page.
  HWY_NOINLINE void DecodeScales(std::byte* const* pages, size_t block_offset,
                                 int position_count) {
    Floats maxima = hn::Zero(kFloats);
    for (int begin = 0; begin < position_count; begin += kKvPagePositionCount) {
      const KvScales* const scales =
          KvBlock(*pages++ + block_offset, 0).scales();
#pragma GCC unroll 4
      for (int slot = 0; slot < kKvPagePositionCount; slot += kLaneCount) {
        const int position = begin + slot;
        const auto visible = hn::RebindMask(
            kFloats, hn::Iota(kIntegers, 0) <
                         hn::Set(kIntegers, position_count - position));
        const Integers pairs = LoadGroups(scales + slot);
        const Floats key_scales = hn::IfThenElseZero(
            visible, hn::BitCast(kFloats, hn::ShiftLeft<16>(pairs)));
        const Floats value_scales = hn::IfThenElseZero(
            visible, hn::BitCast(kFloats, pairs & hn::Set(kIntegers, ~0xffff)));
        StoreFloats(key_scales, &key_scales_[position]);
        StoreFloats(hn::IfThenElse(visible, key_scales * Splat(-kFloatBias),
                                   Splat(kLowestScore)),
                    &score_offsets_[position]);
        StoreFloats(
            hn::IfThenElse(visible, Splat(-kMaxExponent), Splat(-kPowerBias)),
            &min_exponents_[position]);
        StoreFloats(value_scales, &value_scales_[position]);
        maxima = hn::Max(maxima, value_scales);
      }
    }
    const float max_value_scale = ReduceMax(maxima);
    weight_factor_ = kProbabilityFactor / max_value_scale * -kPowerCorrection;
    for (int head = 0; head < kHeadCount; head += kLaneCount)
      StoreFloats(Splat(max_value_scale / kProbabilityFactor),
                  &weight_scales_[head]);
  }

  // Stores the scores of the positions of `tile`, which start at `begin`, and
  // updates `maxima`. The sums started from kDotProductBias.
  template <typename Tile>
  HWY_INLINE void StoreScores(const Tile& tile, size_t begin,
                              FloatVectors<kHeadCount>& maxima) {
#pragma GCC unroll 4
    for (int i = 0; i < Tile::kVectorCount; ++i) {
      const size_t position = begin + i * kLaneCount;
      const Floats scales = LoadFloats(&key_scales_[position]);
      const Floats offsets = LoadFloats(&score_offsets_[position]);
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
        const Floats sums = kDotProductBias != 0
                                ? hn::BitCast(kFloats, tile.sums[head][i])
                                : tile.GetSums(head, i);
        const Floats scores = hn::MulAdd(sums, scales, offsets);
        maxima[head] = hn::Max(maxima[head], scores);
        StoreFloats(scores, &scores_[head][position]);
      }
    }
  }

  HWY_INLINE void SetQueryScales(const float* scales) {
#pragma GCC unroll 4
    for (int head = 0; head < kMaxHeadCount; ++head)
      query_scales_[head] = scales[head % kHeadCount];
  }

  HWY_INLINE void SetMaxScores(const FloatVectors<kHeadCount>& maxima) {
    ReduceMaxima<kHeadCount>(maxima, max_scores_);
  }

  // Returns -(kRoundingBias + weight), whose low byte is the weight. Adds the
  // exponentials, divided by kPowerCorrection, to `sums`.
  HWY_INLINE Floats ComputeBiasedWeights(int head, ptrdiff_t position,
                                         Floats& sums) const {
    const auto [mantissas, powers] = ComputeExponentials(head, position, sums);
    const Floats factors =
        LoadFloats(&value_scales_[position]) * Splat(weight_factor_);
    return hn::MulAdd(mantissas * factors, powers, Splat(-kRoundingBias));
  }

  // Replaces scores by their unquantized weights, divided by kPowerCorrection,
  // and returns those. Updates `sums` as ComputeBiasedWeights() does.
  HWY_INLINE Floats ComputeFloatWeights(int head, ptrdiff_t position,
                                        Floats& sums) {
    const auto [mantissas, powers] = ComputeExponentials(head, position, sums);
    const Floats weights =
        mantissas * powers * LoadFloats(&value_scales_[position]);
    StoreFloats(weights, &scores_[head][position]);
    return weights;
  }

  // Stores the weights of positions [0, end), given the `maxima` of the results
  // of ComputeFloatWeights().
  HWY_INLINE void QuantizeFloatWeights(const FloatVectors<kHeadCount>& maxima,
                                       ptrdiff_t end) {
    HeadFloats factors;
    ReduceMaxima<kHeadCount>(maxima, factors);
    for (int head = 0; head < kHeadCount; head += kLaneCount) {
      const Floats largest = LoadFloats(&factors[head]);
      StoreFloats(largest / Splat(kMaxAttentionWeight / kPowerCorrection),
                  &weight_scales_[head]);
      StoreFloats(Splat(-kMaxAttentionWeight) / largest, &factors[head]);
    }
    for (ptrdiff_t position = 0; position < end; position += kLaneCount) {
      FloatVectors<kHeadCount> weights;
#pragma GCC unroll 4
      for (int head = 0; head < kHeadCount; ++head) {
        weights[head] =
            LoadFloats(&scores_[head][position]) * Splat(factors[head]) -
            Splat(kRoundingBias);
      }
      StoreWeights(weights, position);
    }
  }

  // Stores the results of ComputeBiasedWeights() of all heads. Call it for
  // ascending positions from 0.
  HWY_INLINE void StoreWeights(const FloatVectors<kHeadCount>& biased_weights,
                               ptrdiff_t position) {
    Integers bits[kMaxHeadCount];
#pragma GCC unroll 4
    for (int head = 0; head < kMaxHeadCount; ++head)
      bits[head] = hn::BitCast(kIntegers, biased_weights[head % kHeadCount]);
#if HWY_TARGET == HWY_SCALAR
    for (int head = 0; head < kHeadCount; ++head)
      weights_[GetInterleavedOffset(kMaxHeadCount, head, position)] =
          hn::GetLane(bits[head]);
#else
    // The upper word of each lane is negative, so it saturates to 0.
    Integers groups =
        PackWords(PackWords(bits[0], bits[1]), PackWords(bits[2], bits[3]));
#if MOESERVE_HAS_WORD_SUMS
    if (position == 0) outlier_count_ = 0;
    const hn::DFromV<Words> words;
    const Words pair_sums =
        MultiplyPairs(groups, hn::Set(kIntegers, 0x01010101));
    if (HWY_UNLIKELY(!hn::AllFalse(
            words, pair_sums > hn::Set(words, WeightRows::kMaxPairSum)))) {
      const Integers even_bytes = hn::Set(kIntegers, 0x00ff00ff);
      OutlierWeights& outlier = outliers_[outlier_count_++];
      hn::StoreU(hn::AndNot(even_bytes, groups), kIntegers, outlier.groups);
      outlier.position = position;
      groups &= even_bytes;
    }
#endif
    hn::StoreU(groups, kIntegers,
               reinterpret_cast<int32_t*>(&weights_[position * kMaxHeadCount]));
#endif
  }

  // Adds the span to `state`, and computes the factors of the numerators.
  HWY_INLINE void Merge(const ExponentialSums& sums,
                        SoftmaxState<kHeadCount>& state) {
    MergeMaxScores(state);
#pragma GCC unroll 4
    for (int head = 0; head < kHeadCount; ++head) {
#pragma GCC unroll 4
      for (int i = 0; i < kPartialSumVectorCount; ++i) {
        float* const denominators = &state.denominators[head][i * kLaneCount];
        StoreFloats(LoadFloats(denominators) * Splat(old_factors_[head]) +
                        sums.vectors[head][i] * Splat(kPowerCorrection) *
                            Splat(span_factors_[head]),
                    denominators);
      }
    }
  }

  // Returns a row per head, which is 0 up to the next multiple of
  // kPartialSumCount after the visible positions.
  HWY_INLINE WeightRows GetWeights() const { return {weights_}; }
  // Returns the weights that GetWeights() omits.
  HWY_INLINE std::span<const OutlierWeights> GetOutliers() const {
    return {outliers_, MOESERVE_HAS_WORD_SUMS ? outlier_count_ : 0};
  }
  // The factors of the numerators so far and of the products with the weights.
  HWY_INLINE float GetOldFactor(int head) const { return old_factors_[head]; }
  HWY_INLINE float GetProductFactor(int head) const {
    return product_factors_[head];
  }

 private:
  // The exponent field n + kPowerBias encodes 2^n / kPowerCorrection, and the
  // field 0 encodes 0. With the odd bias 127, ties would round to an odd n.
  static constexpr float kPowerBias = 128;
  static constexpr float kPowerCorrection = 0.5F;

  // The product of the two is the coarse exponential / kPowerCorrection.
  struct Exponentials {
    Floats mantissas;
    Floats powers;
  };

  HWY_INLINE Exponentials ComputeExponentials(int head, ptrdiff_t position,
                                              Floats& sums) const {
    const Floats exponents = hn::Max(
        (LoadFloats(&scores_[head][position]) - Splat(max_scores_[head])) *
            Splat(query_scales_[head]),
        LoadFloats(&min_exponents_[position]));
    const Floats bias = Splat(kRoundingBias + kPowerBias);
    const Floats biased = exponents + bias;
    const Floats fractions = exponents - (biased - bias);
    const Floats mantissas =
        (fractions + Splat(kCoarseExp2Linear)) * fractions +
        Splat(kCoarseExp2Constant);
    const Floats powers =
        hn::BitCast(kFloats, hn::ShiftLeft<23>(hn::BitCast(kIntegers, biased)));
    sums = hn::MulAdd(mantissas, powers, sums);
    return {mantissas, powers};
  }

  HWY_INLINE void MergeMaxScores(SoftmaxState<kHeadCount>& state) {
    for (int head = 0; head < kHeadCount; head += kLaneCount) {
      // The side with the larger maximum has the factor exp2(0) = 1.
      const Floats old_max = LoadFloats(&state.max_scores[head]);
      const Floats span_max = LoadFloats(&max_scores_[head]);
      const Floats decay = Exp2(hn::Neg(hn::Abs(old_max - span_max)) *
                                hn::LoadDup128(kFloats, &query_scales_[head]));
      StoreFloats(hn::IfThenElse(old_max < span_max, decay, Splat(1)),
                  &old_factors_[head]);
      const Floats span_factors =
          hn::IfThenElse(old_max < span_max, Splat(1), decay);
      StoreFloats(span_factors, &span_factors_[head]);
      StoreFloats(span_factors * LoadFloats(&weight_scales_[head]),
                  &product_factors_[head]);
      StoreFloats(hn::Max(old_max, span_max), &state.max_scores[head]);
    }
  }

  alignas(kCacheLineSize) float scores_[kHeadCount][kSpanPositionCount];
  // These make the score of an invisible position -infinity, and its
  // exponential and weight 0.
  float key_scales_[kSpanPositionCount];
  float score_offsets_[kSpanPositionCount];
  float min_exponents_[kSpanPositionCount];
  float value_scales_[kSpanPositionCount];
  // Interleaved, with a row per head and a column per position.
  int8_t weights_[kMaxHeadCount * kSpanPositionCount];
  HeadFloats max_scores_;
  HeadFloats old_factors_;
  HeadFloats span_factors_;
  HeadFloats product_factors_;
  HeadFloats weight_scales_;
  alignas(16) float query_scales_[kMaxHeadCount];
  float weight_factor_;

  size_t outlier_count_ = 0;
  OutlierWeights outliers_[kSpanPositionCount / kLaneCount];
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_ATTENTION_SOFTMAX_INL_H_
