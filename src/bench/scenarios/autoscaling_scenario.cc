#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/status_macros.h"
#include "bench/office_load.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

// The morning ramp lasts 20 minutes.
constexpr double kOfficeHourSeconds = 300;
constexpr double kWorkerStartSeconds = 60;
constexpr double kWorkerStopDelaySeconds = 120;
constexpr double kSettlingSeconds = 600;
constexpr double kConstantLoadSeconds = 1800;
// The pool has this many more workers than the static cluster.
constexpr int kExtraWorkerCount = 2;
constexpr int kMinWorkerCount = 2;

struct WorkerSample {
  double time_s = 0;
  double running_count = 0;  // From the start command until the exit.
  double leaving_count = 0;
  double needed_count = 0;
  double operation_count = 0;  // Cumulative.
  double expert_bytes = 0;
  double process_bytes = 0;
};

struct WorkerRun {
  CaseResult result;
  std::vector<WorkerSample> samples;  // Of the window.

  double GetMean(double WorkerSample::*field) const {
    double sum = 0;
    for (const WorkerSample& sample : samples) sum += sample.*field;
    return sum / samples.size();
  }
  double GetMeanOverPeak(double WorkerSample::*field) const {
    return Divide(GetMean(field), std::ranges::max(samples, {}, field).*field);
  }
};

int GetMaxWorkerCount(const ScenarioRunner& runner) {
  const int count = runner.options().max_worker_count;
  return count > 0 ? count : std::ssize(runner.server_cores());
}

// Each worker has the same cores, whatever the number that may run.
ClusterSpec MakeWorkerCluster(const ScenarioRunner& runner, int min_count,
                              int max_count) {
  std::vector<std::string> names(max_count);
  for (int index = 0; index < max_count; ++index) {
    names[index] = fmt::format("worker-{}", index);
  }
  return {
      .flags = {fmt::format("--workers={}", GetMaxWorkerCount(runner)),
                "--autoscale",
                fmt::format("--worker-start-time={}",
                            min_count < max_count
                                ? runner.Scale(kWorkerStartSeconds)
                                : 0),
                fmt::format("--controller-flag=--workers={}",
                            fmt::join(names, ",")),
                fmt::format("--controller-flag=--min-workers={}", min_count),
                fmt::format("--controller-flag=--worker-stop-delay={}",
                            runner.Scale(kWorkerStopDelaySeconds))},
      .min_worker_count = min_count};
}

WorkerSample MakeWorkerSample(const ServerSnapshot& snapshot, pid_t up_pid) {
  const json::value& status = snapshot.status;
  WorkerSample sample{
      .time_s = snapshot.time_s,
      .needed_count = GetJsonNumber(status, "/capacity/needed_worker_count"),
      .operation_count =
          GetJsonNumber(status, "/capacity/worker_starts_total") +
          GetJsonNumber(status, "/capacity/worker_stops_total"),
      .expert_bytes = GetJsonNumber(status, "/resident_bytes"),
      .process_bytes = ReadProcessUsage(up_pid, /*includes_descendants=*/true)
                           .resident_bytes};
  for (const json::value& worker : GetJsonArray(status, "/capacity/workers")) {
    const std::string_view state = GetJsonString(worker, "/state");
    sample.running_count += state != "stopped" && state != "unknown";
    sample.leaving_count += state == "draining" || state == "stopping";
  }
  return sample;
}

absl::StatusOr<WorkerRun> RunWorkerCase(ScenarioRunner& runner, Case run_case) {
  WorkerRun run;
  pid_t up_pid = 0;
  run_case.prepare = [&](ScenarioCluster& cluster) {
    up_pid = cluster.GetUpPid();
    cluster.ForgetComputeProcesses();
    return absl::OkStatus();
  };
  run_case.on_snapshot =
      [&, window = run_case.window](const ServerSnapshot& snapshot) {
        if (snapshot.status.is_null() || !window.Contains(snapshot.time_s))
          return;
        run.samples.push_back(MakeWorkerSample(snapshot, up_pid));
      };
  ASSIGN_OR_RETURN(run.result, runner.RunCase(std::move(run_case)));
  if (run.samples.empty()) {
    return absl::UnavailableError("no status was sampled in the window");
  }
  return run;
}

int CountScaleDownDisruptions(const WorkerRun& run) {
  return std::ranges::count_if(
      run.result.output.records, [&](const RequestRecord& record) {
        const bool has_stall = GetMaxGapSeconds(record) > kMaxGapSeconds;
        return (has_stall || record.outcome == Outcome::kError) &&
               std::ranges::any_of(
                   run.samples, [&](const WorkerSample& sample) {
                     return sample.leaving_count > 0 &&
                            sample.time_s >= record.send_time_s - 1 &&
                            sample.time_s <= record.end_time_s + 1;
                   });
      });
}

