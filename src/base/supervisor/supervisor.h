#ifndef MOESERVE_BASE_SUPERVISOR_SUPERVISOR_H_
#define MOESERVE_BASE_SUPERVISOR_SUPERVISOR_H_

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <csignal>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/supervisor/child_process.h"

namespace moeserve {

struct Service {
  std::string role;
  std::string name;  // Unique, such as "gateway-0".
  std::function<absl::StatusOr<std::unique_ptr<ChildProcess>>()> start;
  boost::json::object details;  // More fields for DescribeProcesses().
  int stop_signal = SIGTERM;
  // If set, `stop_signal` is sent again after this time.
  std::optional<Duration> drain_timeout;
  // It is killed this long after the last signal. The default suits a service
  // without state.
  Duration stop_timeout = std::chrono::milliseconds(300);
  // If set, the service runs only while this returns true.
  std::function<bool()> is_enabled;
};

// Runs services and restarts those that exit. It blocks SIGCHLD, SIGINT and
// SIGTERM, so create it before any thread, and use it on that thread only.
class Supervisor {
 public:
  Supervisor();

  absl::Status Start(Service service);

  // Calls `check` until it returns something other than Unavailable. Also fails
  // if a service exits or `timeout` passes, and with Cancelled after SIGINT or
  // SIGTERM.
  absl::Status WaitUntil(const std::function<absl::Status()>& check,
                         Duration timeout);

  // Runs until SIGINT or SIGTERM, and calls `on_change` when
  // DescribeProcesses() has changed.
  void Run(bool should_restart, const std::function<void()>& on_change);

  // Stops the services one role at a time, in the reverse order of Start().
  // Another SIGINT or SIGTERM ends the current drain or stop timeout.
  void Stop();

  // Returns the role, name, pid and command of each enabled service's latest
  // process.
  boost::json::array DescribeProcesses() const;

 private:
  struct Entry {
    Service service;
    std::unique_ptr<ChildProcess> process;  // Null while it is disabled.
    TimePoint start_time;
    Duration restart_delay{};
    std::optional<TimePoint> restart_time;  // Set once the exit is seen.
  };

  // Returns early if a child exits, and returns false for SIGINT or SIGTERM.
  bool Sleep(Duration duration);
  // Sends their stop signals, and waits up to `timeout` for them to exit.
  void SignalAndWait(std::span<const Entry> entries, Duration timeout);
  static void ScheduleRestart(Entry& entry, int exit_code);
  static bool Restart(Entry& entry);
  // Starts or kills the service if `is_enabled` has changed, and returns
  // whether it did.
  static bool ApplyEnabledState(Entry& entry);

  sigset_t signals_{};
  std::vector<Entry> entries_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_SUPERVISOR_SUPERVISOR_H_
