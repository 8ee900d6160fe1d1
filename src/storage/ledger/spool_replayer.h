#ifndef MOESERVE_STORAGE_LEDGER_SPOOL_REPLAYER_H_
#define MOESERVE_STORAGE_LEDGER_SPOOL_REPLAYER_H_

#include <filesystem>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "storage/ledger/spool_record.h"
#include "storage/postgres/connection.h"

namespace moeserve {

// Blocks. Commits `records`, and returns those that the ledger does not
// recognize.
absl::StatusOr<std::vector<SpoolRecord>> CommitSpoolRecords(
    postgres::Connection& connection, std::span<const SpoolRecord> records,
    Duration statement_timeout);

// Commits the spool files of one directory whose writers have exited. Several
// processes may do so at once, also for different ledgers: records of requests
// that a ledger lacks stay in the directory for 30 days. Not thread-safe.
class SpoolReplayer {
 public:
  SpoolReplayer(std::filesystem::path directory, Duration statement_timeout)
      : directory_(std::move(directory)),
        statement_timeout_(statement_timeout) {}

  // Blocks. Each file is deleted, or compacted to the records that remain; with
  // a null `connection`, all remain. Returns only errors of the connection, and
  // logs those of files.
  absl::Status ReplayFiles(postgres::Connection* connection);

  // Makes ReplayFiles() try the remaining records again.
  void ForgetReplayedFiles() { replayed_paths_.clear(); }

  // Blocks. Durably adds a file with `records` to the directory.
  absl::Status AddFile(std::span<const SpoolRecord> records) const;

 private:
  absl::Status ReplayFile(const std::filesystem::path& path,
                          postgres::Connection* connection);

  const std::filesystem::path directory_;
  const Duration statement_timeout_;
  std::set<std::filesystem::path> replayed_paths_;
  std::set<std::filesystem::path> failed_paths_;  // Retried, but logged once.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SPOOL_REPLAYER_H_
