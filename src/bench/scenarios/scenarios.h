#ifndef MOESERVE_BENCH_SCENARIOS_SCENARIOS_H_
#define MOESERVE_BENCH_SCENARIOS_SCENARIOS_H_

#include <map>
#include <string>

#include "bench/scenarios/scenario_runner.h"

namespace moeserve::bench {

struct Scenario {
  absl::Status (*run)(ScenarioRunner& runner);
  std::string preset = "standard";
  bool has_parts = false;  // That --select can choose from.
  int concurrent_case_count = 1;
  size_t max_server_core_count = SIZE_MAX;
};

const std::map<std::string, Scenario>& GetScenarios();

// Returns the report. A missed target is part of it, and is not an error.
absl::StatusOr<json::object> RunScenario(ScenarioOptions options);

// goodput_scenarios.cc
absl::Status RunGoodput(ScenarioRunner& runner);
absl::Status RunBlockSize(ScenarioRunner& runner);

// call_cost_scenario.cc
absl::Status RunCallCost(ScenarioRunner& runner);

// tail_scenarios.cc
absl::Status RunTailLatency(ScenarioRunner& runner);
absl::Status RunSlowHost(ScenarioRunner& runner);
absl::Status RunFreezingHost(ScenarioRunner& runner);
absl::Status RunStallingHost(ScenarioRunner& runner);

// cold_scenarios.cc
absl::Status RunColdStampede(ScenarioRunner& runner);
absl::Status RunColdStart(ScenarioRunner& runner);
absl::Status RunMemoryBudget(ScenarioRunner& runner);
// Returns one request of 1,000 prompt tokens to a cluster that holds no
// weights.
Case BuildColdStartCase(const ScenarioRunner& runner, const std::string& name,
                        const ClusterSpec& cluster);

// placement_scenarios.cc
absl::Status RunReplicaStability(ScenarioRunner& runner);
absl::Status RunSkew(ScenarioRunner& runner);
absl::Status RunTopicCollapse(ScenarioRunner& runner);

// idle_scenarios.cc
absl::Status RunScaleToZero(ScenarioRunner& runner);

// day_scenarios.cc
absl::Status RunQuietNight(ScenarioRunner& runner);
absl::Status RunOfficeDay(ScenarioRunner& runner);
// Returns five minutes in which two tenants each send a request every 20 s.
Case BuildQuietNightCase(const ScenarioRunner& runner, const std::string& name,
                         const ClusterSpec& cluster);

// noisy_tenant_scenario.cc
absl::Status RunNoisyTenant(ScenarioRunner& runner);

// tenant_scenarios.cc
absl::Status RunFairness(ScenarioRunner& runner);
absl::Status RunOverload(ScenarioRunner& runner);

// isolation_scenarios.cc
absl::Status RunLongStreams(ScenarioRunner& runner);
absl::Status RunPromptFlood(ScenarioRunner& runner);
absl::Status RunParserFlood(ScenarioRunner& runner);

// resource_scenarios.cc
absl::Status RunKvMemory(ScenarioRunner& runner);
absl::Status RunLightLoad(ScenarioRunner& runner);

// autoscaling_scenario.cc
absl::Status RunAutoscaling(ScenarioRunner& runner);

// membership_scenarios.cc
absl::Status RunMembership(ScenarioRunner& runner);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_SCENARIOS_H_
