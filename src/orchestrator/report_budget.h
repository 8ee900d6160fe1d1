#ifndef MOESERVE_ORCHESTRATOR_REPORT_BUDGET_H_
#define MOESERVE_ORCHESTRATOR_REPORT_BUDGET_H_

#include <algorithm>

#include "base/clock.h"

namespace moeserve {

// A token bucket of the messages that only report pages, so that their rate
// does not grow with the number of gateways.
class ReportBudget {
 public:
  static constexpr Duration kMessageInterval = std::chrono::milliseconds(20);
  static constexpr int kBurstMessageCount = 200;

  // Returns whether `message_count` messages may be sent. They may overdraw it.
  bool TrySpend(int message_count, TimePoint now) {
    if (refill_time_ >= now + kBurstMessageCount * kMessageInterval)
      return false;
    refill_time_ =
        std::max(refill_time_, now) + message_count * kMessageInterval;
    return true;
  }

 private:
  TimePoint refill_time_ = TimePoint::min();  // When the bucket is full again.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_REPORT_BUDGET_H_
