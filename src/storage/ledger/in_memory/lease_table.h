#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_LEASE_TABLE_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_LEASE_TABLE_H_

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "storage/ledger/request_log.h"

namespace moeserve::in_memory {

using LeaseId = size_t;

struct Notice {
  Ownership ownership;
  OwnerNotice kind;
};

// The gateways' leases and notices, as in functions/leases.sql and notices.sql.
class LeaseTable {
 public:
  LeaseId CreateLease() {
    leases_.emplace_back();
    Renew(leases_.size() - 1);
    return leases_.size() - 1;
  }

  void Renew(LeaseId lease_id) {
    if (IsOutage()) availability_start_time_ = Clock::now();
    leases_[lease_id].renewal_time = last_renewal_time_ = Clock::now();
  }

  // After an outage, every holder has a full `duration` to renew.
  bool IsExpired(LeaseId lease_id, Duration duration) const {
    return !IsOutage() &&
           Clock::now() > std::max(leases_[lease_id].renewal_time,
                                   availability_start_time_) +
                              duration;
  }

  Duration GetRenewalAge(LeaseId lease_id) const {
    return Clock::now() - leases_[lease_id].renewal_time;
  }

  bool IsRecentlyRenewed(LeaseId lease_id) const {
    return Clock::now() < leases_[lease_id].renewal_time + kSilenceTimeout;
  }

  bool IsSilent(LeaseId lease_id) const {
    return IsExpired(lease_id, kSilenceTimeout);
  }

  // Records that the gateway has exited, and that its spool is committed.
  void MarkReplayed(LeaseId lease_id) { leases_[lease_id].is_replayed = true; }
  bool IsReplayed(LeaseId lease_id) const {
    return leases_[lease_id].is_replayed;
  }

  void AddNotice(LeaseId lease_id, Notice notice) {
    leases_[lease_id].notices.push_back(std::move(notice));
  }

  std::vector<Notice> ReadNotices(LeaseId lease_id, size_t start_index) const {
    const std::vector<Notice>& notices = leases_[lease_id].notices;
    return {notices.begin() + static_cast<ptrdiff_t>(start_index),
            notices.end()};
  }

 private:
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(3);

  struct Lease {
    TimePoint renewal_time;
    bool is_replayed = false;
    std::vector<Notice> notices;
  };

  bool IsOutage() const {
    return Clock::now() > last_renewal_time_ + kSilenceTimeout;
  }

  std::vector<Lease> leases_;
  TimePoint last_renewal_time_;
  TimePoint availability_start_time_;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_LEASE_TABLE_H_
