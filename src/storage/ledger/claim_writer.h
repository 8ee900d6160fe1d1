#ifndef MOESERVE_STORAGE_LEDGER_CLAIM_WRITER_H_
#define MOESERVE_STORAGE_LEDGER_CLAIM_WRITER_H_

#include <prometheus/histogram.h>

#include <string>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/claim_undoer.h"
#include "storage/ledger/ledger_connector.h"
#include "storage/ledger/request_owner.h"

namespace moeserve {

// The part of Ledger that commits accepts and takeovers in batches, passes
// their ownerships to the RequestOwner, and undoes those that fail.
class ClaimWriter {
 public:
  // `connector`, `spool` and `owner` must be destroyed together with the
  // writer. `relay` may be empty.
  ClaimWriter(boost::asio::io_context& event_loop, LedgerConnector& connector,
              const LedgerOptions& options, prometheus::Registry& metrics,
              LeaseId lease_id, Spool& spool, RequestOwner& owner,
              Ledger::Relay relay);

  // As in RequestLog.
  void Accept(NewRequest request, LedgerCallback<Claim> callback);
  void WithdrawAccept(const std::string& request_id);
  void TakeOver(RequestReference reference, LedgerCallback<Claim> callback);
  void GroupCalls(absl::FunctionRef<void()> make_calls);

  void set_commit_interval(Duration interval) {
    accepts_.set_interval(interval);
    takeovers_.set_interval(interval);
  }
  void ShortenAcceptInterval() { accepts_.ShortenInterval(); }

  // Call every 100 ms.
  void Tick(TimePoint now) {
    takeovers_.Tick();
    undoer_.Tick(now);
  }

  // As in Ledger.
  bool IsAvailable() const;
  bool IsHealthy() const;

  bool IsIdle() const {
    return undoer_.IsIdle() && accepts_.IsIdle() && takeovers_.IsIdle();
  }
  bool HasUndo(const std::string& request_id) const {
    return undoer_.HasUndo(request_id);
  }

 private:
  template <typename Item>
  void AddClaim(auto& batcher, Item item, const RequestReference& reference,
                LedgerCallback<Claim> callback);
  void RecordAcceptResult(const absl::Status& status);

  const StorageLimits storage_limits_;
  RequestOwner& owner_;
  prometheus::Histogram& duration_histogram_;
  postgres::Worker worker_;
  RequestBatcher<AcceptItem> accepts_;
  RequestWriteBatcher<RequestReference> takeovers_;
  ClaimUndoer undoer_;
  absl::flat_hash_map<std::string, RequestReference> open_accepts_;  // By id.
  int64_t accept_failure_count_ = 0;  // Since the last success.
  TimePoint accept_failure_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_CLAIM_WRITER_H_
