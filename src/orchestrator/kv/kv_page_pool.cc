#include "orchestrator/kv/kv_page_pool.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kMinPagesPerSlab = 32;
// Free pages that are made resident in advance; at most a quarter of the used.
constexpr int kPrefaultPageCount = 256;
// Free pages stay resident up to this part of the used ones.
constexpr double kMaxReserveFraction = 0.25;
// Groups may have free pages up to this part of the used ones, which bounds the
// resident memory of short sequences.
constexpr double kMaxFragmentFraction = 0.25;

constexpr uint8_t kFullGroupMask = (1 << kKvGroupPageCount) - 1;

int RoundDownToGroups(size_t page_count) {
  return page_count / kKvGroupPageCount * kKvGroupPageCount;
}

}  // namespace

absl::StatusOr<std::unique_ptr<KvPagePool>> KvPagePool::Create(
    KvPageShape shape, size_t memory_limit, int min_page_count) {
  std::unique_ptr<KvPagePool> pool(
      new KvPagePool(shape, memory_limit, min_page_count));
  // A partial group spans the addresses of a whole one, so huge pages would
  // make all of it resident.
  const auto page_size = pool->page_capacity_ % kKvGroupPageCount == 0
                             ? MappedMemory::PageSize::kHuge
                             : MappedMemory::PageSize::kSmall;
  ASSIGN_OR_RETURN(
      pool->memory_,
      MappedMemory::Reserve(pool->slabs_.size() * pool->slab_size_, page_size));
  return pool;
}

KvPagePool::KvPagePool(KvPageShape shape, size_t memory_limit,
                       int min_page_count)
    : shape_(shape),
      min_page_count_(min_page_count),
      slab_size_(RoundUp(kMinPagesPerSlab * page_size(), kHugePageSize)),
      pages_per_slab_(RoundDownToGroups(slab_size_ / page_size())),
      page_capacity_(
          RoundDownToGroups(memory_limit * pages_per_slab_ / slab_size_)) {
  if (page_capacity_ < min_page_count) {
    slab_size_ = RoundUp(shape.GetArrayByteSize(min_page_count), kHugePageSize);
    pages_per_slab_ = RoundUp(min_page_count, kKvGroupPageCount);
    page_capacity_ = min_page_count;
  }
  slabs_.resize(DivideRoundingUp(page_capacity_, pages_per_slab_));
}

KvPage KvPagePool::Allocate() {
  if (used_page_count_ == page_capacity_) return nullptr;
  const int empty_group = GetLowestEmptyGroup();
  if (partial_groups_.empty() || *partial_groups_.begin() > empty_group)
    return AllocateAt(empty_group * kKvGroupPageCount);
  const int group = *partial_groups_.begin();
  return AllocateAt(group * kKvGroupPageCount +
                    std::countr_one(used_masks_[group]));
}

KvPage KvPagePool::AllocateAfter(const std::byte* previous_page) {
  if (previous_page != nullptr) {
    const int next_index = GetPageIndex(previous_page) + 1;
    if (next_index % kKvGroupPageCount != 0 && next_index < page_capacity_ &&
        !IsUsed(next_index))
      return AllocateAt(next_index);
  }
  const int page_index = GetLowestEmptyGroup() * kKvGroupPageCount;
  if (page_index >= page_capacity_ ||
      CountUsedGroupPages() > (1 + kMaxFragmentFraction) * used_page_count_)
    return Allocate();
  return AllocateAt(page_index);
}

void KvPagePool::CopyPage(const std::byte* source,
                          std::byte* destination) const {
  for (size_t block = 0; block < shape_.block_count; ++block) {
    const size_t offset = block * shape_.GetBlockStride();
    std::memcpy(destination + offset, source + offset, shape_.block_size);
  }
}

int KvPagePool::GetPageIndex(const std::byte* page) const {
  const size_t offset = page - memory_.data();
  const size_t slab_offset = offset % slab_size_;
  const size_t group_size = kKvGroupPageCount * page_size();
  return offset / slab_size_ * pages_per_slab_ +
         slab_offset / group_size * kKvGroupPageCount +
         slab_offset % group_size / shape_.block_size;
}

bool KvPagePool::IsUsed(int page_index) const {
  return (used_masks_[page_index / kKvGroupPageCount] &
          1 << page_index % kKvGroupPageCount) != 0;
}

int KvPagePool::GetLowestEmptyGroup() const {
  return empty_groups_.empty() ? static_cast<int>(used_masks_.size())
                               : *empty_groups_.begin();
}

KvPage KvPagePool::AllocateAt(int page_index) {
  const int group = page_index / kKvGroupPageCount;
  if (group == std::ssize(used_masks_)) used_masks_.push_back(0);
  used_masks_[group] |= 1 << page_index % kKvGroupPageCount;
  empty_groups_.erase(group);
  if (used_masks_[group] == kFullGroupMask) {
    partial_groups_.erase(group);
  } else {
    partial_groups_.insert(group);
  }
  ++used_page_count_;
  const int slab_index = page_index / pages_per_slab_;
  Slab& slab = slabs_[slab_index];
  ++slab.used_page_count;
  if (!std::exchange(slab.is_resident, true)) ++resident_slab_count_;
  slab.was_used = true;
  return {memory_.data() + slab_index * slab_size_ +
              shape_.GetPageOffset(page_index % pages_per_slab_),
          [this, page_index](std::byte* /*page*/) { Free(page_index); }};
}

void KvPagePool::Free(int page_index) {
  --used_page_count_;
  --slabs_[page_index / pages_per_slab_].used_page_count;
  const int group = page_index / kKvGroupPageCount;
  used_masks_[group] &= ~(1 << page_index % kKvGroupPageCount);
  if (used_masks_[group] != 0) {
    partial_groups_.insert(group);
    return;
  }
  partial_groups_.erase(group);
  empty_groups_.insert(group);
  while (empty_groups_.erase(std::ssize(used_masks_) - 1) > 0)
    used_masks_.pop_back();
}

size_t KvPagePool::GetSlabBytes(int slab_index) const {
  const int page_count = page_capacity_ - slab_index * pages_per_slab_;
  return std::min(slab_size_, RoundUp(page_count * page_size(), kHugePageSize));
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
