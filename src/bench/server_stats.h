#ifndef MOESERVE_BENCH_SERVER_STATS_H_
#define MOESERVE_BENCH_SERVER_STATS_H_

#include <map>
#include <string>

#include "bench/process_stats.h"
#include "net/client/deployment.h"

namespace moeserve::bench {

struct ServerSnapshot {
  double time_s = 0;   // From the start of the run.
  json::value status;  // /admin/status; null if it is unavailable.
  std::map<std::string, ProcessUsage> usage_by_role;  // Of local processes.
};

ServerSnapshot TakeServerSnapshot(const Deployment& deployment, double time_s);

// Returns the growth of a counter, such as "/expert_host/sent_bytes_total",
// summed over the nodes. A node that restarted counts from zero.
double GetCounterGrowth(const ServerSnapshot& first, const ServerSnapshot& last,
                        std::string_view path);

// Returns the executed calls of each expert of each layer.
std::vector<double> GetExpertCallCounts(const ServerSnapshot& snapshot);

// Returns the sum of a field over the nodes.
double SumNodeField(const ServerSnapshot& snapshot, std::string_view path);

// Returns the figures of the interval between two snapshots. Omits those whose
// source is unavailable.
json::object SummarizeServer(const ServerSnapshot& first,
                             const ServerSnapshot& last);

// Returns 0 if `denominator` is 0.
inline double Divide(double numerator, double denominator) {
  return denominator == 0 ? 0 : numerator / denominator;
}

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SERVER_STATS_H_
