#ifndef MOESERVE_BASE_THREAD_FAILURE_TESTING_H_
#define MOESERVE_BASE_THREAD_FAILURE_TESTING_H_

#include <pthread.h>

#include <cstddef>

namespace moeserve {

// Makes the creation of threads fail while it exists, with a default stack size
// that exceeds the address space. RLIMIT_NPROC does not apply to root.
class ScopedThreadCreationFailure {
 public:
  ScopedThreadCreationFailure() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &original_stack_size_);
    SetDefaultStackSize(size_t{1} << 60);
  }
  ScopedThreadCreationFailure(const ScopedThreadCreationFailure&) = delete;
  ScopedThreadCreationFailure& operator=(const ScopedThreadCreationFailure&) =
      delete;
  ~ScopedThreadCreationFailure() {
    SetDefaultStackSize(original_stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void SetDefaultStackSize(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t original_stack_size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_THREAD_FAILURE_TESTING_H_
