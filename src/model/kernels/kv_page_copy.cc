#include "model/kernels/kv_page_copy.h"

#include <cstring>

#include "model/kernels/layout.h"

namespace moeserve {
namespace {

// Calls copy(address, size) for each run of bytes of the positions.
template <typename Function>
void ForEachKvRun(AttentionShape shape, int layer, std::byte* const* pages,
                  int begin, int end, Function copy) {
  const int head_size = shape.head_size;
  for (int position = begin; position < end;) {
    std::byte* page = pages[position / kKvPagePositionCount];
    const int slot = position % kKvPagePositionCount;
    if (slot == 0 && end - position >= kKvPagePositionCount) {
      for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
        copy(page + KvBlock::GetOffset(shape, layer, kv_head),
             KvBlock::GetByteSize(head_size));
      }
      position += kKvPagePositionCount;
      continue;
    }
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      const KvBlock block(shape, page, layer, kv_head);
      copy(block.scales() + slot, sizeof(KvScales));
      for (int index = 0; index < head_size; index += kGroupSize) {
        copy(block.keys() +
                 GetInterleavedOffset(kKvPagePositionCount, slot, index),
             kGroupSize);
      }
      for (int index = 0; index < head_size; ++index)
        copy(block.values() + GetInterleavedOffset(head_size, index, slot), 1);
    }
    ++position;
  }
}

void CopyBlockPositions(int head_size, int position_count, KvBlock from,
                        KvBlock to) {
  if (position_count == kKvPagePositionCount) {
    std::memcpy(to.scales(), from.scales(), KvBlock::GetByteSize(head_size));
    return;
  }
  std::memcpy(to.scales(), from.scales(), position_count * sizeof(KvScales));
  for (int index = 0; index < head_size; index += kGroupSize) {
    const size_t offset = GetInterleavedOffset(kKvPagePositionCount, 0, index);
    std::memcpy(to.keys() + offset, from.keys() + offset,
                position_count * kGroupSize);
  }
  const int grouped_count = position_count / kGroupSize * kGroupSize;
  std::memcpy(to.values(), from.values(), grouped_count * head_size);
  for (int slot = grouped_count; slot < position_count; ++slot) {
    for (int index = 0; index < head_size; ++index) {
      const size_t offset = GetInterleavedOffset(head_size, index, slot);
      to.values()[offset] = from.values()[offset];
    }
  }
}

}  // namespace

void PackKvPositions(AttentionShape shape, int layer, std::byte* const* pages,
                     int begin, int end, std::byte* bytes) {
  ForEachKvRun(shape, layer, pages, begin, end, [&](void* run, size_t size) {
    std::memcpy(bytes, run, size);
    bytes += size;
  });
}

void UnpackKvPositions(AttentionShape shape, int layer, std::byte* const* pages,
                       int begin, int end, const std::byte* bytes) {
  ForEachKvRun(shape, layer, pages, begin, end, [&](void* run, size_t size) {
    std::memcpy(run, bytes, size);
    bytes += size;
  });
}

void CopyKvPagePositions(AttentionShape shape, int layer_count,
                         int position_count, const std::byte* source,
                         std::byte* destination, KvCopyDirection direction) {
  const KvPageShape page = shape.GetKvPageShape(layer_count);
  const auto get_stride = [&](bool is_message) {
    return is_message ? page.block_size : page.GetBlockStride();
  };
  for (size_t block = 0; block < page.block_count; ++block) {
    CopyBlockPositions(shape.head_size, position_count,
                       {const_cast<std::byte*>(source), shape.head_size},
                       {destination, shape.head_size});
    source += get_stride(direction == KvCopyDirection::kMessageToPage);
    destination += get_stride(direction == KvCopyDirection::kPageToMessage);
  }
}

}  // namespace moeserve
