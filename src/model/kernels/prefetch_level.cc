#include "model/kernels/prefetch_level.h"

namespace moeserve {
namespace {

// Measured in journal/design/prefetch-level.md. Family 19h is Zen 3 and Zen 4.
CacheLevel SelectStreamPrefetchLevel() noexcept {
  __builtin_cpu_init();
  return __builtin_cpu_is("amdfam19h") ? CacheLevel::kL2 : CacheLevel::kL1;
}

}  // namespace

const CacheLevel kStreamPrefetchLevel = SelectStreamPrefetchLevel();

}  // namespace moeserve
