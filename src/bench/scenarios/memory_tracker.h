#ifndef MOESERVE_BENCH_SCENARIOS_MEMORY_TRACKER_H_
#define MOESERVE_BENCH_SCENARIOS_MEMORY_TRACKER_H_

#include <cmath>
#include <optional>
#include <vector>

#include "bench/server_stats.h"

namespace moeserve::bench {

struct MemoryTotals {
  double process_gb_seconds = 0;  // Resident memory of all server processes.
  // One copy of each expert, only between snapshots that enclose a call to it.
  double oracle_gb_seconds = 0;
  // The same, but each expert also stays until the idle timeout.
  double timeout_oracle_gb_seconds = 0;
};

// Integrates memory over a series of snapshots.
class MemoryTracker {
 public:
  explicit MemoryTracker(double idle_timeout_s)
      : idle_timeout_s_(idle_timeout_s) {}

  // Snapshots must be in time order.
  void AddSnapshot(const ServerSnapshot& snapshot);

  const MemoryTotals& totals() const { return totals_; }

 private:
  struct Expert {
    double call_count = 0;
    double last_call_time_s = -INFINITY;
  };

  double idle_timeout_s_;
  std::optional<double> last_time_s_;
  std::vector<Expert> experts_;  // Of all layers.
  MemoryTotals totals_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_MEMORY_TRACKER_H_
