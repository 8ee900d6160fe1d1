#ifndef MOESERVE_MODEL_KERNELS_ATTENTION_H_
#define MOESERVE_MODEL_KERNELS_ATTENTION_H_

#include <cstddef>
#include <span>

#include "model/kernels/arithmetic.h"
#include "model/kernels/kv_page_shape.h"
#include "model/kernels/quantized_vector.h"
#include "model/kernels/rope_table.h"

namespace moeserve {

// Positions per KV page. A page holds the keys and values of all layers.
inline constexpr int kKvPagePositionCount = 64;

// `head_size` is 32, 64 or 128, `head_count` is a multiple of `kv_head_count`,
// and head_count * head_size is a multiple of kDimensionMultiple.
struct AttentionShape {
  // Its block size is a multiple of 64.
  constexpr KvPageShape GetKvPageShape(size_t layer_count) const {
    return {layer_count * kv_head_count,
            size_t{kKvPagePositionCount} * 2 * (head_size + 2)};
  }
  // Returns a multiple of 64.
  constexpr size_t GetQueryByteSize() const {
    return (head_count * (head_size + 8) + 63) / 64 * 64;
  }

  int head_count = 0;
  int kv_head_count = 0;
  int head_size = 0;
  Arithmetic arithmetic =
      Arithmetic::kSeeded;  // kTrained needs head_size >= 64.
};

struct AttentionRow {
  std::byte* query;  // GetQueryByteSize() bytes, 64-byte aligned.
  // The page table of the sequence. Pages are 64-byte aligned and may hold
  // arbitrary bytes at positions that were not written.
  std::byte* const* kv_pages;
  int position;
  // What the caller writes after ComputeAttention(), which prefetches it.
  std::span<const std::byte> next_output = {};
};

// projections[i] holds the query heads, the key heads and the value heads of
// rows[i], in that order. Rotates and quantizes them, and writes the row's
// query and its position of `layer` in the KV page. Writes no byte of another
// position, so threads may fill one page concurrently.
void StoreQueryKeyValue(AttentionShape shape, const RopeTable& rope_table,
                        int layer, std::span<const AttentionRow> rows,
                        std::span<const float* const> projections);

// Stores the causal attention of rows[i], head_count * head_size elements, in
// outputs[i], which may overlap the row's query. StoreQueryKeyValue() must have
// run at `layer` for all positions up to the row's. Adjacent rows with the same
// `kv_pages` pointer share the reads of the KV cache, and adjacent rows with
// the same leading pages read those from memory once. A result never depends on
// the other rows. Calls TaskPool::YieldToUrgentTasks().
void ComputeAttention(AttentionShape shape, int layer,
                      std::span<const AttentionRow> rows,
                      std::span<QuantizedVector* const> outputs);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ATTENTION_H_
