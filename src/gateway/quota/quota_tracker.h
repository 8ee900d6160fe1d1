#ifndef MOESERVE_GATEWAY_QUOTA_QUOTA_TRACKER_H_
#define MOESERVE_GATEWAY_QUOTA_QUOTA_TRACKER_H_

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/clock.h"
#include "gateway/quota/waiting_resumes.h"

namespace moeserve {

// An absent value means no limit.
struct QuotaLimits {
  std::optional<int64_t> max_streams;
  std::optional<double> expert_calls_per_second;
};

struct QuotaState {
  enum class Excess { kNone, kStreams, kExpertCalls };

  // The limit that the request would exceed.
  Excess excess = Excess::kNone;
  // Each is meaningful only if its limit is set.
  int64_t remaining_streams = 0;
  int64_t remaining_expert_calls = 0;
  Duration refill_delay{};  // Until the expert-call balance is positive.
  // The request fits the quota, but not this gateway's share of what is left.
  bool needs_sync = false;
};

// One gateway's use of one tenant's quota.
struct QuotaReport {
  friend bool operator==(const QuotaReport&, const QuotaReport&) = default;

  int64_t tenant_id = 0;
  int64_t stream_count = 0;       // Now.
  int64_t expert_call_delta = 0;  // Since the last report; refunds subtract.
  int64_t unused_call_count = 0;  // Charged ahead of their use, now.
  ResumeReport resumes;
};

// One gateway's replica of all tenants' quotas. Each tenant has a stream count
// and a token bucket of expert calls, which every gateway charges with its own
// work and with the reports of its peers. A request is admitted while the
// balance is positive and may overdraw it, so no request is too large for its
// quota.
//
// Between two syncs, in which it exchanges reports with all peers, a gateway
// uses only an equal share of the remaining quota, or one request. So a burst
// on all gateways exceeds the quota by at most one request per gateway. The
// gateways that hear each other leave the shares of all others unused.
// Performs no I/O. Not thread-safe.
class QuotaTracker {
 public:
  using PeerId = uintptr_t;

  // A bucket holds `burst_duration` of its tenant's rate.
  explicit QuotaTracker(Duration burst_duration)
      : burst_seconds_(ToSeconds(burst_duration)) {}

  // `on_urgent_report` runs when a tenant has a new report, and is near a limit
  // or has a waiting resume. The shares cover the delay of all other reports.
  void set_on_urgent_report(std::function<void()> on_urgent_report) {
    on_urgent_report_ = std::move(on_urgent_report);
  }

  // `on_sync_needed` runs when WaitForSync() or WaitForPeerSlots() is called.
  void set_on_sync_needed(std::function<void()> on_sync_needed) {
    on_sync_needed_ = std::move(on_sync_needed);
  }

  // `release_slots` frees a tenant's slots whose responses were acknowledged.
  void set_slot_releaser(std::function<void(int64_t)> release_slots) {
    release_slots_ = std::move(release_slots);
  }
  void ReleaseDeliveredSlots(int64_t tenant_id) const {
    if (release_slots_) release_slots_(tenant_id);
  }

  // Both counts include this gateway. `silent_peers` are connected but unheard.
  void SetGateways(int gateway_count, int heard_count,
                   std::vector<PeerId> silent_peers = {});

  // A new or changed rate starts with a full bucket.
  void SetLimits(int64_t tenant_id, const QuotaLimits& limits, TimePoint now);

  // Returns the state that a request for `stream_count` streams would meet.
  // Without `resume_hash` it is new, and leaves room for the waiting resumes.
  QuotaState GetState(int64_t tenant_id, int stream_count, TimePoint now,
                      std::optional<RequestHash> resume_hash = std::nullopt);

  // Returns `stream_count`, or a positive `max_streams` if that is lower.
  int LimitStreamCount(int64_t tenant_id, int stream_count);

  // Returns true while the known streams exceed `max_streams`, as they may from
  // the admission of a resume until its takeover frees a slot.
  bool IsOverStreamLimit(int64_t tenant_id);

  // If the quota refuses the resume `hash`, keeps new requests from taking what
  // its retry needs. Returns true if a sync may find its request on a peer.
  bool ReserveForResume(int64_t tenant_id, RequestHash hash, TimePoint now,
                        int stream_count = 1);
  // Returns the streams of that resume while it has a reservation, or else 1.
  int GetResumeStreamCount(int64_t tenant_id, RequestHash hash) {
    return accounts_[tenant_id].resumes.GetRequiredSlotCount(hash);
  }
  void RecordResumeAdmission(int64_t tenant_id, RequestHash hash);
  // Ends the reservations whose retry is overdue. Call it twice a second.
  void ExpireResumes(TimePoint now);

  // For QuotaReservation.
  void AddOwnedSlots(int64_t tenant_id, RequestHash hash, int slot_delta);
  void AddUnusedCalls(int64_t tenant_id, std::optional<RequestHash> owned_hash,
                      int64_t call_delta);

