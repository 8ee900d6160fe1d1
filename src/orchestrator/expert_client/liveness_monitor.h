#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LIVENESS_MONITOR_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LIVENESS_MONITOR_H_

#include <chrono>
#include <optional>

#include "base/clock.h"

namespace moeserve {

// Tells a host that is frozen or cut off from one that is busy: the event loop
// of a busy host still answers a ping. The caller supplies the elapsed time, so
// that it can leave out its own pauses. Performs no I/O.
class LivenessMonitor {
 public:
  // New calls prefer other replicas once a ping is unanswered for this long,
  // which is twice the p99 round trip between machines.
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(15);

  explicit LivenessMonitor(Duration suspect_timeout)
      : suspect_timeout_(suspect_timeout) {}

  // Adds time during which the host owed a reply.
  void AddUnresponsiveTime(Duration duration) { silence_ += duration; }

  void RecordMessage() {
    silence_ = {};
    silence_at_ping_.reset();
  }

  // Returns true, once per silence, if the caller must send a ping now.
  bool StartPing(bool has_late_call) {
    if (silence_at_ping_) return false;
    if (!has_late_call && silence_ < suspect_timeout_ / 4) return false;
    silence_at_ping_ = silence_;
    return true;
  }

  bool HasUnansweredPing() const { return silence_at_ping_.has_value(); }
  bool IsStalled() const { return GetUnansweredTime() >= kStallTimeout; }
  bool IsSuspected() const { return silence_ >= suspect_timeout_; }

 private:
  Duration GetUnansweredTime() const {
    return silence_ - silence_at_ping_.value_or(silence_);
  }

  Duration suspect_timeout_;
  Duration silence_{};
  std::optional<Duration> silence_at_ping_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LIVENESS_MONITOR_H_
