#ifndef MOESERVE_BASE_MAPPED_MEMORY_H_
#define MOESERVE_BASE_MAPPED_MEMORY_H_

#include <cstddef>
#include <utility>

#include "absl/status/statusor.h"

namespace moeserve {

inline constexpr size_t kOsPageSize = 4096;
inline constexpr size_t kHugePageSize = size_t{2} << 20;

constexpr size_t DivideRoundingUp(size_t value, size_t divisor) {
  return (value + divisor - 1) / divisor;
}

constexpr size_t RoundUp(size_t value, size_t multiple) {
  return DivideRoundingUp(value, multiple) * multiple;
}

// Zero-filled anonymous memory, aligned to a huge page. It becomes resident
// when it is first written.
class MappedMemory {
 public:
  enum class PageSize { kSmall, kHuge };

  static absl::StatusOr<MappedMemory> Reserve(size_t size, PageSize page_size);

  MappedMemory() = default;
  MappedMemory(MappedMemory&& other) noexcept { *this = std::move(other); }
  MappedMemory& operator=(MappedMemory&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~MappedMemory();

  // Makes a range resident without changing it, so other threads may be using
  // it. `offset` must be a multiple of kOsPageSize.
  void Populate(size_t offset, size_t size) const;

  // Returns a range to the OS; it then reads as zeros. `offset` and `size`
  // must be multiples of kOsPageSize.
  void Release(size_t offset, size_t size) const;

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }

 private:
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_MAPPED_MEMORY_H_
