#ifndef MOESERVE_BENCH_SCENARIOS_TENANT_CASES_H_
#define MOESERVE_BENCH_SCENARIOS_TENANT_CASES_H_

#include <string>

#include "bench/scenarios/scenario_runner.h"

namespace moeserve::bench {

struct RequestCost {
  double output_tokens = 0;
  double expert_calls = 0;
};

// Returns the means of a sample, with every shared prefix cached.
absl::StatusOr<RequestCost> EstimateCost(const ScenarioRunner& runner,
                                         const WorkloadOptions& options);

// Returns the scenario's workload at `rate` requests/s.
Case BuildSteadyCase(const ScenarioRunner& runner, const std::string& name,
                     const ClusterSpec& cluster, double rate,
                     int trace_index = 0);

// Adds the traffic of a tenant beyond those of the workload.
void AddTenant(const ScenarioRunner& runner, WorkloadOptions options,
               int tenant, double rate, Case& run_case, int trace_index = 0);

// Changes a tenant's settings, and waits until all gateways have them.
absl::Status UpdateTenant(const Deployment& deployment, int tenant,
                          const json::object& settings);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_TENANT_CASES_H_
