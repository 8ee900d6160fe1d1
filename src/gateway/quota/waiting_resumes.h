#ifndef MOESERVE_GATEWAY_QUOTA_WAITING_RESUMES_H_
#define MOESERVE_GATEWAY_QUOTA_WAITING_RESUMES_H_

#include <cstdint>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "base/clock.h"

namespace moeserve {

// Identifies a request among gateways.
using RequestHash = uint64_t;
RequestHash HashRequestId(std::string_view request_id);

// One gateway's part of WaitingResumes. It replaces the previous report.
struct ResumeReport {
  friend bool operator==(const ResumeReport&, const ResumeReport&) = default;

  std::vector<RequestHash> waiting_hashes;
  bool is_rate_limited = false;  // One of those waits for a positive balance.
  // The requests that wait on any gateway, and have a stream slot here.
  std::vector<RequestHash> owned_hashes;
  // The waiting resumes that were admitted here since the previous report.
  std::vector<RequestHash> admitted_hashes;
  // The unused calls of each of `owned_hashes`.
  std::vector<int64_t> owned_call_counts;
  // The slots that each of `waiting_hashes` needs. A missing entry means one.
  std::vector<int> waiting_slot_counts;
};

// The resumes of one tenant that its quota has refused on any gateway, until
// they are admitted or their retry is overdue. See
// journal/bugs/api/resume-starvation.md.
class WaitingResumes {
 public:
  // Returns true if the resume was not waiting here, and now is.
  bool AddResume(RequestHash hash, int slot_count, bool is_rate_limited,
                 TimePoint expiry_time);

  // These return true if TakeReport() may have changed.
  bool RecordAdmission(RequestHash hash);
  bool RemoveExpiredResumes(TimePoint now);
  // Ends the reservations of the balance. A resume that is then refused again
  // was overtaken, and keeps its next one unless `should_release_all`.
  bool ReleaseBalance(bool should_release_all);
  // Counts a connection with the stream slots of a request that this gateway
  // has claimed.
  bool AddOwnedSlots(RequestHash hash, int slot_delta);
  bool ApplyReport(uintptr_t peer, const ResumeReport& report);

  // Requires that `hash` has a slot here.
  void AddUnusedCalls(RequestHash hash, int64_t call_delta) {
    owned_requests_.at(hash).unused_call_count += call_delta;
  }
  // Returns the calls that a takeover of the request `hash` would refund.
  int64_t CountUnusedCalls(RequestHash hash) const;

  // Only TakeReport() has `admitted_hashes`.
  ResumeReport MakeReport() const;
  ResumeReport TakeReport();

  // Peers report a slot only after they have learned that its request waits.
  bool HasSlot(RequestHash hash) const {
    return owned_requests_.contains(hash) || remote_call_counts_.contains(hash);
  }

  // Returns the slots that the resume `hash` was last refused for, or 1.
  int GetRequiredSlotCount(RequestHash hash) const;

  bool has_local_resumes() const { return !resumes_.empty(); }
  // Of the waiting resumes that have none.
  int64_t reserved_slot_count() const { return reserved_slot_count_; }
  bool is_balance_reserved() const { return is_balance_reserved_; }

 private:
  struct Resume {
    int slot_count = 1;
    bool is_rate_limited = false;
    TimePoint expiry_time;
    bool is_released = false;  // It reserves nothing.
    bool was_overtaken = false;
  };

  struct OwnedRequest {
    int slot_count = 0;
    int64_t unused_call_count = 0;
  };

  // Returns true if `reported_owned_hashes_` has changed.
  bool UpdateReservations();

  absl::flat_hash_map<RequestHash, Resume> resumes_;
  absl::flat_hash_map<RequestHash, OwnedRequest> owned_requests_;
  absl::flat_hash_set<RequestHash> admitted_hashes_;
  absl::flat_hash_map<uintptr_t, ResumeReport> peer_reports_;  // None is empty.

  // Derived by UpdateReservations().
  absl::flat_hash_map<RequestHash, int> waiting_slot_counts_;
  absl::flat_hash_map<RequestHash, int64_t> remote_call_counts_;  // Unused.
  absl::flat_hash_set<RequestHash> reported_owned_hashes_;
  int64_t reserved_slot_count_ = 0;
  bool is_balance_reserved_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_QUOTA_WAITING_RESUMES_H_
