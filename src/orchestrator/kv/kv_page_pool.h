#ifndef MOESERVE_ORCHESTRATOR_KV_KV_PAGE_POOL_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_PAGE_POOL_H_

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "absl/status/statusor.h"
#include "base/executor.h"
#include "base/mapped_memory.h"
#include "model/kernels/kv_page_shape.h"

namespace moeserve {

// A reference to a KV page. The last one returns the page to its pool.
using KvPage = std::shared_ptr<std::byte>;

// Allocates KV pages from slabs of huge pages. It prefers low addresses, so
// that high slabs become empty and can return to the OS when load falls. Not
// thread-safe; must outlive its pages.
class KvPagePool {
 public:
  // The capacity is what `memory_limit` holds in whole slabs and groups. If
  // that is below `min_page_count`, one slab has exactly those pages.
  static absl::StatusOr<std::unique_ptr<KvPagePool>> Create(
      KvPageShape shape, size_t memory_limit, int min_page_count = 0);

  // Returns the lowest free page, or null if every page is in use. The contents
  // are arbitrary.
  KvPage Allocate();

  // The same for the page that attention reads after `previous_page`, which is
  // null at the start of a sequence. Prefers the adjacent page, and then the
  // start of an empty group.
  KvPage AllocateAfter(const std::byte* previous_page);

  void CopyPage(const std::byte* source, std::byte* destination) const;

  // Makes the slabs that will be allocated next resident, in background jobs.
  // A page fault inside a layer step would stall its whole cohort, in a virtual
  // machine for up to 10 ms. `executor` must be destroyed before this object.
  void PrefaultSlabs(Executor& executor);

  // Releases the slabs that have been empty since the previous call, apart from
  // a reserve in proportion to the used pages.
  void ReleaseUnusedSlabs();

  size_t page_size() const { return shape_.GetByteSize(); }
  int page_capacity() const { return page_capacity_; }
  int min_page_count() const { return min_page_count_; }
  int used_page_count() const { return used_page_count_; }
  size_t GetResidentBytes() const;

 private:
  struct Slab {
    int used_page_count = 0;
    bool is_resident = false;
    bool was_used = false;  // Since the last ReleaseUnusedSlabs().
  };

  KvPagePool(KvPageShape shape, size_t memory_limit, int min_page_count);
  int GetPageIndex(const std::byte* page) const;
  bool IsUsed(int page_index) const;
  int GetLowestEmptyGroup() const;
  KvPage AllocateAt(int page_index);
  void Free(int page_index);
  // Returns the bytes of the huge pages that hold a slab's KV pages.
  size_t GetSlabBytes(int slab_index) const;
  // Counts only empty groups, because the other free pages are the last choice.
  int GetResidentFreePageCount() const {
    return resident_slab_count_ * pages_per_slab_ - CountUsedGroupPages();
  }
  // Returns the pages, used or free, of the groups that are not empty.
  int CountUsedGroupPages() const {
    return (used_masks_.size() - empty_groups_.size()) * kKvGroupPageCount;
  }

  const KvPageShape shape_;
  const int min_page_count_;
  size_t slab_size_;
  int pages_per_slab_;
  int page_capacity_;
  MappedMemory memory_;
  std::vector<Slab> slabs_;
  // A bit for each used page of a group. All later groups are empty.
  std::vector<uint8_t> used_masks_;
  // Indices of `used_masks_`.
  std::set<int> empty_groups_;
  std::set<int> partial_groups_;
  int used_page_count_ = 0;
  int resident_slab_count_ = 0;
  std::atomic<int> prefault_job_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_PAGE_POOL_H_
