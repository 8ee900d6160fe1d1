#ifndef MOESERVE_MODEL_KERNELS_LAYOUT_H_
#define MOESERVE_MODEL_KERNELS_LAYOUT_H_

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "model/kernels/attention.h"
#include "model/kernels/matrix.h"

// The memory layouts of packed matrices, KV pages and queries. Internal to the
// kernels.

namespace moeserve {

inline constexpr int kCacheLineSize = 64;

// One dot-product instruction multiplies a group of this many unsigned bytes
// with as many signed bytes in each 32-bit lane.
inline constexpr int kGroupSize = 4;

// Weights and keys are the unsigned operand, so they are stored plus this.
inline constexpr int kUnsignedBias = 128;

// Adding kUnsignedBias to a byte and subtracting it both invert its top bit.
inline void CopyGroupTogglingBias(const void* source, void* destination) {
  uint32_t group = 0;
  std::memcpy(&group, source, kGroupSize);
  group ^= 0x01010101U * kUnsignedBias;
  std::memcpy(destination, &group, kGroupSize);
}

// Returns the offset of an element in a [column / 4][row][column % 4] array.
constexpr size_t GetInterleavedOffset(int row_count, int row, int column) {
  return (column / kGroupSize * row_count + row) * kGroupSize +
         column % kGroupSize;
}

// A packed matrix is a sequence of panels. A panel holds the interleaved values
// of this many rows and then their scales, so a product reads sequentially.
inline constexpr int kPanelRowCount = 64;

constexpr size_t GetPanelByteSize(int column_count) {
  return MatrixShape{kPanelRowCount, column_count}.GetPackedByteSize();
}

constexpr size_t GetValueOffset(MatrixShape shape, int row, int column) {
  return row / kPanelRowCount * GetPanelByteSize(shape.column_count) +
         GetInterleavedOffset(kPanelRowCount, row % kPanelRowCount, column);
}

constexpr size_t GetScaleOffset(MatrixShape shape, int row) {
  return row / kPanelRowCount * GetPanelByteSize(shape.column_count) +
         kPanelRowCount * shape.column_count +
         row % kPanelRowCount * sizeof(float);
}

// A panel of an expert's first matrix holds this many gate rows and then the
// corresponding up rows.
inline constexpr int kPanelGateCount = kPanelRowCount / 2;

constexpr int GetGateRow(int index) {
  return index / kPanelGateCount * kPanelRowCount + index % kPanelGateCount;
}

// The upper 16 bits of the two float scales of a position.
struct KvScales {
  uint16_t key;
  uint16_t value;
};

// One KV head of one layer in one page, in the order in which attention reads
// it.
class KvBlock {
 public:
  static constexpr size_t GetByteSize(int head_size) {
    return kKvPagePositionCount * (sizeof(KvScales) + 2 * head_size);
  }

  // Returns the offset of a block in its page.
  static constexpr size_t GetOffset(AttentionShape shape, int layer,
                                    int kv_head) {
    return (layer * shape.kv_head_count + kv_head) *
           shape.GetKvPageShape(1).GetBlockStride();
  }

  KvBlock(std::byte* data, int head_size)
      : data_(data), head_size_(head_size) {}
  KvBlock(AttentionShape shape, std::byte* page, int layer, int kv_head)
      : KvBlock(page + GetOffset(shape, layer, kv_head), shape.head_size) {}

  KvScales* scales() const { return reinterpret_cast<KvScales*>(data_); }
  // Interleaved, with a row per position.
  uint8_t* keys() const {
    return reinterpret_cast<uint8_t*>(scales() + kKvPagePositionCount);
  }
  // Interleaved, with a column per position.
  int8_t* values() const {
    return reinterpret_cast<int8_t*>(keys() +
                                     kKvPagePositionCount * head_size_);
  }

 private:
  std::byte* data_;
  int head_size_;
};

inline float DecodeKvScale(uint16_t bits) {
  return std::bit_cast<float>(uint32_t{bits} << 16);
}

// Rounds up, so that quantized values stay in [-127, 127].
inline uint16_t EncodeKvScale(float scale) {
  return (std::bit_cast<uint32_t>(scale) + 0xffff) >> 16;
}

// The quantized query heads of one row.
class QueryView {
 public:
  QueryView(AttentionShape shape, std::byte* query)
      : query_(query), shape_(shape) {}

  int8_t* values(int head) const {
    return reinterpret_cast<int8_t*>(query_) + head * shape_.head_size;
  }
  // Per head, the factor from a score to a base-2 exponent.
  float* scales() const {
    return reinterpret_cast<float*>(values(shape_.head_count));
  }
  // Per head, -kUnsignedBias times the sum of its values.
  int32_t* bias_corrections() const {
    return reinterpret_cast<int32_t*>(scales() + shape_.head_count);
  }

 private:
  std::byte* query_;
  AttentionShape shape_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_LAYOUT_H_
