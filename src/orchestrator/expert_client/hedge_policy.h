#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HEDGE_POLICY_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HEDGE_POLICY_H_

#include <array>
#include <optional>

#include "base/clock.h"
#include "orchestrator/expert_client/latency_average.h"

namespace moeserve {

// Decides when a call is late and whether it may be duplicated. A call is late
// after a multiple of the typical latency of its size plus a margin. The margin
// adapts so that few calls complete just after it, which is when a hedge is
// wasted; long stalls do not raise it. Performs no I/O. Not thread-safe.
class HedgePolicy {
 public:
  // `budget` limits hedges as a fraction of calls, and of their rows.
  explicit HedgePolicy(double budget);

  // Returns nothing until a call has completed.
  std::optional<Duration> GetExpectedLatency(int row_count) const;
  Duration GetHedgeDelay(int row_count) const;
  // Records a call that did not wait on a load.
  void RecordLatency(int row_count, Duration latency);

  // Adds the budget that an ordinary call earns.
  void RecordCall(int row_count);
  // Returns true, and spends budget, if a hedge may be sent.
  bool AcquireHedge(int row_count);

 private:
  // Call sizes are grouped in buckets of half an octave.
  static constexpr int kBucketCount = 32;

  const double budget_;
  std::array<LatencyAverage, kBucketCount> buckets_;  // In seconds.
  double margin_seconds_;
  double message_credit_;
  double row_credit_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HEDGE_POLICY_H_
