#ifndef MOESERVE_STORAGE_LEDGER_SPOOL_ADOPTER_H_
#define MOESERVE_STORAGE_LEDGER_SPOOL_ADOPTER_H_

#include <map>
#include <span>
#include <string_view>

#include "storage/ledger/request_store.h"
#include "storage/ledger/spool.h"
#include "storage/ledger/spool_replayer.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// The part of Ledger that takes the records of other gateways' spools into its
// own, and replays them. Until then they are as durable as its own records.
class SpoolAdopter {
 public:
  // `replayer` gets the records that the ledger does not recognize. It,
  // `worker` and `spool` must be destroyed together with the adopter.
  SpoolAdopter(postgres::Worker& worker, Duration statement_timeout,
               const SpoolReplayer& replayer, LeaseId lease_id, Spool& spool)
      : worker_(worker),
        statement_timeout_(statement_timeout),
        replayer_(replayer),
        lease_id_(lease_id),
        spool_(spool) {}

  // `bytes` has the format of a spool file. Returns false, and adopts nothing,
  // if less than half of the spool would stay free.
  bool AdoptRecords(std::string_view bytes);

  // Starts a replay, unless one is running. Call it every 100 ms.
  void ReplayRecords();

 private:
  struct AdoptedRecord {
    SpoolRecord record;
    Spool::Slot slot;
  };

  void ReleaseRecords(std::span<const SpoolRecord> replayed_records);

  postgres::Worker& worker_;
  const Duration statement_timeout_;
  const SpoolReplayer& replayer_;
  const LeaseId lease_id_;
  Spool& spool_;
  std::map<SpoolRecord::Key, AdoptedRecord> records_;
  bool is_replaying_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SPOOL_ADOPTER_H_
