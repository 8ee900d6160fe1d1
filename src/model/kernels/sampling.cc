#include "model/kernels/sampling.h"

#include <algorithm>
#include <limits>

#include "model/kernels/random.h"
#include "model/kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/sampling.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

HWY_INLINE Integers LoadWeights(const uint32_t* weights) {
  return LoadGroups(weights);
}

HWY_INLINE void StoreWeights(Integers vector, uint32_t* weights) {
  hn::StoreU(vector, kIntegers, reinterpret_cast<int32_t*>(weights));
}

// Returns `weights` in the lanes of `mask`, and 0 in the others.
HWY_INLINE Integers MaskWeights(hn::Mask<decltype(kFloats)> mask,
                                Integers weights) {
  return hn::IfThenElseZero(hn::RebindMask(kIntegers, mask), weights);
}

// A sum of weights that may exceed 32 bits.
class WeightSum {
 public:
  HWY_INLINE WeightSum() : high_(hn::Zero(kIntegers)), low_(high_) {}

  HWY_INLINE void Add(Integers weights) {
    high_ += hn::ShiftRight<kLowBitCount>(weights);
    low_ += weights & hn::Set(kIntegers, (1 << kLowBitCount) - 1);
  }

  HWY_INLINE uint64_t GetTotal() const {
    return (uint64_t{static_cast<uint32_t>(ReduceSum(high_))} << kLowBitCount) +
           static_cast<uint32_t>(ReduceSum(low_));
  }

 private:
  static constexpr int kLowBitCount = 12;

  Integers high_;
  Integers low_;
};

int FindMaxLogit(std::span<const float> logits) {
  constexpr int kVectorCount = 4;
  FloatVectors<kVectorCount> maxima;
#pragma GCC unroll 4
  for (Floats& vector : maxima) vector = Splat(-kInfinity);
  for (size_t begin = 0; begin < logits.size();
       begin += kVectorCount * kLaneCount) {
#pragma GCC unroll 4
    for (int i = 0; i < kVectorCount; ++i) {
      maxima[i] =
          hn::Max(LoadFloats(&logits[begin + i * kLaneCount]), maxima[i]);
    }
  }
  const Floats max_logit = hn::MaxOfLanes(
      kFloats,
      hn::Max(hn::Max(maxima[0], maxima[1]), hn::Max(maxima[2], maxima[3])));
  for (size_t i = 0; i < logits.size(); i += kLaneCount) {
    const auto equal = LoadFloats(&logits[i]) == max_logit;
    if (!hn::AllFalse(kFloats, equal))
      return i + hn::FindFirstTrue(kFloats, equal);
  }
  return 0;
}

uint64_t ComputeSamplingWeights(std::span<const float> logits, float max_logit,
                                float temperature,
                                std::span<uint32_t> weights) {
  const Floats factor =
      Splat(std::min(kLog2E / temperature, std::numeric_limits<float>::max()));
  WeightSum sum;
  // Independent vectors hide the latency of Exp2().
  constexpr int kVectorCount = 4;
  for (size_t begin = 0; begin < logits.size();
       begin += kVectorCount * kLaneCount) {
    FloatVectors<kVectorCount> vectors;
#pragma GCC unroll 4
    for (int i = 0; i < kVectorCount; ++i) {
      vectors[i] =
          (LoadFloats(&logits[begin + i * kLaneCount]) - Splat(max_logit)) *
          factor;
    }
    Exp2InPlace(vectors);
    Integers block_sums = hn::Zero(kIntegers);
#pragma GCC unroll 4
    for (int i = 0; i < kVectorCount; ++i) {
      const Integers vector =
          RoundToIntegers(vectors[i] * Splat(kMaxSamplingWeight));
      block_sums += vector;
      StoreWeights(vector, &weights[begin + i * kLaneCount]);
    }
    sum.Add(block_sums);
  }
  return sum.GetTotal();
}

// The end of a prefix of the ranking: it holds the tokens above `logit`, and
// those at `logit` until they have contributed `tie_weight`.
struct Cutoff {
  float logit;
  int64_t tie_weight;
};

