#ifndef MOESERVE_BENCH_SIMULATION_TRAFFIC_H_
#define MOESERVE_BENCH_SIMULATION_TRAFFIC_H_

#include <cstdint>
#include <functional>
#include <vector>

#include "bench/workload.h"

namespace moeserve::simulation {

struct RateStep {
  double start_s = 0;
  double rate = 0;  // Requests/s.
};

// Evenly spaced requests of one more tenant, which follows the workload's.
// Their prompts share no prefix.
struct Flood {
  double start_s = 0;
  double rate = 0;  // Requests/s.
  int request_count = 0;
  int prompt_length = 0;
  int max_tokens = 0;
  int prompt_count = 1;  // Of each request. Each prompt has its own record.
};

// One more tenant with the workload's lengths. It follows those of the floods.
struct WeightedTenant {
  double rate = 0;  // Requests/s.
  double weight = 1;
};

struct TrafficOptions {
  double GetTenantWeight(int tenant) const;
  int GetPromptCount(int tenant) const;  // Of each request.

  bench::WorkloadOptions workload;
  double rate = 10;                  // Requests/s until the first step.
  std::vector<RateStep> rate_steps;  // In ascending order of time.

  std::vector<Flood> floods;
  std::vector<WeightedTenant> weighted_tenants;
  // If set, it is applied to each generated request.
  std::function<void(bench::TraceRequest&)> edit_request;
};

// Returns the requests that arrive in [0, `end_s`), and those of the floods.
bench::Trace GenerateTraffic(const TrafficOptions& options, double end_s,
                             uint64_t seed);

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_TRAFFIC_H_
