#ifndef MOESERVE_STORAGE_LEDGER_COMMIT_WATERMARK_H_
#define MOESERVE_STORAGE_LEDGER_COMMIT_WATERMARK_H_

#include <cstdint>
#include <mutex>
#include <set>
#include <string>

#include "absl/status/statusor.h"

namespace moeserve {

// What a primary of a replicated ledger tells a new connection.
struct PrimaryPosition {
  // One for the database's creation, and for each restore or accepted loss.
  // After those, WAL positions are not comparable.
  std::set<std::string> fork_ids;
  std::string run_id;  // Changes with each start and promotion.
  // The end of the WAL that this run began with. Later WAL does not count for
  // the commits of other runs, because it may have replaced them.
  int64_t start_lsn = 0;
  int64_t current_lsn = 0;
  int64_t timeline = 0;
};

// Remembers the latest commit that a process has seen confirmed, and so detects
// a ledger that has lost both copies of it. Performs no I/O. Thread-safe.
class CommitWatermark {
 public:
  struct Commit {
    int fork_count = 0;
    std::string run_id;
    int64_t lsn = 0;  // Precedes the commit record.
    int64_t timeline = 0;
  };

  Commit GetLatestCommit() const;

  // Returns Unavailable if `primary` lacks `expected`, which GetLatestCommit()
  // must have returned before `primary` was read. Otherwise returns what
  // RecordCommit() needs for that connection, except for the LSN.
  absl::StatusOr<Commit> CheckPrimary(const PrimaryPosition& primary,
                                      const Commit& expected);

  void RecordCommit(const Commit& commit);

 private:
  mutable std::mutex mutex_;
  std::set<std::string> fork_ids_;
  Commit latest_commit_;
  // Lasts until the next fork, since later runs begin past the lost commit.
  absl::Status loss_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_COMMIT_WATERMARK_H_
