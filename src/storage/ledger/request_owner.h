#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_OWNER_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_OWNER_H_

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/owner_channel.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/spool.h"
#include "storage/postgres/commit_pacer.h"

namespace moeserve {

// The part of Ledger that acts for the requests it owns: it renews the lease,
// receives notices, and writes checkpoints and settlements until they commit.
// Until then they are also in the spool. Its memory is bounded by the number of
// ownerships.
class RequestOwner {
 public:
  using NoticeCallback = std::function<void(const Ownership&, OwnerNotice)>;

  // `channel` and `spool` must be destroyed together with the owner.
  RequestOwner(OwnerChannel& channel, const LedgerOptions& options,
               LeaseId lease_id, Spool& spool, NoticeCallback on_notice);

  // Brackets an accept or takeover, whose notices may arrive before its result.
  // `claim` is null if it failed.
  void BeginClaim(const std::string& request_id);
  void EndClaim(const std::string& request_id, const Claim* claim);

  // As in RequestLog.
  void Checkpoint(const Ownership& ownership, std::span<const TokenId> tokens,
                  std::function<void()> on_commit);
  void Settle(const Ownership& ownership, std::span<const TokenId> tokens,
              const Settlement& settlement, Ledger::Callback<Outcome> callback);

  // The final records of requests that the ledger lacks, which a later restore
  // may bring back. They keep their spool slots until they are released.
  const std::vector<SpoolRecord>& unknown_records() const {
    return unknown_records_;
  }
  void ReleaseUnknownRecords(size_t record_count);  // The oldest ones.

  void set_peer_address(std::string address) {
    peer_address_ = std::move(address);
  }
  void set_commit_interval(Duration interval) { pacer_.set_interval(interval); }

  // Call every 100 ms.
  void Tick(TimePoint now);

  // Returns true unless the last write has failed, a renewal of the lease
  // without a relay is overdue by LedgerOptions::timeout, or the spool is full.
  bool CanAddOwnership(TimePoint now) const;
  bool IsRenewalLate(TimePoint now) const;
  // Returns true while another session's lock keeps a write from committing.
  bool HasLockedRequests(TimePoint now) const;
  bool IsOwnedOrClaimed(const Ownership& ownership) const {
    return requests_.contains(GetKey(ownership)) ||
           open_claim_counts_.contains(ownership.request_id);
  }
  bool HasPendingWrites() const { return is_writing_ || GetQueueSize() > 0; }
  size_t GetQueueSize() const {
    return settlement_queue_.size() + locked_settlements_.size() +
           checkpoint_queue_.size();
  }

 private:
  using Key = std::pair<std::string, int>;  // Request id and epoch.

  struct CommitCallback {
    int token_count = 0;
    std::function<void()> on_commit;
  };

  struct OwnedRequest {
    wire::RequestProgress unconfirmed;  // What the ledger is not known to have.
    SpoolRecord spool_record;
    size_t hashed_token_count = 0;
    uint64_t token_hash = 0;
    std::optional<Spool::Slot> spool_slot;
    bool is_checkpoint_queued = false;
    TimePoint report_time;      // When Checkpoint() last added tokens.
    TimePoint checkpoint_time;  // The earliest time of the next checkpoint.
    std::vector<CommitCallback> commit_callbacks;
    std::optional<OwnerNotice> last_notice;
    Ledger::Callback<Outcome> on_settled;
    TimePoint settlement_deadline;
  };

  static Key GetKey(const Ownership& ownership) {
    return {ownership.request_id, ownership.epoch};
  }

  static Key GetKey(const wire::RequestProgress& progress) {
    return {progress.request_id(), progress.epoch()};
  }

  void AddRequest(const Ownership& ownership, int recorded_token_count);
  OwnedRequest* FindUnsettled(const Key& key);
  void WriteToSpool(OwnedRequest& request, std::span<const TokenId> tokens);
  void Enqueue(OwnedRequest& request);
  void EnqueueUrgently(OwnedRequest& request);
  wire::OwnerCall TakeBatch(TimePoint now);
  bool HasDueWrite(TimePoint now) const;
  void WriteBatch();
  void FinishBatch(const wire::OwnerCall& batch, TimePoint start_time,
                   const absl::StatusOr<wire::OwnerReply>& reply);
  void AdvanceWrittenTime(TimePoint time);
  void DeferLockedItem(const wire::RequestProgress& item);
  void ConfirmProgress(const wire::RequestProgress& item,
                       absl::StatusOr<Outcome> outcome);
  void Poll(TimePoint now);
  void HandleNotice(const wire::LedgerNotice& notice);
  void ExpireSettlementCallbacks(TimePoint now);

  OwnerChannel& channel_;
  const LeaseId lease_id_;
  const Duration renewal_interval_;
  const Duration settlement_timeout_;
  Spool& spool_;
  const NoticeCallback on_notice_;
  std::string peer_address_;
  postgres::CommitPacer pacer_;
  absl::flat_hash_map<Key, OwnedRequest> requests_;
  absl::flat_hash_map<std::string, int> open_claim_counts_;
  size_t open_claim_count_ = 0;  // The sum of `open_claim_counts_`.
  std::deque<Key> settlement_queue_;
  std::vector<Key> locked_settlements_;  // Queued again at the next tick.
  TimePoint last_lock_time_;
  std::set<Key> locked_keys_;  // A lock has deferred their last write.
  // All writes due by then are committed, except those of `unwritten_keys_`.
  TimePoint written_time_ = Clock::now();
  std::set<Key> unwritten_keys_;
  std::set<std::pair<TimePoint, Key>> checkpoint_queue_;  // By checkpoint_time.
  std::set<std::pair<TimePoint, Key>> settlement_deadlines_;
  std::vector<SpoolRecord> unknown_records_;
  std::vector<std::optional<Spool::Slot>> unknown_record_slots_;  // By index.
  std::vector<int64_t> handled_notice_ids_;
  bool is_writing_ = false;
  bool has_urgent_write_ = false;
  bool is_polling_ = false;
  bool has_write_failed_ = false;
  bool may_have_notice_ = false;  // According to the last batch.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_OWNER_H_
