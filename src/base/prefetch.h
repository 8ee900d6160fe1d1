#ifndef MOESERVE_BASE_PREFETCH_H_
#define MOESERVE_BASE_PREFETCH_H_

#include <cstddef>

namespace moeserve {

// Starts to load `size` >= 1 bytes into the cache.
inline void Prefetch(const void* address, size_t size) {
  const auto* bytes = static_cast<const std::byte*>(address);
  for (size_t offset = 0; offset < size; offset += 64) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + size - 1);
  asm volatile("");  // Otherwise GCC deletes callers that only prefetch.
}

// Also takes ownership of the cache lines, so that later stores do not wait.
inline void PrefetchForWriting(const void* address, size_t size) {
  const auto* bytes = static_cast<const std::byte*>(address);
  // The builtin needs a compiler flag for this instruction, which every x86-64
  // CPU either has or ignores.
  for (size_t offset = 0; offset < size; offset += 64) {
    asm volatile("prefetchw (%0)" : : "r"(bytes + offset));
  }
  asm volatile("prefetchw (%0)" : : "r"(bytes + size - 1));
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_PREFETCH_H_
