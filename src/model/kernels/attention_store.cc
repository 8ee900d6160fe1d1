// Implements StoreQueryKeyValue() of attention.h.

#include <array>
#include <cmath>
#include <cstring>

#include "model/kernels/attention.h"
#include "model/kernels/layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/attention_store.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/hadamard-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

constexpr size_t kPrefetchRowDistance = 2;

// The floats of one head, in registers if they fit.
template <int kHeadSize>
class HeadVectors {
  static constexpr int kVectorCount = kHeadSize / kLaneCount;

 public:
  HWY_INLINE explicit HeadVectors(const float* head) {
#pragma GCC unroll 8
    for (int i = 0; i < kVectorCount; ++i)
      vectors_[i] = LoadFloats(head + i * kLaneCount);
  }

  HWY_INLINE void Rotate(const float* rotations, Arithmetic arithmetic) {
    constexpr int kHalf = kVectorCount / 2;
#pragma GCC unroll 4
    for (int i = 0; i < kHalf; ++i) {
      const Floats cosines = LoadFloats(rotations + i * kLaneCount);
      const Floats sines = LoadFloats(rotations + (kHalf + i) * kLaneCount);
      const Floats first = vectors_[i];
      const Floats second = vectors_[kHalf + i];
      vectors_[i] = first * cosines - second * sines;
      vectors_[kHalf + i] = second * cosines + first * sines;
    }
    if constexpr (kHeadSize >= kHadamardSize) {
      if (arithmetic != Arithmetic::kTrained) return;
#pragma GCC unroll 2
      for (int i = 0; i < kVectorCount; i += kHadamardVectorCount)
        TransformBlock(&vectors_[i]);
    }
  }

  HWY_INLINE float ComputeMagnitude() const {
    Floats magnitudes = Splat(kMinMagnitude);
#pragma GCC unroll 8
    for (int i = 0; i < kVectorCount; ++i)
      magnitudes = UpdateMagnitudes(magnitudes, vectors_[i]);
    return ReduceMax(magnitudes);
  }

  // Returns rint(factor * the lanes that start at `index`).
  HWY_INLINE Integers Quantize(int index, float factor) const {
    const Floats scaled = vectors_[index / kLaneCount] * Splat(factor);
    return hn::BitCast(kIntegers, scaled + Splat(kRoundingBias)) -
           hn::BitCast(kIntegers, Splat(kRoundingBias));
  }

  HWY_INLINE uint16_t ComputeKvScale() const {
    return EncodeKvScale(ComputeMagnitude() / kMaxQuantizedValue);
  }

 private:
  FloatVectors<kVectorCount> vectors_;
};

// Stores lanes that are in the range of Byte.
template <typename Byte>
HWY_INLINE void StoreBytes(Integers lanes, Byte* bytes) {
  const hn::Rebind<Byte, decltype(kIntegers)> narrow;
  hn::StoreU(hn::DemoteTo(narrow, lanes), narrow, bytes);
}

template <int kHeadSize>
HWY_INLINE void StoreQuery(const float* projection, const float* rotations,
                           Arithmetic arithmetic, QueryView query, int head) {
  HeadVectors<kHeadSize> vectors(projection);
  vectors.Rotate(rotations, arithmetic);
  const float magnitude = vectors.ComputeMagnitude();
  int8_t* const values = query.values(head);
  Integers sums = hn::Zero(kIntegers);
#pragma GCC unroll 8
  for (int i = 0; i < kHeadSize; i += kLaneCount) {
    const Integers lanes = vectors.Quantize(i, kMaxQuantizedValue / magnitude);
    sums += lanes;
    StoreBytes(lanes, values + i);
  }
  query.scales()[head] =
      magnitude / kMaxQuantizedValue * (kLog2E / std::sqrt(float{kHeadSize}));
  query.bias_corrections()[head] = -kUnsignedBias * ReduceSum(sums);
}

template <int kHeadSize>
HWY_INLINE void StoreKey(const float* projection, const float* rotations,
                         Arithmetic arithmetic, KvBlock block, int slot) {
  HeadVectors<kHeadSize> vectors(projection);
  vectors.Rotate(rotations, arithmetic);
  const uint16_t scale = vectors.ComputeKvScale();
  block.scales()[slot].key = scale;
  alignas(kCacheLineSize) std::array<uint8_t, kHeadSize> key;
#pragma GCC unroll 8
  for (int i = 0; i < kHeadSize; i += kLaneCount) {
    StoreBytes(vectors.Quantize(i, 1 / DecodeKvScale(scale)) +
                   hn::Set(kIntegers, kUnsignedBias),
               &key[i]);
  }
  uint8_t* const keys =
      block.keys() + GetInterleavedOffset(kKvPagePositionCount, slot, 0);
#pragma GCC unroll 16
  for (int i = 0; i < kHeadSize; i += kGroupSize)
    std::memcpy(keys + i * kKvPagePositionCount, &key[i], kGroupSize);
}