absl::Status RunWorkerDay(ScenarioRunner& runner, int static_count,
                          double peak_rate) {
  if (!runner.IsSelected("day")) return absl::OkStatus();
  const double hour_s = runner.Scale(kOfficeHourSeconds);
  const Window window = {0, kHoursPerDay * hour_s};
  const std::vector<RateStep> steps = MakeOfficeRateSteps(peak_rate, hour_s);
  ASSIGN_OR_RETURN(
      const WorkerRun run,
      RunWorkerCase(
          runner,
          {"day",
           MakeWorkerCluster(runner, kMinWorkerCount,
                             static_count + kExtraWorkerCount),
           runner.CreateWorkload(runner.options().workload)
               .GenerateTrace(steps[0].rate, window.end_s, 0, {}, steps),
           window}));
  const auto get_good_fraction = [&](int start_hour, int end_hour) {
    return run.result.Summarize({start_hour * hour_s, end_hour * hour_s})
        .SumTenants()
        .GetGoodFraction();
  };
  json::array hours;
  for (int hour = 0; hour < kHoursPerDay; ++hour) {
    const WorkerSample& sample =
        run.samples[(hour + 0.5) * run.samples.size() / kHoursPerDay];
    hours.push_back(
        json::object{{"hour", hour},
                     {"load", GetOfficeLoad(hour + 0.5)},
                     {"needed", sample.needed_count},
                     {"running", sample.running_count},
                     {"expert_gb", sample.expert_bytes / 1e9},
                     {"all_gb", sample.process_bytes / 1e9},
                     {"good_fraction", get_good_fraction(hour, hour + 1)}});
  }
  runner.AddFigure("hours", hours);
  runner.ExpectAtMost("core-hours over the static cluster",
                      run.GetMean(&WorkerSample::running_count) / static_count,
                      0.6);
  runner.ExpectAtMost("mean over peak expert memory",
                      run.GetMeanOverPeak(&WorkerSample::expert_bytes), 0.6);
  runner.ExpectAtMost("mean over peak memory",
                      run.GetMeanOverPeak(&WorkerSample::process_bytes), 0.6);
  runner.ExpectAtLeast("good fraction", get_good_fraction(0, kHoursPerDay),
                       kMinGoodFraction);
  runner.ExpectAtLeast("good fraction in the ramp",
                       get_good_fraction(kRampStartHour, kRampEndHour), 0.95);
  runner.ExpectAtMost("streams broken or stalled while a worker left",
                      CountScaleDownDisruptions(run), 0);
  return absl::OkStatus();
}

absl::Status RunConstantLoad(ScenarioRunner& runner, int static_count,
                             double peak_rate) {
  if (!runner.IsSelected("constant")) return absl::OkStatus();
  const Window window = {runner.Scale(kSettlingSeconds),
                         runner.Scale(kSettlingSeconds + kConstantLoadSeconds)};
  ASSIGN_OR_RETURN(
      const WorkerRun run,
      RunWorkerCase(runner,
                    {"constant",
                     MakeWorkerCluster(runner, kMinWorkerCount,
                                       static_count + kExtraWorkerCount),
                     runner.GenerateSteadyTrace(runner.options().workload,
                                                peak_rate / 2, window),
                     window}));
  runner.AddFigure("mean workers at half of the peak",
                   run.GetMean(&WorkerSample::running_count));
  runner.ExpectAtMost(
      "starts and stops under constant load",
      run.samples.back().operation_count - run.samples.front().operation_count,
      0);
  return absl::OkStatus();
}

// The true count is the static cluster's, in proportion to the rate, plus one.
absl::Status RunWorkerOverload(ScenarioRunner& runner, double worker_rate,
                               int worker_count, int factor) {
  const std::string name = fmt::format("overload {}x", factor);
  if (!runner.IsSelected(name)) return absl::OkStatus();
  const Window window = runner.GetWindow(kWorkerStopDelaySeconds);
  ASSIGN_OR_RETURN(
      const WorkerRun run,
      RunWorkerCase(
          runner, {name, MakeWorkerCluster(runner, worker_count, worker_count),
                   runner.GenerateSteadyTrace(
                       runner.options().workload,
                       factor * worker_count * worker_rate, window),
                   window}));
  const double needed_count = run.samples.back().needed_count;
  const int true_count = factor * worker_count + 1;
  runner.AddFigure(name, json::object{{"workers", worker_count},
                                      {"needed", needed_count},
                                      {"true", true_count}});
  runner.ExpectAtMost(name + ": relative error of the needed count",
                      std::abs(needed_count / true_count - 1), 0.25);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunAutoscaling(ScenarioRunner& runner) {
  const int static_count = GetMaxWorkerCount(runner) - kExtraWorkerCount;
  if (static_count < kMinWorkerCount) {
    return absl::FailedPreconditionError(fmt::format(
        "autoscaling needs {} server cores; got {}",
        kMinWorkerCount + kExtraWorkerCount, runner.server_cores().size()));
  }
  ASSIGN_OR_RETURN(const double peak_rate,
                   runner.GetCapacity(
                       MakeWorkerCluster(runner, static_count, static_count)));
  runner.AddFigure("static cluster", json::object{{"workers", static_count},
                                                  {"rate", peak_rate}});
  RETURN_IF_ERROR(RunWorkerDay(runner, static_count, peak_rate));
  RETURN_IF_ERROR(RunConstantLoad(runner, static_count, peak_rate));
  const double worker_rate = peak_rate / static_count;
  RETURN_IF_ERROR(RunWorkerOverload(
      runner, worker_rate, std::max(kMinWorkerCount, static_count / 3), 3));
  return RunWorkerOverload(runner, worker_rate, kMinWorkerCount, 10);
}

}  // namespace moeserve::bench
