#ifndef MOESERVE_QUOTA_QUOTA_TRACKER_H_
#define MOESERVE_QUOTA_QUOTA_TRACKER_H_

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/clock.h"

namespace moeserve {

// An absent value means no limit.
struct QuotaLimits {
  std::optional<int64_t> max_streams;
  std::optional<double> expert_calls_per_second;
};

struct QuotaState {
  enum class Excess { kNone, kStreams, kExpertCalls };

  // The limit that a new request would exceed.
  Excess excess = Excess::kNone;
  // Each is meaningful only if its limit is set.
  int64_t remaining_streams = 0;
  int64_t remaining_expert_calls = 0;
  Duration refill_delay{};  // Until the expert-call balance is positive.
};

// One gateway's use of one tenant's quota.
struct QuotaReport {
  friend bool operator==(const QuotaReport&, const QuotaReport&) = default;

  int64_t tenant_id = 0;
  int64_t stream_count = 0;       // Now.
  int64_t expert_call_delta = 0;  // Since the last report; refunds subtract.
};

// One gateway's replica of all tenants' quotas. Each tenant has a stream count
// and a token bucket of expert calls, which every gateway charges with its own
// work and with the reports of its peers. A request is admitted while the
// balance is positive and may overdraw it, so no request is too large for its
// quota. Performs no I/O. Not thread-safe.
class QuotaTracker {
 public:
  using PeerId = uintptr_t;

  // A bucket holds `burst_duration` of its tenant's rate.
  explicit QuotaTracker(Duration burst_duration)
      : burst_seconds_(ToSeconds(burst_duration)) {}

  // `on_urgent_report` runs when a tenant with a limit has a new report.
  void set_on_urgent_report(std::function<void()> on_urgent_report) {
    on_urgent_report_ = std::move(on_urgent_report);
  }

  // A new or changed rate starts with a full bucket.
  void SetLimits(int64_t tenant_id, const QuotaLimits& limits, TimePoint now);

  // Returns the state that a request for `stream_count` streams would meet.
  QuotaState GetState(int64_t tenant_id, int stream_count, TimePoint now);

  // Records this gateway's use. Negative values release or refund.
  void AddUsage(int64_t tenant_id, int stream_delta, int64_t expert_call_delta,
                TimePoint now);

  // Returns the tenants whose use has changed since the last call.
  std::vector<QuotaReport> TakeReports();
  // Returns all non-zero stream counts, for a peer that has just connected.
  std::vector<QuotaReport> ListStreamCounts() const;

  void ApplyReport(PeerId peer, const QuotaReport& report, TimePoint now);
  // Releases the streams of `peer`.
  void RemovePeer(PeerId peer);

 private:
  struct Account {
    QuotaLimits limits;
    int64_t local_stream_count = 0;
    int64_t remote_stream_count = 0;
    double balance = 0;
    TimePoint refill_time;
    int64_t unreported_call_count = 0;
  };

  void Charge(Account& account, int64_t call_count, TimePoint now) const;

  double burst_seconds_;
  absl::flat_hash_map<int64_t, Account> accounts_;
  absl::flat_hash_set<int64_t> changed_tenants_;
  std::function<void()> on_urgent_report_;
  // By peer, then by tenant.
  absl::flat_hash_map<PeerId, absl::flat_hash_map<int64_t, int64_t>>
      peer_stream_counts_;
};

}  // namespace moeserve

#endif  // MOESERVE_QUOTA_QUOTA_TRACKER_H_