template <int kHeadSize>
HWY_INLINE void StoreValue(const float* projection, KvBlock block, int slot) {
  const HeadVectors<kHeadSize> vectors(projection);
  const uint16_t scale = vectors.ComputeKvScale();
  block.scales()[slot].value = scale;
  const int byte_index = slot % kGroupSize;
  int8_t* const groups =
      block.values() + GetInterleavedOffset(kHeadSize, 0, slot - byte_index);
#pragma GCC unroll 8
  for (int i = 0; i < kHeadSize; i += kLaneCount) {
    const Integers lanes = vectors.Quantize(i, 1 / DecodeKvScale(scale));
#if HWY_TARGET <= HWY_AVX3
    _mm512_mask_storeu_epi8(groups + i * kGroupSize,
                            0x1111111111111111U << byte_index,
                            hn::ShiftLeftSame(lanes, 8 * byte_index).raw);
#else
    std::array<int8_t, kLaneCount> bytes;
    StoreBytes(lanes, bytes.data());
#pragma GCC unroll 8
    for (int lane = 0; lane < kLaneCount; ++lane)
      groups[(i + lane) * kGroupSize + byte_index] = bytes[lane];
#endif
  }
}

// The stores of one position touch many cache lines of its page.
template <int kHeadSize>
HWY_INLINE void PrefetchPosition(KvBlock block, int slot) {
  __builtin_prefetch(&block.scales()[slot], /*rw=*/1);
  for (int i = 0; i < kHeadSize; i += kGroupSize) {
    __builtin_prefetch(
        block.keys() + GetInterleavedOffset(kKvPagePositionCount, slot, i),
        /*rw=*/1);
  }
  for (int i = 0; i < kHeadSize; i += kCacheLineSize / kGroupSize) {
    __builtin_prefetch(
        block.values() + GetInterleavedOffset(kHeadSize, i, slot), /*rw=*/1);
  }
}

HWY_INLINE KvBlock GetBlock(AttentionShape shape, const AttentionRow& row,
                            int layer, int kv_head) {
  return {shape, row.kv_pages[row.position / kKvPagePositionCount], layer,
          kv_head};
}

// Prefetches for rows[index], if it exists and starts another sequence.
template <int kHeadSize>
HWY_INLINE void PrefetchRow(AttentionShape shape, int layer,
                            std::span<const AttentionRow> rows, size_t index) {
  if (index >= rows.size()) return;
  const AttentionRow& row = rows[index];
  if (index > 0 && row.kv_pages == rows[index - 1].kv_pages) return;
  for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
    PrefetchPosition<kHeadSize>(GetBlock(shape, row, layer, kv_head),
                                row.position % kKvPagePositionCount);
  }
}

template <int kHeadSize>
void StoreRows(AttentionShape shape, const RopeTable& rope_table, int layer,
               std::span<const AttentionRow> rows,
               std::span<const float* const> projections) {
  // This loop is short, so the misses of all page tables and TLB entries
  // overlap. The lines of all rows would overflow the CPU's miss queue.
  for (const AttentionRow& row : rows)
    __builtin_prefetch(GetBlock(shape, row, layer, 0).scales(), /*rw=*/1);
  for (size_t i = 0; i < kPrefetchRowDistance; ++i)
    PrefetchRow<kHeadSize>(shape, layer, rows, i);
  for (size_t i = 0; i < rows.size(); ++i) {
    PrefetchRow<kHeadSize>(shape, layer, rows, i + kPrefetchRowDistance);
    const AttentionRow& row = rows[i];
    const float* rotations = rope_table.GetRow(row.position);
    const QueryView query(shape, row.query);
    const int slot = row.position % kKvPagePositionCount;
    const float* projection = projections[i];
    for (int head = 0; head < shape.head_count; ++head, projection += kHeadSize)
      StoreQuery<kHeadSize>(projection, rotations, shape.arithmetic, query,
                            head);
    for (int kv_head = 0; kv_head < shape.kv_head_count;
         ++kv_head, projection += kHeadSize) {
      const KvBlock block = GetBlock(shape, row, layer, kv_head);
      StoreKey<kHeadSize>(projection, rotations, shape.arithmetic, block, slot);
      StoreValue<kHeadSize>(projection + shape.kv_head_count * kHeadSize, block,
                            slot);
    }
  }
}

void StoreQueryKeyValue(AttentionShape shape, const RopeTable& rope_table,
                        int layer, std::span<const AttentionRow> rows,
                        std::span<const float* const> projections) {
  const auto store_rows = shape.head_size == 32   ? StoreRows<32>
                          : shape.head_size == 64 ? StoreRows<64>
                                                  : StoreRows<128>;
  store_rows(shape, rope_table, layer, rows, projections);
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(StoreQueryKeyValue);

void StoreQueryKeyValue(AttentionShape shape, const RopeTable& rope_table,
                        int layer, std::span<const AttentionRow> rows,
                        std::span<const float* const> projections) {
  HWY_DYNAMIC_DISPATCH(StoreQueryKeyValue)
  (shape, rope_table, layer, rows, projections);
}

}  // namespace moeserve
#endif  // HWY_ONCE
