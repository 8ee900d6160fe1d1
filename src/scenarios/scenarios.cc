#include "scenarios/scenarios.h"

#include "base/status_macros.h"
#include "scenarios/work_directory.h"

namespace moeserve::bench {

const std::map<std::string, Scenario>& GetScenarios() {
  static const std::map<std::string, Scenario> kScenarios = {
      {"goodput", {RunGoodput}},
      {"block-size", {RunBlockSize}},
      {"tail-latency", {RunTailLatency}},
      {"slow-host", {RunSlowHost}},
      {"freezing-host", {RunFreezingHost}},
      {"cold-stampede", {RunColdStampede, "large"}},
      {"cold-start", {RunColdStart, "large"}},
      {"replica-stability", {RunReplicaStability}},
      {"skew", {RunSkew}},
      {"topic-collapse", {RunTopicCollapse}},
      {"scale-to-zero", {RunScaleToZero}},
      {"quiet-night", {RunQuietNight}},
      {"office-day", {RunOfficeDay}},
      {"noisy-tenant", {RunNoisyTenant}},
      {"fairness", {RunFairness}},
      {"overload", {RunOverload}},
  };
  return kScenarios;
}

absl::StatusOr<json::object> RunScenario(ScenarioOptions options) {
  const Scenario& scenario = GetScenarios().at(options.name);
  if (options.preset.empty()) options.preset = scenario.preset;
  std::unique_ptr<WorkDirectory> temporary_directory;
  if (options.work_directory.empty()) {
    ASSIGN_OR_RETURN(temporary_directory, WorkDirectory::Create());
    options.work_directory = temporary_directory->path();
  }
  ScenarioRunner runner(std::move(options));
  RETURN_IF_ERROR(scenario.run(runner));
  json::object report = runner.BuildReport();
  if (GetJsonArray(report.at("cases"), "").empty()) {
    return absl::InvalidArgumentError("--select must match a case; got " +
                                      runner.options().selection);
  }
  return report;
}

}  // namespace moeserve::bench
