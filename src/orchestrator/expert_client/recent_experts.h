#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_RECENT_EXPERTS_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_RECENT_EXPERTS_H_

#include <chrono>
#include <utility>

#include "base/clock.h"
#include "model/config.h"

namespace moeserve {

// The experts of one layer in the last two periods that had calls, however long
// ago. A cold start prefetches them. Performs no I/O.
class RecentExperts {
 public:
  void RecordBatch(ExpertMask experts, TimePoint now) {
    if (now - period_start_time_ >= kPeriod) {
      previous_experts_ = std::exchange(current_experts_, 0);
      period_start_time_ = now;
    }
    current_experts_ |= experts;
  }

  ExpertMask GetExperts() const { return current_experts_ | previous_experts_; }

 private:
  // The duration of a typical request.
  static constexpr Duration kPeriod = std::chrono::seconds(10);

  TimePoint period_start_time_;
  ExpertMask current_experts_ = 0;
  ExpertMask previous_experts_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_RECENT_EXPERTS_H_
