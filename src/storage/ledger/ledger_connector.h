#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_CONNECTOR_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_CONNECTOR_H_

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/ledger/commit_watermark.h"
#include "storage/postgres/connection.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// Opens a gateway's connections, and pins the ids of the first ledger that it
// reaches. Each transaction on those connections is Unavailable unless its
// ledger has one of the pinned ids, so another ledger is an outage. A ledger
// has several ids after a restore has merged two. A replicated ledger that has
// lost a commit of these connections is an outage too. Thread-safe.
class LedgerConnector {
 public:
  explicit LedgerConnector(std::string url)
      : url_(std::move(url)),
        watcher_(postgres::PrimaryWatcher::Create(url_)) {}

  // As in schema.h. The connector must outlive the worker.
  absl::StatusOr<postgres::Connection> Open();
  postgres::Worker::Options GetWorkerOptions(const std::string& name,
                                             Duration timeout);

  // Empty until the first connection.
  std::vector<int64_t> GetPinnedIds() const;

 private:
  absl::Status RequirePinnedLedger(postgres::Connection& connection);
  absl::Status RequireConfirmedCommits(postgres::Connection& connection);

  const std::string url_;
  const std::shared_ptr<postgres::PrimaryWatcher> watcher_;
  mutable std::mutex mutex_;
  std::vector<int64_t> pinned_ids_;
  absl::Status logged_loss_;
  CommitWatermark watermark_;
};

// Returns true if the ledger of `connection` has one of `ledger_ids`.
absl::StatusOr<bool> HasLedgerIdentity(postgres::Connection& connection,
                                       std::span<const int64_t> ledger_ids);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_CONNECTOR_H_
