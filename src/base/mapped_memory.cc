#include "base/mapped_memory.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdint>

#include "absl/strings/str_cat.h"
#include "base/timer.h"

namespace moeserve {

absl::StatusOr<MappedMemory> MappedMemory::Reserve(size_t size,
                                                   PageSize page_size) {
  size = RoundUp(size, kHugePageSize);
  void* mapping = mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) {  // NOLINT(performance-no-int-to-ptr)
    return absl::ErrnoToStatus(
        errno, absl::StrCat("cannot reserve ", size, " bytes of memory"));
  }
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t padding = RoundUp(address, kHugePageSize) - address;
  MappedMemory memory;
  memory.data_ = static_cast<std::byte*>(mapping) + padding;
  memory.size_ = size;
  if (padding > 0) munmap(mapping, padding);
  munmap(memory.data_ + size, kHugePageSize - padding);
  // A simulation writes few bytes of its KV pages and weights.
  const bool is_huge =
      page_size == PageSize::kHuge && SimulatedTime::GetCurrent() == nullptr;
  madvise(memory.data_, size, is_huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  return memory;
}

MappedMemory::~MappedMemory() {
  if (data_ != nullptr) munmap(data_, size_);
}

void MappedMemory::Populate(size_t offset, size_t size) const {
  madvise(data_ + offset, size, MADV_POPULATE_WRITE);
}

void MappedMemory::Release(size_t offset, size_t size) const {
  // The kernel frees part of a huge page only after the page is split, and
  // MADV_COLD splits it immediately.
  if (offset % kHugePageSize != 0 || size % kHugePageSize != 0) {
    madvise(data_ + offset, size, MADV_COLD);
  }
  madvise(data_ + offset, size, MADV_DONTNEED);
}

}  // namespace moeserve
