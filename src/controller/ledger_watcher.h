#ifndef MOESERVE_CONTROLLER_LEDGER_WATCHER_H_
#define MOESERVE_CONTROLLER_LEDGER_WATCHER_H_

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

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
  void PollMonitor(const std::stop_token& stop_token, const Endpoint& monitor,
                   size_t index);
  void UpdateStatus();  // Requires `mutex_`.

  prometheus::Gauge& primary_missing_;
  prometheus::Gauge& unreachable_etcd_members_;
  prometheus::Counter& clones_;
  std::map<std::string, prometheus::Gauge*> members_by_state_;

  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  // One for each monitor; it has no members if the monitor did not answer.
  std::vector<wire::LedgerStatus> views_;
  std::optional<wire::LedgerStatus> status_;
  std::vector<std::jthread> threads_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_LEDGER_WATCHER_H_
