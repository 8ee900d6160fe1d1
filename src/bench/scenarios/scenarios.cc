#include "bench/scenarios/scenarios.h"

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"
#include "bench/scenarios/work_directory.h"

namespace moeserve::bench {

const std::map<std::string, Scenario>& GetScenarios() {
  static const std::map<std::string, Scenario> kScenarios = {
      {"goodput", {RunGoodput}},
      {"call-cost", {RunCallCost}},
      {"block-size", {RunBlockSize}},
      {"tail-latency", {RunTailLatency}},
      {"slow-host", {RunSlowHost}},
      {"freezing-host", {RunFreezingHost}},
      {"stalling-host", {RunStallingHost}},
      {"memory-budget", {.run = RunMemoryBudget, .max_server_core_count = 4}},
      {"cold-stampede", {RunColdStampede, "large", true}},
      {"cold-start", {RunColdStart, "large", true}},
      {"replica-stability", {.run = RunReplicaStability, .has_parts = true}},
      {"skew", {.run = RunSkew, .has_parts = true}},
      {"topic-collapse", {.run = RunTopicCollapse, .has_parts = true}},
      {"scale-to-zero", {RunScaleToZero}},
      {"quiet-night", {.run = RunQuietNight, .has_parts = true}},
      {"office-day", {.run = RunOfficeDay, .has_parts = true}},
      {"autoscaling", {.run = RunAutoscaling, .has_parts = true}},
      {"noisy-tenant",
       {.run = RunNoisyTenant, .has_parts = true, .concurrent_case_count = 2}},
      {"fairness", {RunFairness}},
      {"overload", {.run = RunOverload, .has_parts = true}},
      {"long-streams",
       {.run = RunLongStreams, .has_parts = true, .max_server_core_count = 4}},
      {"prompt-flood", {RunPromptFlood}},
      {"parser-flood",
       {.run = RunParserFlood, .has_parts = true, .concurrent_case_count = 2}},
      {"kv-memory", {RunKvMemory}},
      {"light-load", {RunLightLoad}},
      {"membership", {.run = RunMembership, .has_parts = true}},
  };
  return kScenarios;
}

absl::StatusOr<json::object> RunScenario(ScenarioOptions options) {
  const Scenario& scenario = GetScenarios().at(options.name);
  if (!options.selection.empty() && !scenario.has_parts) {
    return absl::InvalidArgumentError(absl::StrCat(
        "--select must be omitted for ", options.name,
        ", whose cases depend on each other; got ", options.selection));
  }
  if (options.preset.empty()) options.preset = scenario.preset;
  std::unique_ptr<WorkDirectory> temporary_directory;
  if (options.work_directory.empty()) {
    ASSIGN_OR_RETURN(temporary_directory, WorkDirectory::Create());
    options.work_directory = temporary_directory->path();
  }
  ScenarioRunner runner(std::move(options), scenario.concurrent_case_count,
                        scenario.max_server_core_count);
  RETURN_IF_ERROR(scenario.run(runner));
  json::object report = runner.BuildReport();
  if (GetJsonArray(report.at("cases"), "").empty()) {
    return absl::InvalidArgumentError("--select must match a case; got " +
                                      runner.options().selection);
  }
  return report;
}

}  // namespace moeserve::bench
