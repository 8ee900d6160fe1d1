#ifndef MOESERVE_STORAGE_LEDGER_ORPHAN_SWEEPER_H_
#define MOESERVE_STORAGE_LEDGER_ORPHAN_SWEEPER_H_

#include <functional>
#include <vector>

#include "net/rpc/periodic_timer.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/request_store.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// The part of Ledger that fails the requests which run under its lease although
// it does not own them, because a restore or an accepted loss has undone their
// settlements. They would not expire while the lease is renewed.
class OrphanSweeper {
 public:
  // Must be true from the start of a claim until its settlement or undo is
  // committed.
  using ActivityCheck = std::function<bool(const Ownership&)>;

  // `worker` must be destroyed together with the sweeper.
  OrphanSweeper(boost::asio::io_context& event_loop, postgres::Worker& worker,
                LeaseId lease_id, Duration interval, ActivityCheck is_active);

 private:
  void Sweep();
  void EndOrphans(std::vector<Ownership> ownerships);

  postgres::Worker& worker_;
  const LeaseId lease_id_;
  const ActivityCheck is_active_;
  bool is_sweeping_ = false;
  PeriodicTimer timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_ORPHAN_SWEEPER_H_
