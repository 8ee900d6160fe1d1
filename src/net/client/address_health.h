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

  // Returns `start_index` modulo `address_count`, unless that address has
  // failed and is not due for a retry. The others then replace it in rotation.
  size_t SelectAddress(size_t start_index, size_t address_count,
                       TimePoint now) {
    const std::lock_guard lock(mutex_);
    for (size_t attempt = 0; attempt <= address_count; ++attempt) {
      const size_t index =
          (attempt == 0 ? start_index : next_replacement_index_++) %
          address_count;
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
  size_t next_replacement_index_ = 0;
  std::map<size_t, TimePoint> retry_times_;  // By address index.
};

}  // namespace moeserve

#endif  // MOESERVE_NET_CLIENT_ADDRESS_HEALTH_H_
