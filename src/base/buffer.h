#ifndef MOESERVE_BASE_BUFFER_H_
#define MOESERVE_BASE_BUFFER_H_

#include <cstddef>
#include <memory>
#include <span>
#include <utility>

namespace moeserve {

// A reference-counted byte range. Copies and slices share the bytes.
class SharedBuffer {
 public:
  SharedBuffer() = default;

  // Allocates `size` uninitialized bytes, aligned for any scalar type.
  explicit SharedBuffer(size_t size)
      : storage_(new std::byte[size]), bytes_(storage_.get(), size) {}

  SharedBuffer Slice(size_t offset, size_t size) const {
    SharedBuffer slice = *this;
    slice.bytes_ = bytes_.subspan(offset, size);
    return slice;
  }

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::shared_ptr<std::byte[]> storage_;
  std::span<std::byte> bytes_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_BUFFER_H_
