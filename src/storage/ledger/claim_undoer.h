#ifndef MOESERVE_STORAGE_LEDGER_CLAIM_UNDOER_H_
#define MOESERVE_STORAGE_LEDGER_CLAIM_UNDOER_H_

#include <cstdint>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/request_write_batcher.h"
#include "storage/ledger/spool.h"

namespace moeserve {

// The part of Ledger that undoes the accepts and takeovers whose clients get an
// error. Each undo is in the spool until it has committed.
class ClaimUndoer {
 public:
  // `worker` makes the claims, so an undo runs after its claim has committed or
  // can no longer commit. It and `spool` must be destroyed together with the
  // undoer. `relay` may be empty.
  ClaimUndoer(postgres::Worker& worker, LeaseId lease_id, Spool& spool,
              Ledger::Relay relay);

  // Writes the undo to the spool, once. The claim may still be in progress.
  void RecordUndo(const RequestReference& claim);

  // Call it when the statement of `claim` has returned. Returns false if no
  // undo was recorded.
  bool StartUndo(const RequestReference& claim, bool has_failed);

  // Call every 100 ms.
  void Tick(TimePoint now);

  // Returns true until every claim whose statement failed is undone.
  bool HasFailedClaims() const { return failed_claim_count_ > 0; }
  bool IsIdle() const { return undos_.empty(); }
  bool HasUndo(const std::string& request_id) const;

 private:
  struct Undo {
    RequestReference claim;
    std::optional<Spool::Slot> spool_slot;
    bool has_failed = false;
  };

  void SubmitUndo(int64_t claim_id);
  void RelayUndos();

  const LeaseId lease_id_;
  Spool& spool_;
  const Ledger::Relay relay_;
  RequestWriteBatcher<RequestReference> releases_;
  absl::flat_hash_map<int64_t, Undo> undos_;  // By claim id.
  std::vector<int64_t> retry_claim_ids_;
  int failed_claim_count_ = 0;
  TimePoint relay_time_;  // The earliest time of the next relayed call.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_CLAIM_UNDOER_H_
