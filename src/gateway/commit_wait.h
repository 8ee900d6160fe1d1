#ifndef MOESERVE_GATEWAY_COMMIT_WAIT_H_
#define MOESERVE_GATEWAY_COMMIT_WAIT_H_

#include <optional>

#include "base/clock.h"

namespace moeserve {

// Decides, from repeated reads of its renewal age, when the owner of a running
// request has committed all that it delivered before `start_time`. One renewal
// does not show that, because it may have been delayed on its way.
class CommitWait {
 public:
  enum class State { kPending, kCommitted, kTimedOut };

  // For the owner to renew its lease.
  static constexpr Duration kOwnerTimeout = std::chrono::seconds(4);

  explicit CommitWait(TimePoint start_time) : start_time_(start_time) {}

  // `write_delay` is the time from a delivery until its write is due.
  State RecordRenewalAge(TimePoint now, Duration renewal_age,
                         Duration write_delay);

  TimePoint start_time() const { return start_time_; }

 private:
  TimePoint start_time_;
  // Since when the owner has renewed its lease on schedule.
  std::optional<TimePoint> punctual_start_time_;
  TimePoint renewal_time_;  // Of the last read.
  // At most once, since the reads of a slow ledger always skip renewals.
  bool has_restarted_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_COMMIT_WAIT_H_
