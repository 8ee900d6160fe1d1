#include "base/heap.h"

#include <malloc.h>

namespace moeserve {
namespace {

// Under a sanitizer, which replaces malloc, glibc initializes its arena in the
// first malloc_trim(), without a lock. So that call precedes all threads.
[[maybe_unused]] const int kInitialTrimResult = malloc_trim(0);

}  // namespace

void RetainFreedHeapMemory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // The largest value that glibc accepts.
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  // Growing the heap waits for the page faults of all other threads.
  mallopt(M_TOP_PAD, 32 << 20);
}

void MapLargeBuffersSeparately() { mallopt(M_MMAP_THRESHOLD, 256 << 10); }

void UseSingleHeapArena() { mallopt(M_ARENA_MAX, 1); }

void ReleaseFreedHeapMemory() { malloc_trim(0); }

}  // namespace moeserve
