#ifndef MOESERVE_MODEL_KERNELS_KV_PAGE_SHAPE_H_
#define MOESERVE_MODEL_KERNELS_KV_PAGE_SHAPE_H_

#include <cstddef>

#include "base/mapped_memory.h"

namespace moeserve {

// KV pages lie in memory in groups of this many, whose blocks are interleaved.
// Attention reads one block of each page, and DRAM serves adjacent ones faster.
// See journal/design/orchestrator-cpu-time.md.
inline constexpr int kKvGroupPageCount = 4;

// A KV page has a block for each layer and KV head. Its address is that of its
// first block.
struct KvPageShape {
  constexpr size_t GetByteSize() const { return block_count * block_size; }
  // Returns the distance between the blocks of a page.
  constexpr size_t GetBlockStride() const {
    return kKvGroupPageCount * block_size;
  }
  // Returns the offset of a page in an array of groups.
  constexpr size_t GetPageOffset(size_t page_index) const {
    const size_t slot = page_index % kKvGroupPageCount;
    return (page_index - slot) * GetByteSize() + slot * block_size;
  }
  // Returns the size of such an array with at least `page_count` pages.
  constexpr size_t GetArrayByteSize(size_t page_count) const {
    return RoundUp(page_count, kKvGroupPageCount) * GetByteSize();
  }

  size_t block_count;
  size_t block_size;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_KV_PAGE_SHAPE_H_
