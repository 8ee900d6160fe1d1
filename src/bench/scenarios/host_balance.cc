#include "bench/scenarios/host_balance.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace moeserve::bench {

ClusterSpec MakeEqualHostCluster(int host_count, int core_count) {
  return ClusterSpec::WithHosts(host_count)
      .With(
          {"--no-pinning", fmt::format("--expert-host-flag=--threads={}",
                                       std::max(core_count / host_count, 1))});
}

void HostBalance::AddSnapshot(const Deployment& deployment,
                              const ServerSnapshot& snapshot) {
  if (snapshot.time_s < window_.start_s ||
      last_.snapshot.time_s >= window_.end_s)
    return;
  last_ = {snapshot};
  for (const ServerProcess& process : deployment.processes) {
    if (process.role != "expert-host") continue;
    last_.cpu_seconds.push_back(
        ReadProcessUsage(process.pid, /*includes_descendants=*/false)
            .cpu_seconds);
  }
  if (first_.cpu_seconds.empty()) first_ = last_;
}

double HostBalance::GetCallRatio() const {
  const json::value summary = SummarizeServer(first_.snapshot, last_.snapshot);
  const double ratio = GetJsonNumber(summary, "/busiest_host_calls_over_mean");
  return ratio > 0 ? ratio : NAN;
}

double HostBalance::GetCpuTimeRatio() const {
  double maximum = 0;
  double sum = 0;
  for (size_t index = 0; index < last_.cpu_seconds.size(); ++index) {
    const double seconds = last_.cpu_seconds[index] - first_.cpu_seconds[index];
    maximum = std::max(maximum, seconds);
    sum += seconds;
  }
  return sum > 0 ? maximum * last_.cpu_seconds.size() / sum : NAN;
}

double HostBalance::GetBusyTimeRatio() const {
  return GetJsonNumber(SummarizeServer(first_.snapshot, last_.snapshot),
                       "/busiest_host_time_over_mean");
}

}  // namespace moeserve::bench
