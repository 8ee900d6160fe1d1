#ifndef MOESERVE_STORAGE_LEDGER_LEADER_LEASE_H_
#define MOESERVE_STORAGE_LEDGER_LEADER_LEASE_H_

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/clock.h"

namespace moeserve {

struct LeaderLeaseOptions {
  std::string url;      // As in LedgerOptions.
  std::string address;  // This candidate's identity.
  // A standby leads at most 7/6 of this after the leader's last renewal.
  Duration duration = std::chrono::seconds(3);
  uint64_t model_fingerprint = 0;  // Each model has its own lease.
  // Returns the number of nodes that this candidate reaches. One that reaches
  // fewer than another for `duration` gives up the lease and does not claim it.
  std::function<int()> get_node_count = [] { return 0; };
};

struct Leadership {
  bool operator==(const Leadership&) const = default;

  // Grows, not always by 1, with every change or restart of the leader.
  int64_t epoch = 0;
  std::string leader_address;
  bool is_leader = false;
};

// Competes for the controllers' lease. A leader that cannot reach the ledger
// keeps its role until it learns of a successor, so two candidates may lead at
// once, but never with the same epoch. A candidate that restarts at the
// leader's address succeeds it at once. Use it only on `event_loop`.
class LeaderLease {
 public:
  // `on_change` runs on the loop, first when the ledger first answers, and
  // never after destruction. Blocks, and fails, like Ledger::Create().
  static absl::StatusOr<std::unique_ptr<LeaderLease>> Create(
      boost::asio::io_context& event_loop, const LeaderLeaseOptions& options,
      std::function<void(const Leadership&)> on_change);

  virtual ~LeaderLease() = default;

  // Returns true if no other candidate can have the lease at `now`: the ledger
  // has confirmed a renewal that was sent less than `duration` ago.
  virtual bool IsHeld(TimePoint now) const = 0;

  // Competes as a new candidate at the same address, without blocking.
  // `on_change` runs when the ledger next answers, with a new epoch if this
  // candidate leads.
  virtual void RestartCandidacy() = 0;

  // Stops competing and lets a standby lead at once. `on_done` runs within 1 s.
  virtual void Resign(std::function<void()> on_done) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEADER_LEASE_H_
