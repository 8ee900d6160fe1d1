#ifndef MOESERVE_STORAGE_POSTGRES_PRIMARY_WATCHER_H_
#define MOESERVE_STORAGE_POSTGRES_PRIMARY_WATCHER_H_

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/postgres/connection.h"

namespace moeserve::postgres {

// Finds the primary among several hosts, for all workers of a process. While
// one of them fails or stalls, it polls each standby on one connection, and so
// sees a promotion within 100 ms. A former primary may still accept writes, so
// the primary is the writable host with the highest timeline. Thread-safe.
class PrimaryWatcher {
 public:
  // Returns null if `url` is malformed or has only one host.
  static std::shared_ptr<PrimaryWatcher> Create(const std::string& url);

  explicit PrimaryWatcher(const std::vector<ConnectionSettings>& hosts);

  // Makes the watcher poll for the next 2 s.
  void Activate();

  // Returns the primary's timeline, or 0 while the watcher knows of none.
  int64_t GetTimeline();

  // Returns true if a host has answered its last poll, as a standby does during
  // a failover.
  bool HasRespondingHost();

  // Activates the watcher. Returns the settings of the primary, or Unavailable
  // once every host has failed or answered as a standby.
  absl::StatusOr<ConnectionSettings> WaitForPrimary(
      const std::stop_token& stop_token);

 private:
  struct Host {
    ConnectionSettings settings;
    // Of the last poll, with 0 for a standby. Absent while not watched.
    std::optional<absl::StatusOr<int64_t>> timeline;
  };

  static int64_t GetHostTimeline(const Host& host) {
    return host.timeline ? host.timeline->value_or(0) : 0;
  }

  const Host& FindNewestHost() const;  // Requires `mutex_`.
  void WatchHost(const std::stop_token& stop_token, Host& host);

  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::vector<Host> hosts_;
  TimePoint active_end_time_;
  std::vector<std::jthread> threads_;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_PRIMARY_WATCHER_H_
