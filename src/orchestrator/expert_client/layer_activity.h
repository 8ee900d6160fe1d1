#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LAYER_ACTIVITY_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LAYER_ACTIVITY_H_

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/clock.h"
#include "base/priority.h"
#include "model/config.h"

namespace moeserve {

// The recent calls of one layer, counted in periods. Performs no I/O.
class LayerActivity {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(10);

  void RecordBatch(int row_count, ExpertMask experts, Priority priority,
                   TimePoint now) {
    if (now - start_time_ >= kPeriod) {
      previous_ = current_;
      if (now - start_time_ >= 2 * kPeriod) previous_.row_count = 0;
      current_ = {};
      start_time_ = now;
    }
    current_.row_count += row_count;
    current_.experts |= experts;
    current_.has_background_batch |= priority == Priority::kBackground;
  }

  // Returns rows per second, as of the last RecordBatch().
  double GetRowRate() const {
    return std::max(current_.row_count, previous_.row_count) /
           ToSeconds(kPeriod);
  }

  // Covers the last two periods that had calls.
  bool HasBackgroundBatches() const {
    return current_.has_background_batch || previous_.has_background_batch;
  }

  // Returns the experts of the last two periods that had calls, however long
  // ago.
  ExpertMask GetRecentExperts() const {
    return current_.experts | previous_.experts;
  }

  TimePoint period_start_time() const { return start_time_; }

 private:
  struct Period {
    int64_t row_count = 0;
    ExpertMask experts = 0;
    bool has_background_batch = false;
  };

  TimePoint start_time_;
  Period current_;
  Period previous_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LAYER_ACTIVITY_H_
