#include "ledger_member/rules/progress_tracker.h"

#include <algorithm>

namespace moeserve::ledger_member {
namespace {

// Exceeds max_standby_streaming_delay.
constexpr Duration kStallTimeout = std::chrono::seconds(40);
// So that a frozen machine does not time out.
constexpr Duration kMaxDurationPerPoll = std::chrono::seconds(3);

}  // namespace

void ProgressTracker::Reset() {
  stalled_duration_ = {};
  segments_.clear();
}

bool ProgressTracker::RecordPoll(
    const Observation& local, const Observation& primary,
    const std::optional<StartupProcess>& startup_process, TimePoint now) {
  const std::optional<WalPosition>& position = local.report.position;
  const std::string segment = startup_process ? startup_process->segment : "";
  bool has_progressed = false;
  if (position) {
    const bool is_current = primary.report.position &&
                            local.timeline == primary.timeline &&
                            position->Contains(*primary.report.position);
    has_progressed = is_current || position != position_;
    position_ = position;
    segments_.clear();
  } else if (!segment.empty()) {
    has_progressed = segments_.insert(segment).second;
  }
  if (local.replay_lsn != 0) {
    has_progressed |= local.replay_lsn != replay_lsn_;
    replay_lsn_ = local.replay_lsn;
  }
  // Before the replay, PostgreSQL syncs the data directory, which may take
  // long.
  const bool is_syncing =
      startup_process && startup_process == startup_process_ && segment.empty();
  if (has_progressed) {
    stalled_duration_ = {};
  } else if (!is_syncing) {
    stalled_duration_ +=
        std::min(now - poll_time_.value_or(now), kMaxDurationPerPoll);
  }
  startup_process_ = startup_process;
  poll_time_ = now;
  return stalled_duration_ >= kStallTimeout;
}

}  // namespace moeserve::ledger_member
