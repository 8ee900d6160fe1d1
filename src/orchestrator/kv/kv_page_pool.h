#ifndef MOESERVE_ORCHESTRATOR_KV_KV_PAGE_POOL_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_PAGE_POOL_H_

#include <atomic>
#include <cstddef>
#include <memory>
#include <set>
#include <vector>

#include "absl/status/statusor.h"
#include "base/executor.h"
#include "base/mapped_memory.h"

namespace moeserve {

// A reference to a KV page. The last one returns the page to its pool.
using KvPage = std::shared_ptr<std::byte>;

// Allocates KV pages from slabs of huge pages. It prefers low addresses, so
// that high slabs become empty and can return to the OS when load falls. Not
// thread-safe; must outlive its pages.
class KvPagePool {
 public:
  static absl::StatusOr<std::unique_ptr<KvPagePool>> Create(
      size_t page_size, size_t memory_limit);

  // Returns null if every page is in use. The contents are arbitrary.
  KvPage Allocate();

  // Makes the slabs that will be allocated next resident, in background jobs.
  // A page fault inside a layer step would stall its whole cohort, in a virtual
  // machine for up to 10 ms. `executor` must be destroyed before this object.
  void PrefaultSlabs(Executor& executor);

  // Releases the slabs that have been empty since the previous call, apart from
  // a reserve in proportion to the used pages.
  void ReleaseUnusedSlabs();

  size_t page_size() const { return page_size_; }
  int page_capacity() const { return page_capacity_; }
  int used_page_count() const { return used_page_count_; }
  size_t GetResidentBytes() const;

 private:
  struct Slab {
    int used_page_count = 0;
    bool is_resident = false;
    bool was_used = false;  // Since the last ReleaseUnusedSlabs().
  };

  KvPagePool(size_t page_size, size_t memory_limit);
  void Free(int page_index);
  // Returns the bytes of the huge pages that hold a slab's KV pages.
  size_t GetSlabBytes(int slab_index) const;
  int GetResidentFreePageCount() const {
    return resident_slab_count_ * pages_per_slab_ - used_page_count_;
  }

  const size_t page_size_;
  const size_t slab_size_;
  const int pages_per_slab_;
  const int page_capacity_;
  MappedMemory memory_;
  std::vector<Slab> slabs_;
  std::set<int> free_indices_;  // Free pages below `end_index_`.
  int end_index_ = 0;           // All pages from here on are free.
  int used_page_count_ = 0;
  int resident_slab_count_ = 0;
  std::atomic<int> prefault_job_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_PAGE_POOL_H_
