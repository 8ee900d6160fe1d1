#ifndef MOESERVE_CONTROLLER_LEDGER_WATCHER_H_
#define MOESERVE_CONTROLLER_LEDGER_WATCHER_H_

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/json/json_fields.h"
#include "net/node/metrics.h"
#include "net/rpc/endpoint.h"
#include "protocol/cluster/status.pb.h"

namespace moeserve {

// Polls the monitors of a replicated ledger, each on a thread of its own, and
// exports their view as metrics. Thread-safe.
class LedgerWatcher {
 public:
  LedgerWatcher(const std::vector<Endpoint>& monitors,
                prometheus::Registry& registry);

  // Returns the view of the monitor that reaches the most members, or nullopt
  // if `monitors` is empty.
  std::optional<wire::LedgerStatus> GetStatus() const;

 private:
  // What one monitor reports about the continuous backups.
  struct BackupView {
    double age_seconds;
    double archive_delay_seconds;
    bool has_gap;
  };

  static std::optional<BackupView> ParseBackupView(const json::value& body);
  void PollMonitor(const std::stop_token& stop_token, const Endpoint& monitor,
                   size_t index);
  void UpdateStatus();         // Requires `mutex_`.
  void UpdateBackupMetrics();  // Requires `mutex_`.

  prometheus::Gauge& primary_missing_;
  prometheus::Gauge& unreachable_etcd_members_;
  prometheus::Counter& clones_;
  prometheus::Gauge& backup_age_;
  prometheus::Gauge& archive_delay_;
  prometheus::Gauge& archive_gap_;
  prometheus::Gauge& disk_free_ratio_;
  std::map<std::string, prometheus::Gauge*> members_by_state_;

  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  // One for each monitor; it has no members if the monitor did not answer.
  std::vector<wire::LedgerStatus> views_;
  std::vector<std::optional<BackupView>> backup_views_;
  std::vector<double> disk_free_ratios_;
  std::optional<wire::LedgerStatus> status_;
  std::vector<std::jthread> threads_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_LEDGER_WATCHER_H_
