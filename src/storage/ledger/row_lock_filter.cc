#include "storage/ledger/row_lock_filter.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

// Above the time of a commit, for which other gateways hold their locks. Two
// of these waits are shorter than the delay after which a call is relayed.
constexpr Duration kRowLockTimeout = std::chrono::milliseconds(100);
constexpr int kMaxLockWaitCount = 2;
constexpr Duration kLockedIdLifetime = std::chrono::seconds(10);

}  // namespace

absl::StatusOr<std::vector<int>> RowLockFilter::RunUnlockedItems(
    postgres::Connection& connection,
    std::span<const absl::string_view> request_ids, Statement statement) {
  connection.set_lock_timeout(kRowLockTimeout);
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
    std::vector<int> unlocked_indices;
    std::vector<int> locked_indices;
    for (int index = 0; index < std::ssize(request_ids); ++index) {
      (locked_ids_.contains(request_ids[index]) ? locked_indices
                                                : unlocked_indices)
          .push_back(index);
    }
    if (status.ok() && !unlocked_indices.empty())
      status = statement(unlocked_indices);
    if (status.ok()) return locked_indices;
    if (!postgres::IsLockTimeout(status)) return status;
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
  constexpr const char* kStatement = R"(
    SELECT id FROM unnest($1) AS items (id)
    WHERE (SELECT count(*) FROM streams WHERE id = items.id)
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
  for (const absl::string_view id : request_ids) locked_ids_.erase(id);
  for (int row = 0; row < result.GetRowCount(); ++row) {
    locked_ids_.insert(result.GetRow(row).ReadString());
    last_lock_time_ = Clock::now();
  }
  return absl::OkStatus();
}

}  // namespace moeserve
