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
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_PREFETCH_H_
