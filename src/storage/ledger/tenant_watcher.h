#ifndef MOESERVE_STORAGE_LEDGER_TENANT_WATCHER_H_
#define MOESERVE_STORAGE_LEDGER_TENANT_WATCHER_H_

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/status_macros.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/ledger_connector.h"
#include "storage/ledger/owner_channel.h"
#include "storage/ledger/tenant_store.h"
#include "storage/postgres/commit_pacer.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// The part of Ledger that keeps a copy of the tenants. It polls a one-row table
// and reads the changed tenants when that row changes. While its own polls fail
// or stall, it also polls through the OwnerChannel, so a gateway that renews
// its lease has current tenants.
class TenantWatcher {
 public:
  struct ClockSample {
    int64_t ledger_time = 0;  // In Unix seconds.
    TimePoint read_time;
    int gateway_count = 0;  // Those that have recently renewed their lease.
  };

  struct Snapshot {
    std::string version;
    std::shared_ptr<const TenantDirectory> tenants;
    std::optional<ClockSample> clock_sample;  // Absent if relayed.
  };

  // Reuses the tenants of `previous` if they are current.
  static absl::StatusOr<Snapshot> ReadSnapshot(postgres::Connection& connection,
                                               const Snapshot& previous);

  // `on_change` may be empty. `channel` must be destroyed together with the
  // watcher.
  TenantWatcher(boost::asio::io_context& event_loop, LedgerConnector& connector,
                Duration timeout, Snapshot snapshot,
                std::function<void()> on_change, OwnerChannel& channel);

  // Runs `job`, and updates tenants() before `callback`.
  template <typename Value>
  void Write(std::function<absl::StatusOr<Value>(postgres::Connection&)> job,
             Ledger::Callback<Value> callback) {
    const auto has_started = std::make_shared<bool>(false);
    const auto run_job =
        [has_started, job = std::move(job)](
            postgres::Connection& connection) -> absl::StatusOr<Value> {
      *has_started = true;
      RETURN_IF_ERROR(SetTenantWriteDeadline(connection));
      return job(connection);
    };
    const auto finish_job = [this, callback = std::move(callback)](
                                const absl::StatusOr<Value>& result) {
      result.ok() ? Refresh(std::bind_front(callback, result))
                  : callback(result);
    };
    const TimePoint refusal_deadline = Clock::now() + timeout_ / 5;
    write_worker_.Submit<Value>(
        run_job, [=, this](const absl::StatusOr<Value>& result) {
          if (*has_started || Clock::now() >= refusal_deadline)
            return finish_job(result);
          // The server refuses a new connection, as at max_connections.
          worker_.Submit<Value>(run_job, finish_job);
        });
  }

  const std::shared_ptr<const TenantDirectory>& tenants() const {
    return snapshot_.tenants;
  }

  // As in Ledger.
  void WaitForCurrentTenants(std::function<void(absl::Status)> callback);
  int64_t GetClockSkewSeconds() const;

  // Of all clusters on this ledger, or 0 if it is unknown.
  int GetGatewayCount() const {
    return snapshot_.clock_sample ? snapshot_.clock_sample->gateway_count : 0;
  }

 private:
  struct Waiter {
    TimePoint start_time;
    std::function<void(absl::Status)> callback;
  };

  void RefreshForWaiters();
  // Passes `status` to the waiters that started until `time`.
  void FinishWaiters(TimePoint time, const absl::Status& status);
  void Refresh(std::function<void()> on_done);
  void Poll();
  void RelayPoll();
  void SetSnapshot(Snapshot snapshot);

  const Duration timeout_;
  Snapshot snapshot_;
  std::function<void()> on_change_;
  OwnerChannel& channel_;
  absl::Status refresh_status_;  // Of the last Refresh().
  bool is_polling_ = false;
  bool is_relaying_ = false;
  int64_t relayed_snapshot_count_ = 0;
  std::deque<Waiter> waiters_;
  bool is_refreshing_for_waiters_ = false;
  postgres::CommitPacer waiter_pacer_;
  postgres::Worker worker_;
  postgres::Worker write_worker_;  // Keeps lock waits from delaying the polls.
  PeriodicTimer timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_TENANT_WATCHER_H_
