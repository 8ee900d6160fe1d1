#include "storage/ledger/commit_watermark.h"

#include <fmt/format.h>

namespace moeserve {

CommitWatermark::Commit CommitWatermark::GetLatestCommit() const {
  const std::lock_guard lock(mutex_);
  return latest_commit_;
}

absl::StatusOr<CommitWatermark::Commit> CommitWatermark::CheckPrimary(
    const PrimaryPosition& primary, const Commit& expected) {
  const std::lock_guard lock(mutex_);
  fork_ids_.insert(primary.fork_ids.begin(), primary.fork_ids.end());
  const int fork_count = static_cast<int>(fork_ids_.size());
  if (fork_count != latest_commit_.fork_count) latest_commit_ = {fork_count};
  const int64_t lsn = primary.run_id == expected.run_id ? primary.current_lsn
                                                        : primary.start_lsn;
  if (expected.fork_count == fork_count && lsn <= expected.lsn) {
    return absl::UnavailableError(fmt::format(
        "the ledger has lost commits that it confirmed to this gateway: it "
        "continues from WAL position {}, and had confirmed {}; restore a "
        "backup, or restart the gateway to accept the loss",
        lsn, expected.lsn));
  }
  return Commit{fork_count, primary.run_id};
}

void CommitWatermark::RecordCommit(const Commit& commit) {
  const std::lock_guard lock(mutex_);
  if (commit.fork_count == latest_commit_.fork_count &&
      commit.lsn > latest_commit_.lsn) {
    latest_commit_ = commit;
  }
}

}  // namespace moeserve
