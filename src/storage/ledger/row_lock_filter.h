#ifndef MOESERVE_STORAGE_LEDGER_ROW_LOCK_FILTER_H_
#define MOESERVE_STORAGE_LEDGER_ROW_LOCK_FILTER_H_

#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "absl/strings/string_view.h"
#include "storage/postgres/connection.h"

namespace moeserve {

// Keeps a request whose rows another session has locked from blocking the other
// requests of its batch. It costs nothing until a statement has waited for a
// lock for 100 ms, or three slow commits. Use it on one thread. See
// journal/design/ledger-connections.md.
class RowLockFilter {
 public:
  // Gets the ascending indices of the items to write, of which there is at
  // least one. It may run several times, and must be idempotent.
  using Statement = absl::FunctionRef<absl::Status(std::span<const int>)>;

  // Runs `statement` for the items whose requests are not locked, and returns
  // the ascending indices of the others. Those are all items if the lock is not
  // on a request. `request_ids` has valid text for each item.
  absl::StatusOr<std::vector<int>> RunUnlockedItems(
      postgres::Connection& connection,
      std::span<const absl::string_view> request_ids, Statement statement);

 private:
  absl::Status UpdateLockedIds(postgres::Connection& connection,
                               std::span<const absl::string_view> request_ids);

  // They are checked before a statement, which thus waits only for a new lock.
  absl::flat_hash_set<std::string> locked_ids_;
  TimePoint last_lock_time_;
  Duration expired_timeout_{};  // The longest wait that found `locked_ids_`.
  Duration transaction_duration_{};  // Of the last one that succeeded.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_ROW_LOCK_FILTER_H_
