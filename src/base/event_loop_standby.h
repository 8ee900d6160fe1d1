#ifndef MOESERVE_BASE_EVENT_LOOP_STANDBY_H_
#define MOESERVE_BASE_EVENT_LOOP_STANDBY_H_

#include <atomic>
#include <thread>

#include "absl/functional/function_ref.h"

namespace moeserve {

// Lets other threads run an event loop's handlers while the loop's own thread
// runs a task or yields, since it may be descheduled there. Handlers never run
// concurrently. Thread-safe.
class EventLoopStandby {
 public:
  // Calls `action` on the event loop's thread, outside any handler. Meanwhile,
  // TryPoll() may call `poll`. Returns once neither is running.
  void RunWithStandby(absl::FunctionRef<void()> action,
                      absl::FunctionRef<void()> poll) {
    poll_ = &poll;
    action();
    while (poll_.exchange(nullptr) == nullptr) std::this_thread::yield();
  }

  // Returns false if the event loop's thread, or another, has the loop.
  bool TryPoll() {
    const auto* const poll = poll_.exchange(nullptr);
    if (poll == nullptr) return false;
    (*poll)();
    poll_ = poll;
    return true;
  }

 private:
  // Whoever takes it may run handlers.
  alignas(64) std::atomic<const absl::FunctionRef<void()>*> poll_ = nullptr;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_EVENT_LOOP_STANDBY_H_
