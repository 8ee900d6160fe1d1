#include "bench/scenarios/memory_tracker.h"

namespace moeserve::bench {

void MemoryTracker::AddSnapshot(const ServerSnapshot& snapshot) {
  const std::vector<double> call_counts = GetExpertCallCounts(snapshot);
  if (call_counts.empty()) return;
  const double seconds =
      snapshot.time_s - last_time_s_.value_or(snapshot.time_s);
  for (const auto& [role, usage] : snapshot.usage_by_role) {
    totals_.process_gb_seconds += usage.resident_bytes / 1e9 * seconds;
  }
  const double expert_gb_seconds =
      GetJsonNumber(snapshot.status, "/model_expert_bytes") / 1e9 /
      call_counts.size() * seconds;
  experts_.resize(call_counts.size());
  for (size_t i = 0; i < call_counts.size(); ++i) {
    Expert& expert = experts_[i];
    if (last_time_s_ && call_counts[i] > expert.call_count) {
      expert.last_call_time_s = snapshot.time_s;
      totals_.oracle_gb_seconds += expert_gb_seconds;
    }
    if (snapshot.time_s - expert.last_call_time_s < idle_timeout_s_) {
      totals_.timeout_oracle_gb_seconds += expert_gb_seconds;
    }
    expert.call_count = call_counts[i];
  }
  last_time_s_ = snapshot.time_s;
}

}  // namespace moeserve::bench
