#include "orchestrator/scheduling/long_gap.h"

#include <algorithm>
#include <utility>

namespace moeserve {

LongGapCause LongGap::GetCause() const {
  if (pause_time > Duration::zero()) return LongGapCause::kPause;
  const Duration other_time = pass_time - delays.step_time - delays.retry_time -
                              delays.load_time - delays.network_time -
                              delays.host_time;
  return std::max<std::pair<Duration, LongGapCause>>(
             {{queue_time, is_tenant_slowed ? LongGapCause::kTenantShare
                                            : LongGapCause::kQueue},
              {delays.step_time, LongGapCause::kStep},
              {delays.retry_time, LongGapCause::kRetry},
              {delays.load_time, LongGapCause::kBlockLoad},
              {delays.network_time, LongGapCause::kNetwork},
              {delays.host_time, LongGapCause::kExpertHost},
              {other_time, LongGapCause::kSlowPass}})
      .second;
}

}  // namespace moeserve
