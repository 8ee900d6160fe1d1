#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_LONG_GAP_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_LONG_GAP_H_

#include "base/clock.h"
#include "orchestrator/execution/pass_delays.h"

namespace moeserve {

// docs/monitoring.md describes them.
enum class LongGapCause {
  kPause,
  kTenantShare,
  kQueue,
  kStep,
  kRetry,
  kBlockLoad,
  kNetwork,
  kExpertHost,
  kSlowPass,
  kCount
};

// Where the time went between two tokens that were over kMaxTokenGap apart.
struct LongGap {
  // Returns the largest part of the gap.
  LongGapCause GetCause() const;

  int position = 0;
  Duration queue_time{};  // Until the launch of its cohort.
  Duration pass_time{};
  Duration pause_time{};  // Of the event loop, within those two.
  bool is_tenant_slowed = false;
  int stream_count = 0;
  int cohort_count = 0;
  PassDelays delays;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_LONG_GAP_H_
