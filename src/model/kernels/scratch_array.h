#ifndef MOESERVE_MODEL_KERNELS_SCRATCH_ARRAY_H_
#define MOESERVE_MODEL_KERNELS_SCRATCH_ARRAY_H_

#include <cstddef>
#include <memory>
#include <new>

#include "model/kernels/layout.h"

namespace moeserve {

// An uninitialized, cache-line-aligned array that only grows. Meant to be
// thread_local, so that a kernel allocates nothing after its first calls.
template <typename T>
class ScratchArray {
 public:
  // Returns at least `size` elements. Does not preserve the contents.
  T* Reserve(size_t size) {
    if (size > capacity_) {
      elements_.reset(
          static_cast<T*>(operator new(size * sizeof(T), kAlignment)));
      capacity_ = size;
    }
    return elements_.get();
  }

 private:
  static constexpr std::align_val_t kAlignment{kCacheLineSize};

  struct Deleter {
    void operator()(T* elements) const {
      operator delete(elements, kAlignment);
    }
  };

  std::unique_ptr<T, Deleter> elements_;
  size_t capacity_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_SCRATCH_ARRAY_H_
