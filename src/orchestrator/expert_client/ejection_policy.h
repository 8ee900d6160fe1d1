#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EJECTION_POLICY_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EJECTION_POLICY_H_

#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "orchestrator/expert_client/latency_average.h"

namespace moeserve {

// A delay of the whole default gap limit.
inline constexpr Duration kMinStallDuration = std::chrono::milliseconds(50);

// The recent latency and stalls of one host. Performs no I/O.
class HostScore {
 public:
  // `expected_latency` is that of calls of the same size on all hosts.
  void RecordLatency(Duration latency, Duration expected_latency,
                     TimePoint now);
  // Records that the host answered a ping only after `duration`.
  void RecordStall(Duration duration, TimePoint now);

  // Returns the typical ratio of latency to expected latency, or nothing until
  // enough calls have completed.
  std::optional<double> GetLatencyRatio() const;
  Duration GetExcessLatency() const;
  bool HasRepeatedStalls(TimePoint now) const;

  // Ejects the host for a time that doubles if it was on probation. Afterwards
  // it is on probation: it gets calls, and only new samples count.
  void Eject(TimePoint now);
  bool IsEjected(TimePoint now) const { return now < ejection_end_time_; }

 private:
  bool IsOnProbation(TimePoint now) const;

  LatencyAverage latency_seconds_;
  LatencyAverage latency_ratio_;
  int stall_count_ = 0;
  TimePoint last_stall_time_;
  Duration ejection_duration_{};
  TimePoint ejection_end_time_;
};

// Ejects the hosts that are much slower than the median host or that stall
// repeatedly, up to a third of all. Returns their indices.
std::vector<int> EjectOutliers(std::span<HostScore* const> scores,
                               TimePoint now);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EJECTION_POLICY_H_
