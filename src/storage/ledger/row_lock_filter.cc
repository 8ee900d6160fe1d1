#include "storage/ledger/row_lock_filter.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

// Two of the shortest waits end before a call is relayed.
constexpr Duration kMinRowLockTimeout = std::chrono::milliseconds(100);
constexpr Duration kMaxRowLockTimeout = std::chrono::seconds(2);
// Other gateways hold their locks for the time of a transaction.
constexpr int kTransactionsPerLockTimeout = 3;
constexpr int kMaxLockWaitCount = 2;
constexpr Duration kLockedIdLifetime = std::chrono::seconds(10);

}  // namespace

absl::StatusOr<std::vector<int>> RowLockFilter::RunUnlockedItems(
    postgres::Connection& connection,
    std::span<const absl::string_view> request_ids, Statement statement) {
  connection.set_lock_timeout(kMinRowLockTimeout);
  const absl::Cleanup reset_timeout = [&] {
    connection.set_lock_timeout(std::nullopt);
  };
  if (Clock::now() >= last_lock_time_ + kLockedIdLifetime) locked_ids_.clear();
  std::vector<absl::string_view> suspected_ids;
  std::ranges::copy_if(
      request_ids, std::back_inserter(suspected_ids),
      [this](absl::string_view id) { return locked_ids_.contains(id); });
  for (int wait_count = 0; wait_count < kMaxLockWaitCount; ++wait_count) {
    absl::Status status = UpdateLockedIds(connection, suspected_ids);
    const Duration timeout =
        std::clamp(kTransactionsPerLockTimeout * transaction_duration_,
                   kMinRowLockTimeout, kMaxRowLockTimeout);
    // These may be the locks of ordinary slow commits. An owner's checkpoints
    // then follow each other, and only a waiter ever gets the row.
    if (status.ok() && !locked_ids_.empty() && timeout > 2 * expired_timeout_) {
      locked_ids_.clear();
      wait_count = 0;
    }
    connection.set_lock_timeout(timeout);
    std::vector<int> unlocked_indices;
    std::vector<int> locked_indices;
    for (int index = 0; index < std::ssize(request_ids); ++index) {
      (locked_ids_.contains(request_ids[index]) ? locked_indices
                                                : unlocked_indices)
          .push_back(index);
    }
    if (status.ok() && !unlocked_indices.empty()) {
      const TimePoint start_time = Clock::now();
      status = statement(unlocked_indices);
      if (status.ok()) transaction_duration_ = Clock::now() - start_time;
    }
    if (status.ok()) return locked_indices;
    if (!postgres::IsLockTimeout(status)) return status;
    expired_timeout_ =
        locked_ids_.empty() ? timeout : std::max(expired_timeout_, timeout);
    suspected_ids.assign(request_ids.begin(), request_ids.end());
  }
  std::vector<int> all_indices(request_ids.size());
  std::iota(all_indices.begin(), all_indices.end(), 0);
  return all_indices;
}

absl::Status RowLockFilter::UpdateLockedIds(
    postgres::Connection& connection,
    std::span<const absl::string_view> request_ids) {
  if (request_ids.empty()) return absl::OkStatus();
  // Its WAL record makes this a measurement of a commit.
  const TimePoint start_time = Clock::now();
  constexpr const char* kStatement = R"(
    SELECT id FROM unnest($1) AS items (id)
    WHERE (SELECT require_replication()::text) = ''
      AND (SELECT count(*) FROM streams WHERE id = items.id)
          + (SELECT count(*) FROM requests WHERE id = items.id)
          + (SELECT count(*) FROM grants WHERE request_id = items.id)
        > cardinality(
            ARRAY(SELECT 1 FROM streams WHERE id = items.id FOR UPDATE SKIP LOCKED)
            || ARRAY(SELECT 1 FROM requests WHERE id = items.id FOR UPDATE SKIP LOCKED)
            || ARRAY(SELECT 1 FROM grants WHERE request_id = items.id
                     FOR UPDATE SKIP LOCKED)))";
  ASSIGN_OR_RETURN(const postgres::Result result,
                   connection.ExecuteLocalRead(
                       kStatement, postgres::Parameters().AddArray(
                                       request_ids, [](absl::string_view id) {
                                         return std::string(id);
                                       })));
  transaction_duration_ = Clock::now() - start_time;
  for (const absl::string_view id : request_ids) locked_ids_.erase(id);
  for (int row = 0; row < result.GetRowCount(); ++row) {
    locked_ids_.insert(result.GetRow(row).ReadString());
    last_lock_time_ = Clock::now();
  }
  return absl::OkStatus();
}

}  // namespace moeserve
