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
  if (fork_count != latest_commit_.fork_count) {
    latest_commit_ = {fork_count};
    loss_ = absl::OkStatus();
  }
  if (!loss_.ok()) return loss_;
  const int64_t lsn = primary.run_id == expected.run_id ? primary.current_lsn
                                                        : primary.start_lsn;
  if (expected.fork_count == fork_count && lsn <= expected.lsn) {
    absl::Status error = absl::UnavailableError(fmt::format(
        "the ledger has lost commits that it confirmed to this gateway: it "
        "continues from WAL position {}, and had confirmed {}; restore a "
        "backup, or restart the gateway to accept the loss",
        lsn, expected.lsn));
    // Any other may be a deposed primary, whose successor has the commit.
    if (primary.run_id != expected.run_id &&
        primary.timeline >= expected.timeline)
      loss_ = error;
    return error;
  }
  return Commit{.fork_count = fork_count,
                .run_id = primary.run_id,
                .timeline = primary.timeline};
}

void CommitWatermark::RecordCommit(const Commit& commit) {
  const std::lock_guard lock(mutex_);
  if (commit.fork_count == latest_commit_.fork_count &&
      commit.lsn > latest_commit_.lsn) {
    latest_commit_ = commit;
  }
}

}  // namespace moeserve
