#include "orchestrator/kv/kv_page_pool.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kMinPagesPerSlab = 32;
// Free pages that are made resident in advance; at most a quarter of the used.
constexpr int kPrefaultPageCount = 256;
// Free pages stay resident up to this part of the used ones.
constexpr double kMaxReserveFraction = 0.25;

}  // namespace

absl::StatusOr<std::unique_ptr<KvPagePool>> KvPagePool::Create(
    size_t page_size, size_t memory_limit) {
  std::unique_ptr<KvPagePool> pool(new KvPagePool(page_size, memory_limit));
  ASSIGN_OR_RETURN(pool->memory_,
                   MappedMemory::Reserve(pool->slabs_.size() * pool->slab_size_,
                                         MappedMemory::PageSize::kHuge));
  return pool;
}

KvPagePool::KvPagePool(size_t page_size, size_t memory_limit)
    : page_size_(page_size),
      slab_size_(RoundUp(kMinPagesPerSlab * page_size, kHugePageSize)),
      pages_per_slab_(slab_size_ / page_size),
      page_capacity_(memory_limit * pages_per_slab_ / slab_size_),
      slabs_(DivideRoundingUp(page_capacity_, pages_per_slab_)) {}

KvPage KvPagePool::Allocate() {
  if (used_page_count_ == page_capacity_) return nullptr;
  const int page_index =
      free_indices_.empty()
          ? end_index_++
          : free_indices_.extract(free_indices_.begin()).value();
  ++used_page_count_;
  const int slab_index = page_index / pages_per_slab_;
  Slab& slab = slabs_[slab_index];
  ++slab.used_page_count;
  if (!std::exchange(slab.is_resident, true)) ++resident_slab_count_;
  slab.was_used = true;
  return {memory_.data() + slab_index * slab_size_ +
              page_index % pages_per_slab_ * page_size_,
          [this, page_index](std::byte* /*page*/) { Free(page_index); }};
}

void KvPagePool::Free(int page_index) {
  --used_page_count_;
  --slabs_[page_index / pages_per_slab_].used_page_count;
  free_indices_.insert(page_index);
  while (free_indices_.erase(end_index_ - 1) > 0) --end_index_;
}

size_t KvPagePool::GetSlabBytes(int slab_index) const {
  const int page_count = page_capacity_ - slab_index * pages_per_slab_;
  return std::min(slab_size_, RoundUp(page_count * page_size_, kHugePageSize));
}

size_t KvPagePool::GetResidentBytes() const {
  size_t byte_count = 0;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    if (slabs_[index].is_resident) byte_count += GetSlabBytes(index);
  }
  return byte_count;
}

void KvPagePool::PrefaultSlabs(Executor& executor) {
  const int min_free_count =
      std::min<int>(kPrefaultPageCount, kMaxReserveFraction * used_page_count_);
  for (size_t index = 0;
       index < slabs_.size() && GetResidentFreePageCount() < min_free_count;
       ++index) {
    if (std::exchange(slabs_[index].is_resident, true)) continue;
    ++resident_slab_count_;
    ++prefault_job_count_;
    executor.Submit(
        {static_cast<int>(GetSlabBytes(index) / kHugePageSize),
         [this, index](int task_index) {
           memory_.Populate(index * slab_size_ + task_index * kHugePageSize,
                            kHugePageSize);
         },
         [this](Duration) { --prefault_job_count_; }, Priority::kBackground,
         /*may_block=*/true});
  }
}

void KvPagePool::ReleaseUnusedSlabs() {
  // Such a job would make a released slab resident again.
  if (prefault_job_count_ > 0) return;
  const int reserve_count = kMaxReserveFraction * used_page_count_;
  for (int index = slabs_.size() - 1; index >= 0; --index) {
    Slab& slab = slabs_[index];
    if (slab.is_resident && !slab.was_used &&
        GetResidentFreePageCount() - pages_per_slab_ >= reserve_count) {
      memory_.Release(index * slab_size_, slab_size_);
      slab.is_resident = false;
      --resident_slab_count_;
    }
    slab.was_used = slab.used_page_count > 0;
  }
}

}  // namespace moeserve
