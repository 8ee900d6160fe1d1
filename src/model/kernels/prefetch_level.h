#ifndef MOESERVE_MODEL_KERNELS_PREFETCH_LEVEL_H_
#define MOESERVE_MODEL_KERNELS_PREFETCH_LEVEL_H_

namespace moeserve {

// The values are the locality arguments of __builtin_prefetch().
enum class CacheLevel { kL1 = 3, kL2 = 2 };

// The cache into which this CPU prefetches a stream from DRAM fastest.
extern const CacheLevel kStreamPrefetchLevel;

// Whether a core reads several streams from DRAM faster than one.
extern const bool kShouldInterleavePrefetches;

template <CacheLevel kLevel>
[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address, /*rw=*/0, static_cast<int>(kLevel));
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_PREFETCH_LEVEL_H_
