#ifndef MOESERVE_MODEL_KERNELS_KV_PAGE_COPY_H_
#define MOESERVE_MODEL_KERNELS_KV_PAGE_COPY_H_

#include <cstddef>

#include "model/kernels/attention.h"

namespace moeserve {

// In a message, the blocks of a page are consecutive.
enum class KvCopyDirection { kPageToPage, kPageToMessage, kMessageToPage };

// Copies the first `position_count` positions of each layer of a KV page, and
// touches no byte of another position. The pages need no alignment.
void CopyKvPagePositions(AttentionShape shape, int layer_count,
                         int position_count, const std::byte* source,
                         std::byte* destination, KvCopyDirection direction);

// Returns the bytes of one position of one layer.
constexpr size_t GetKvPositionByteSize(AttentionShape shape) {
  return shape.GetKvPageShape(1).GetByteSize() / kKvPagePositionCount;
}

// Copies positions [begin, end) of `layer` from a page table to `bytes`, and
// back. Both touch no byte of another position.
void PackKvPositions(AttentionShape shape, int layer, std::byte* const* pages,
                     int begin, int end, std::byte* bytes);
void UnpackKvPositions(AttentionShape shape, int layer, std::byte* const* pages,
                       int begin, int end, const std::byte* bytes);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_KV_PAGE_COPY_H_
