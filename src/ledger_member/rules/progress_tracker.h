#ifndef MOESERVE_LEDGER_MEMBER_RULES_PROGRESS_TRACKER_H_
#define MOESERVE_LEDGER_MEMBER_RULES_PROGRESS_TRACKER_H_

#include <optional>
#include <set>
#include <string>

#include "ledger_member/rules/observation.h"

namespace moeserve::ledger_member {

// PostgreSQL's process that replays WAL.
struct StartupProcess {
  bool operator==(const StartupProcess&) const = default;

  int pid = 0;
  std::string segment;  // The one that it replays; "" until the first.
};

// Detects a standby that makes no progress toward streaming from the primary.
class ProgressTracker {
 public:
  void Reset();

  // Returns true after 40 s without progress.
  bool RecordPoll(const Observation& local, const Observation& primary,
                  const std::optional<StartupProcess>& startup_process,
                  TimePoint now);

 private:
  std::optional<WalPosition> position_;
  Lsn replay_lsn_ = 0;
  std::optional<StartupProcess> startup_process_;
  Duration stalled_duration_{};
  std::optional<TimePoint> poll_time_;
  // A replay that keeps failing repeats these.
  std::set<std::string> segments_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_PROGRESS_TRACKER_H_
