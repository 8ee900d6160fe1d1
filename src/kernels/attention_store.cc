// Implements StoreQueryKeyValue() of attention.h.

#include <array>
#include <cmath>
#include <cstring>

#include "kernels/attention.h"
#include "kernels/layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/attention_store.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "kernels/dot_product-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

HWY_INLINE void RotateHead(const float* head, const float* rotations,
                           int head_size, float* rotated) {
  const int half = head_size / 2;
  for (int i = 0; i < half; i += kLaneCount) {
    const Floats cosines = LoadFloats(rotations + i);
    const Floats sines = LoadFloats(rotations + half + i);
    const Floats first = LoadFloats(head + i);
    const Floats second = LoadFloats(head + half + i);
    StoreFloats(first * cosines - second * sines, rotated + i);
    StoreFloats(second * cosines + first * sines, rotated + half + i);
  }
}

// Returns the encoded scale.
HWY_INLINE uint16_t QuantizeKv(const float* head, int head_size,
                               int8_t* values) {
  const uint16_t scale =
      EncodeKvScale(ComputeMagnitude(head, head_size) / kMaxQuantizedValue);
  ScaleAndRound(head, head_size, 1 / DecodeKvScale(scale), values);
  return scale;
}

template <int kHeadSize>
HWY_INLINE void StoreQuery(AttentionShape shape, const float* heads,
                           const float* rotations, QueryView query) {
  const float exponent_factor = kLog2E / std::sqrt(float{kHeadSize});
  for (int head = 0; head < shape.head_count; ++head) {
    alignas(kCacheLineSize) std::array<float, kHeadSize> rotated;
    RotateHead(heads + head * kHeadSize, rotations, kHeadSize, rotated.data());
    query.scales()[head] =
        Quantize(rotated.data(), kHeadSize, query.values(head)) *
        exponent_factor;
  }
}

template <int kHeadSize>
HWY_INLINE void StoreKeyValue(const float* key_head, const float* value_head,
                              const float* rotations, KvBlock block, int slot) {
  alignas(kCacheLineSize) std::array<float, kHeadSize> rotated;
  alignas(kCacheLineSize) std::array<int8_t, kHeadSize> key;
  alignas(kCacheLineSize) std::array<int8_t, kHeadSize> value;
  RotateHead(key_head, rotations, kHeadSize, rotated.data());
  block.scales()[slot].key = QuantizeKv(rotated.data(), kHeadSize, key.data());
  block.scales()[slot].value = QuantizeKv(value_head, kHeadSize, value.data());
  uint8_t* const keys =
      block.keys() + GetInterleavedOffset(kKvPagePositionCount, slot, 0);
  int8_t* const values =
      block.values() + GetInterleavedOffset(kHeadSize, 0, slot);
#pragma GCC unroll 16
  for (int i = 0; i < kHeadSize; i += kGroupSize) {
    CopyGroupTogglingBias(&key[i], keys + i * kKvPagePositionCount);
  }
#pragma GCC unroll 16
  for (int i = 0; i < kHeadSize; ++i) values[i * kGroupSize] = value[i];
}

// The stores of one position touch many cache lines of its page.
template <int kHeadSize>
HWY_INLINE void PrefetchPosition(KvBlock block, int slot) {
  __builtin_prefetch(&block.scales()[slot].key, /*rw=*/1);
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

template <int kHeadSize>
void StoreRows(AttentionShape shape, const RopeTable& rope_table, int layer,
               std::span<const AttentionRow> rows,
               std::span<const float* const> projections) {
  for (size_t i = 0; i < rows.size(); ++i) {
    if (i > 0 && rows[i].kv_pages == rows[i - 1].kv_pages) continue;
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      PrefetchPosition<kHeadSize>(GetBlock(shape, rows[i], layer, kv_head),
                                  rows[i].position % kKvPagePositionCount);
    }
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    const AttentionRow& row = rows[i];
    const float* rotations = rope_table.GetRow(row.position);
    const QueryView query(shape, row.query);
    StoreQuery<kHeadSize>(shape, projections[i], rotations, query);
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      const float* key_head =
          projections[i] + (shape.head_count + kv_head) * kHeadSize;
      StoreKeyValue<kHeadSize>(key_head,
                               key_head + shape.kv_head_count * kHeadSize,
                               rotations, GetBlock(shape, row, layer, kv_head),
                               row.position % kKvPagePositionCount);
    }
    for (int head = 0; head < shape.head_count; ++head) {
      query.bias_corrections()[head] =
          ComputeBiasCorrection(query.values(head), kHeadSize);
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
