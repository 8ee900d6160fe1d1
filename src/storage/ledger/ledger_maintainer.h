#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_MAINTAINER_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_MAINTAINER_H_

#include <string_view>

#include "storage/ledger/ledger_connector.h"
#include "storage/ledger/orphan_sweeper.h"
#include "storage/ledger/request_owner.h"
#include "storage/ledger/spool_adopter.h"
#include "storage/ledger/spool_replayer.h"

namespace moeserve {

// The part of Ledger that no client waits for: it runs maintenance, replays
// spool files and adopted records, and ends orphaned streams.
class LedgerMaintainer {
 public:
  // The references must be destroyed together with the maintainer.
  LedgerMaintainer(boost::asio::io_context& event_loop,
                   LedgerConnector& connector, const LedgerOptions& options,
                   LeaseId lease_id, Spool& spool, SpoolReplayer replayer,
                   RequestOwner& owner, OrphanSweeper::ActivityCheck is_active);

  // As in SpoolAdopter.
  bool AdoptRecords(std::string_view bytes) {
    return adopter_.AdoptRecords(bytes);
  }

  // Call every 100 ms.
  void Tick(TimePoint now, int gateway_count);

 private:
  postgres::Worker::Options GetWorkerOptions(LedgerConnector& connector);
  void SaveUnknownRecords();
  void Maintain(bool can_skip);
  void StartRun(bool can_skip);
  void RunStep(size_t index, const RetentionPolicy& policy);
  void EndRun();

  const LedgerOptions options_;
  RequestOwner& owner_;
  std::string clock_warning_;  // The last one logged. Only `worker_` uses it.
  SpoolReplayer replayer_;     // Used by the thread of `worker_`.
  postgres::Worker worker_;
  OrphanSweeper sweeper_;
  SpoolAdopter adopter_;
  TimePoint maintenance_time_;
  bool has_caught_up_ = false;  // The last maintenance left no work.
  bool has_more_work_ = false;  // As a step of this run has reported.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_MAINTAINER_H_
