#include "model/kernels/prefetch_level.h"

namespace moeserve {
namespace {

// Measured in journal/design/prefetch-level.md. Family 19h is Zen 3 and Zen 4.
CacheLevel SelectStreamPrefetchLevel() noexcept {
  __builtin_cpu_init();
  return __builtin_cpu_is("amdfam19h") ? CacheLevel::kL2 : CacheLevel::kL1;
}

bool IsIntelCpu() noexcept {
  __builtin_cpu_init();
  return __builtin_cpu_is("intel");
}

}  // namespace

const CacheLevel kStreamPrefetchLevel = SelectStreamPrefetchLevel();
const bool kShouldInterleavePrefetches = IsIntelCpu();

}  // namespace moeserve
