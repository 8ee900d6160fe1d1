#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_OWNERSHIP_TABLE_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_OWNERSHIP_TABLE_H_

#include <functional>
#include <list>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "storage/ledger/in_memory/store.h"
#include "storage/ledger/in_memory/transport.h"
#include "storage/ledger/ledger.h"

namespace moeserve::in_memory {

// One gateway's ownerships, whose progress it writes until that is committed.
// It corresponds to RequestOwner. A call that breaks the contract of RequestLog
// is logged as an error.
class OwnershipTable {
 public:
  using NoticeCallback = std::function<void(const Ownership&, OwnerNotice)>;

  // The references must outlive the table.
  OwnershipTable(Client& client, Store& store, const LedgerOptions& options,
                 NoticeCallback on_notice)
      : client_(client),
        store_(store),
        options_(options),
        on_notice_(std::move(on_notice)) {}

  void AddOwnership(const Ownership& ownership);

  // As in RequestLog.
  void Checkpoint(const Ownership& ownership, std::span<const TokenId> tokens,
                  std::function<void()> on_commit);
  void Settle(const Ownership& ownership, std::span<const TokenId> tokens,
              Settlement settlement, LedgerCallback<Outcome> callback);

  // Returns false if the ownership is settled or unknown.
  bool HandleNotice(const Notice& notice);

  void Tick();

  // Returns what a spool would hold.
  std::vector<Progress> ListUncommittedProgress() const;

  bool HasPendingWrites() const;
  bool has_write_failed() const { return has_write_failed_; }
  bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    bool NeedsWrite() const {
      return progress.settlement || progress.token_count > committed_count ||
             !commit_callbacks.empty();
    }

    Progress progress;
    int committed_count = 0;
    TimePoint write_time;  // The earliest time of the next write.
    std::vector<std::pair<int, std::function<void()>>> commit_callbacks;
    std::optional<OwnerNotice> last_notice;
    LedgerCallback<Outcome> on_settled;
    TimePoint settlement_deadline;
  };

  Entry* FindUnsettled(const Ownership& ownership);
  Entry* RecordTokens(const Ownership& ownership,
                      std::span<const TokenId> tokens);
  void WriteDueProgress();
  void ConfirmProgress(std::list<Entry>::iterator entry,
                       const Progress& progress,
                       const std::optional<Outcome>& outcome);

  Client& client_;
  Store& store_;
  const LedgerOptions& options_;
  const NoticeCallback on_notice_;
  std::list<Entry> entries_;
  bool is_writing_ = false;
  bool has_write_failed_ = false;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_OWNERSHIP_TABLE_H_
