#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

// Returns the time average of the streams between their first and last token.
double GetMeanStreamCount(const std::vector<RequestRecord>& records,
                          Window window) {
  double stream_seconds = 0;
  for (const RequestRecord& record : records) {
    const std::vector<double>& times = record.token_times_s;
    if (times.empty()) continue;
    stream_seconds += std::clamp(times.back(), window.start_s, window.end_s) -
                      std::clamp(times.front(), window.start_s, window.end_s);
  }
  return stream_seconds / window.GetSeconds();
}

// Returns the mean stream count.
absl::StatusOr<double> RunKvMemoryCase(ScenarioRunner& runner,
                                       const Case& run_case) {
  ASSIGN_OR_RETURN(const CaseResult result, runner.RunCase(run_case));
  const double stream_count =
      GetMeanStreamCount(result.output.records, run_case.window);
  runner.AddFigure(run_case.name + ": mean streams", stream_count);
  runner.ExpectAtLeast(
      run_case.name + ": good fraction of admitted",
      result.output.result.totals.SumTenants().GetAdmittedGoodFraction(),
      kMinGoodFraction);
  return stream_count;
}

absl::Status RunLightLoadCase(ScenarioRunner& runner, double capacity,
                              int load_percent) {
  const std::string name = fmt::format("{}% of capacity", load_percent);
  const double load_fraction = load_percent / 100.0;
  const Window window = {runner.Scale(10), runner.Scale(40)};
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase({.name = name,
                                   .trace = runner.GenerateSteadyTrace(
                                       runner.options().workload,
                                       load_fraction * capacity, window),
                                   .window = window}));
  const json::value* cores_by_role =
      FindJson(result.report, "/server/busy_cores");
  if (cores_by_role == nullptr) {
    return absl::UnavailableError("the report has no server.busy_cores");
  }
  double busy_cores = 0;
  for (const auto& [role, cores] : cores_by_role->as_object()) {
    busy_cores += cores.as_double();
  }
  runner.AddFigure(name + ": busy cores", *cores_by_role);
  // A request's useful CPU time is what it costs at capacity, which needs no
  // figure from the server under test.
  const double useful_cores = load_fraction * runner.server_cores().size();
  runner.ExpectAtMost(name + ": busy cores", busy_cores, 2 * useful_cores + 2);
  runner.ExpectAtLeast(name + ": good fraction", result.Get("/good_fraction"),
                       kMinGoodFraction);
  return absl::OkStatus();
}

absl::Status RunSingleStreamCase(ScenarioRunner& runner) {
  // The first request loads the experts that the identical second one calls.
  TraceRequest request =
      runner
          .CreateWorkload(
              {.tenant_count = 1, .prompt_sigma = 0, .output_sigma = 0})
          .GenerateRequest(0);
  const Window window = {runner.Scale(8), runner.Scale(10)};
  Case single{.name = "one stream", .trace = {request}, .window = window};
  request.arrival_s = window.start_s;
  single.trace.push_back(request);
  ASSIGN_OR_RETURN(const CaseResult result, runner.RunCase(std::move(single)));
  runner.ExpectAtLeast("one stream: good fraction",
                       result.Get("/good_fraction"), 1);
  runner.ExpectAtMost("one stream: mean gap, ms",
                      result.Get("/mean_gap_ms/max"), 6);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunKvMemory(ScenarioRunner& runner) {
  // Short prompts at a saturating rate, so that even 4 cores can compute more
  // streams than there is memory for whole contexts.
  const WorkloadOptions options{
      .tenant_count = runner.options().workload.tenant_count,
      .prompt_mean = 100,
      .prompt_sigma = 0};
  const double rate = 8.0 * runner.server_cores().size();
  const Window window = {runner.Scale(20), runner.Scale(45)};
  Case run_case{
      .name = "exact max_tokens",
      .cluster = {.flags = {"--orchestrator-flag=--kv-memory=1GiB"}},
      .trace = runner.CreateWorkload(options).GenerateTrace(rate, window.end_s),
      .window = window};
  ASSIGN_OR_RETURN(const double exact_count, RunKvMemoryCase(runner, run_case));

  // A disconnect hides the length from the server as a stop string does, and
  // needs no reference run in advance.
  run_case.name = "no max_tokens";
  for (TraceRequest& request : run_case.trace) {
    request.is_open_ended = true;
    request.cancel_after_tokens =
        std::exchange(request.max_tokens, options.context_length);
  }
  ASSIGN_OR_RETURN(const double open_ended_count,
                   RunKvMemoryCase(runner, run_case));
  runner.ExpectAtLeast("streams without max_tokens over streams with it",
                       Divide(open_ended_count, exact_count), 0.9);
  return absl::OkStatus();
}

absl::Status RunLightLoad(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity({}));
  RETURN_IF_ERROR(RunLightLoadCase(runner, capacity, 4));
  RETURN_IF_ERROR(RunLightLoadCase(runner, capacity, 20));
  return RunSingleStreamCase(runner);
}

}  // namespace moeserve::bench