// Finds the shortest prefix with `required_weight` by quickselect, in expected
// linear time. If kCount is set, every token has the weight 1.
template <bool kCount>
Cutoff FindCutoff(std::span<const float> all_logits, const uint32_t* weights,
                  uint64_t required_weight) {
  thread_local ScratchArray<float> logit_scratch;
  thread_local ScratchArray<uint32_t> weight_scratch;
  float* const kept_logits =
      logit_scratch.Reserve(all_logits.size() + kLaneCount);
  uint32_t* const kept_weights =
      weight_scratch.Reserve(all_logits.size() + kLaneCount);
  const float* logits = all_logits.data();
  for (size_t size = all_logits.size(); size > 0;) {
    const float pivot = logits[MixBits(size) % size];
    WeightSum above;
    WeightSum equal;
    for (size_t i = 0; i < size; i += kLaneCount) {
      const Floats vector = LoadFloats(logits + i);
      const Integers addends =
          kCount ? hn::Set(kIntegers, 1) : LoadWeights(weights + i);
      above.Add(MaskWeights(vector > Splat(pivot), addends));
      equal.Add(MaskWeights(vector == Splat(pivot), addends));
    }
    const uint64_t above_weight = above.GetTotal();
    const bool keep_above = above_weight >= required_weight;
    if (!keep_above) {
      required_weight -= above_weight;
      const uint64_t equal_weight = equal.GetTotal();
      if (equal_weight >= required_weight)
        return {pivot, static_cast<int64_t>(required_weight)};
      required_weight -= equal_weight;
    }
    size_t kept_count = 0;
    for (size_t i = 0; i < size; i += kLaneCount) {
      const Floats vector = LoadFloats(logits + i);
      const auto keep =
          keep_above ? vector > Splat(pivot) : vector < Splat(pivot);
      if constexpr (!kCount) {
        StoreWeights(hn::Compress(LoadWeights(weights + i),
                                  hn::RebindMask(kIntegers, keep)),
                     kept_weights + kept_count);
      }
      StoreFloats(hn::Compress(vector, keep), kept_logits + kept_count);
      kept_count += hn::CountTrue(kFloats, keep);
    }
    // NaN pads the last vector, because it fails every comparison.
    StoreFloats(Splat(std::numeric_limits<float>::quiet_NaN()),
                kept_logits + kept_count);
    logits = kept_logits;
    weights = kept_weights;
    size = kept_count;
  }
  return {-kInfinity, std::numeric_limits<int64_t>::max()};
}

template <bool kCount>
uint64_t KeepPrefix(std::span<const float> logits, uint64_t required_weight,
                    std::span<uint32_t> weights) {
  Cutoff cutoff = FindCutoff<kCount>(logits, weights.data(), required_weight);
  WeightSum sum;
  for (size_t begin = 0; begin < logits.size(); begin += kLaneCount) {
    const Floats vector = LoadFloats(&logits[begin]);
    if (!hn::AllFalse(kFloats, vector == Splat(cutoff.logit))) {
      for (size_t i = begin; i < begin + kLaneCount; ++i) {
        if (logits[i] != cutoff.logit) continue;
        if (cutoff.tie_weight <= 0) weights[i] = 0;
        cutoff.tie_weight -= kCount ? 1 : weights[i];
      }
    }
    const Integers kept = MaskWeights(vector >= Splat(cutoff.logit),
                                      LoadWeights(&weights[begin]));
    sum.Add(kept);
    StoreWeights(kept, &weights[begin]);
  }
  return sum.GetTotal();
}

uint64_t KeepTopCount(std::span<const float> logits, int count,
                      std::span<uint32_t> weights) {
  return KeepPrefix<true>(logits, count, weights);
}

uint64_t KeepTopWeight(std::span<const float> logits, uint64_t required_weight,
                       std::span<uint32_t> weights) {
  return KeepPrefix<false>(logits, required_weight, weights);
}

int FindCumulativeWeight(std::span<const uint32_t> weights, uint64_t target) {
  size_t index = 0;
  for (; index + kSamplingBlockSize < weights.size();
       index += kSamplingBlockSize) {
    Integers sums = hn::Zero(kIntegers);
#pragma GCC unroll 8
    for (int i = 0; i < kSamplingBlockSize; i += kLaneCount)
      sums += LoadWeights(&weights[index + i]);
    const auto block_weight = static_cast<uint32_t>(ReduceSum(sums));
    if (target < block_weight) break;
    target -= block_weight;
  }
  while (index + 1 < weights.size() && target >= weights[index])
    target -= weights[index++];
  return index;
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(FindMaxLogit);
HWY_EXPORT(ComputeSamplingWeights);
HWY_EXPORT(KeepTopCount);
HWY_EXPORT(KeepTopWeight);
HWY_EXPORT(FindCumulativeWeight);

int FindMaxLogit(std::span<const float> logits) {
  return HWY_DYNAMIC_DISPATCH(FindMaxLogit)(logits);
}

uint64_t ComputeSamplingWeights(std::span<const float> logits, float max_logit,
                                float temperature,
                                std::span<uint32_t> weights) {
  return HWY_DYNAMIC_DISPATCH(ComputeSamplingWeights)(logits, max_logit,
                                                      temperature, weights);
}

uint64_t KeepTopCount(std::span<const float> logits, int count,
                      std::span<uint32_t> weights) {
  return HWY_DYNAMIC_DISPATCH(KeepTopCount)(logits, count, weights);
}

uint64_t KeepTopWeight(std::span<const float> logits, uint64_t required_weight,
                       std::span<uint32_t> weights) {
  return HWY_DYNAMIC_DISPATCH(KeepTopWeight)(logits, required_weight, weights);
}

int FindCumulativeWeight(std::span<const uint32_t> weights, uint64_t target) {
  return HWY_DYNAMIC_DISPATCH(FindCumulativeWeight)(weights, target);
}

}  // namespace moeserve
#endif  // HWY_ONCE