  // Records this gateway's use. Negative values release or refund.
  void AddUsage(int64_t tenant_id, int stream_delta, int64_t expert_call_delta,
                TimePoint now);

  // Records that this gateway refused a request for exceeding the quota.
  void RecordRefusal(int64_t tenant_id, TimePoint now);
  // Returns true if this gateway has recently refused over ten times as many of
  // the tenant's requests as it has admitted.
  bool IsFlooding(int64_t tenant_id, TimePoint now);

  // Returns the tenants whose use has changed since the last call.
  std::vector<QuotaReport> TakeReports();
  // Returns all non-zero stream counts, for a peer that has just connected.
  std::vector<QuotaReport> ListStreamCounts() const;

  // Returns the balances below a full bucket, by tenant, for such a peer. They
  // exclude the unused calls, which that peer charges as they are used.
  std::map<int64_t, double> ListBalances(TimePoint now);
  // Lowers the balance to a peer's, which has the use from before the
  // connection.
  void AdoptBalance(int64_t tenant_id, double balance, TimePoint now);

  void ApplyReport(PeerId peer, const QuotaReport& report, TimePoint now);
  // Releases the streams and reservations of `peer`.
  void RemovePeer(PeerId peer);

  // `callback` runs in the next FinishSync().
  void WaitForSync(std::function<void()> callback);
  // Returns true if a request for `stream_count` streams lacks slots that a
  // peer may have freed just now. The requests of a flood do not wait for that.
  bool MayPeersFreeSlots(int64_t tenant_id, int stream_count, TimePoint now);
  // `callback` runs after a sync that starts later, and asks for such slots.
  void WaitForPeerSlots(int64_t tenant_id, std::function<void()> callback);
  bool HasSyncWaiter() const { return !sync_callbacks_.empty(); }
  bool HasSlotWaiter() const { return !slot_waiters_.empty(); }
  // Makes those wait for the next FinishSync(), and returns their tenants.
  std::vector<int64_t> PromoteSlotWaiters();

  // Call it when all reports so far are sent to the peers. Returns false if
  // the last FinishSync() has covered all of this gateway's use.
  bool StartSync();
  // Call it when every peer has received those, and its own reports up to then
  // are applied.
  void FinishSync();

 private:
  // The use that peers may not know of.
  struct UnsyncedUse {
    int64_t GetTotal() const { return before_sync + since_sync; }
    void Add(int64_t delta) {
      since_sync = std::max<int64_t>(0, since_sync + delta);
    }
    void StartSync() { before_sync += std::exchange(since_sync, 0); }

    int64_t before_sync = 0;  // Covered by the sync in progress.
    int64_t since_sync = 0;
  };

  struct PeerUse {
    int64_t stream_count = 0;
    int64_t unused_call_count = 0;
    // The part that was reserved before this connection. It is not charged in
    // advance, since the refill may have repaid it.
    int64_t uncharged_call_count = 0;
  };

  struct Account {
    QuotaLimits limits;
    int64_t local_stream_count = 0;
    int64_t remote_stream_count = 0;
    double balance = 0;
    // A second bucket, with the heard gateways' share of the size and rate.
    double heard_balance = 0;
    TimePoint refill_time;
    int64_t unreported_call_count = 0;
    int64_t unused_call_count = 0;
    int64_t reported_unused_call_count = 0;
    WaitingResumes resumes;
    UnsyncedUse unsynced_streams;
    UnsyncedUse unsynced_calls;
    // Refusals raise it and admissions lower it.
    int flood_score = 0;
    TimePoint refusal_time;
  };

  void ScheduleReport(int64_t tenant_id, const Account& account);
  bool IsNearLimit(const Account& account) const;
  double GetCapacity(double rate) const;
  void Charge(Account& account, int64_t call_count, TimePoint now) const;
  void ReleaseBalanceIfFull(int64_t tenant_id, Account& account, TimePoint now);
  double GetHeardFraction() const {
    return 1.0 * heard_count_ / gateway_count_;
  }
  int64_t CountRemainingStreams(int64_t tenant_id, const Account& account,
                                int64_t limit) const;
  bool ExceedsShare(const UnsyncedUse& use, int64_t addition,
                    int64_t remaining) const;

  double burst_seconds_;
  int gateway_count_ = 1;
  int heard_count_ = 1;
  std::vector<PeerId> silent_peers_;
  absl::flat_hash_map<int64_t, Account> accounts_;
  absl::flat_hash_set<int64_t> changed_tenants_;
  absl::flat_hash_set<int64_t> resuming_tenants_;
  std::function<void()> on_urgent_report_;
  std::function<void()> on_sync_needed_;
  std::function<void(int64_t)> release_slots_;
  std::vector<std::function<void()>> sync_callbacks_;
  std::vector<std::pair<int64_t, std::function<void()>>> slot_waiters_;
  // By peer, then by tenant.
  absl::flat_hash_map<PeerId, absl::flat_hash_map<int64_t, PeerUse>> peer_uses_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_QUOTA_QUOTA_TRACKER_H_
