#ifndef MOESERVE_NET_CLIENT_ADDRESS_HEALTH_H_
#define MOESERVE_NET_CLIENT_ADDRESS_HEALTH_H_

#include <map>
#include <mutex>

#include "base/clock.h"

namespace moeserve {

// Records at which addresses of a server the last connection attempt failed, so
// that a silent one delays only one connection per kRetryInterval. Thread-safe.
class AddressHealth {
 public:
  static constexpr std::chrono::seconds kRetryInterval{10};

  // Returns the first index from `start_index`, modulo `address_count`, that
  // has not failed or is due for a retry, or else that of `start_index`.
  size_t SelectAddress(size_t start_index, size_t address_count,
                       TimePoint now) {
    const std::lock_guard lock(mutex_);
    for (size_t offset = 0; offset < address_count; ++offset) {
      const size_t index = (start_index + offset) % address_count;
      const auto entry = retry_times_.find(index);
      if (entry == retry_times_.end()) return index;
      if (now < entry->second) continue;
      entry->second = now + kRetryInterval;
      return index;
    }
    return start_index % address_count;
  }

  void RecordAttempt(size_t index, bool has_succeeded, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (has_succeeded) {
      retry_times_.erase(index);
    } else {
      retry_times_[index] = now + kRetryInterval;
    }
  }

 private:
  std::mutex mutex_;
  std::map<size_t, TimePoint> retry_times_;  // By address index.
};

}  // namespace moeserve

#endif  // MOESERVE_NET_CLIENT_ADDRESS_HEALTH_H_
