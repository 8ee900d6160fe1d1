#ifndef MOESERVE_BENCH_SCENARIOS_HOST_BALANCE_H_
#define MOESERVE_BENCH_SCENARIOS_HOST_BALANCE_H_

#include <vector>

#include "bench/scenarios/scenario_runner.h"
#include "bench/server_stats.h"

namespace moeserve::bench {

// Returns a cluster whose hosts should have equal loads, and whose CPU time is
// their load: they have equal thread counts, do not poll, and are not pinned to
// cores that differ in speed or in their number of hosts.
ClusterSpec MakeEqualHostCluster(int host_count, int core_count);

// Measures the busiest expert host over the mean, during `window`.
class HostBalance {
 public:
  explicit HostBalance(Window window) : window_(window) {}

  // Snapshots must be in time order, and must just have been taken.
  void AddSnapshot(const Deployment& deployment,
                   const ServerSnapshot& snapshot);

  int GetHostCount() const { return last_.cpu_seconds.size(); }
  // Both are NaN, which meets no target, if nothing was measured.
  double GetCallRatio() const;
  double GetCpuTimeRatio() const;
  // Unlike CPU time, includes the time for which a host waits for a core.
  double GetBusyTimeRatio() const;

 private:
  struct Reading {
    ServerSnapshot snapshot;
    std::vector<double> cpu_seconds;  // By host.
  };

  Window window_;
  Reading first_;
  Reading last_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_HOST_BALANCE_H_
