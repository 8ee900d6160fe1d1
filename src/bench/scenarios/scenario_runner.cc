#include "bench/scenarios/scenario_runner.h"

#include <algorithm>
#include <atomic>
#include <barrier>
#include <cmath>
#include <thread>

#include "base/status_macros.h"
#include "bench/progress.h"
#include "bench/rate_search.h"
#include "bench/report.h"

namespace moeserve::bench {

json::value ToJsonIfFinite(double number) {
  return std::isfinite(number) ? json::value(number) : json::value();
}

ScenarioRunner::ScenarioRunner(ScenarioOptions options, int partition_count,
                               size_t max_server_core_count)
    : options_(std::move(options)),
      partitions_(PartitionCores(GetAffinity(0), options_.run.client_cores,
                                 partition_count)) {
  for (CorePartition& partition : partitions_) {
    CoreSet& cores = partition.server_cores;
    while (cores.size() > max_server_core_count) cores.erase(*cores.rbegin());
  }
  if (client_cores().contains(*server_cores().begin())) {
    PrintProgress("warning: the load generator shares cores with the server");
  }
}

Trace ScenarioRunner::GenerateSteadyTrace(const WorkloadOptions& workload,
                                          double rate, Window window) const {
  RunOptions run = options_.run;
  run.settings.rate = rate;
  run.settings.window = window;
  return GenerateRunTrace(workload, run);
}

absl::StatusOr<CaseResult> ScenarioRunner::RunCase(Case run_case) {
  ASSIGN_OR_RETURN(CaseResult result,
                   ExecuteCase(run_case, /*partition_index=*/0, nullptr));
  AddCase(run_case.name, result.report);
  return result;
}

absl::StatusOr<std::vector<CaseResult>> ScenarioRunner::RunConcurrentCases(
    std::vector<Case> cases) {
  std::barrier start_barrier(std::ssize(cases));
  std::atomic<int> first_failed_index = -1;
  const auto wait_for_start = [&] {
    start_barrier.arrive_and_wait();
    return first_failed_index < 0
               ? absl::OkStatus()
               : absl::CancelledError("a concurrent case failed");
  };
  const auto execute_case = [&](int index) -> absl::StatusOr<CaseResult> {
    // Keeps verification off the cores of a case that is still running.
    CoreSet cores = partitions_.at(index).server_cores;
    cores.merge(CoreSet(partitions_[index].client_cores));
    RETURN_IF_ERROR(SetAffinity(cores));
    return ExecuteCase(cases[index], index, wait_for_start);
  };
  std::vector<absl::StatusOr<CaseResult>> outcomes(cases.size());
  {
    std::vector<std::jthread> threads(cases.size());
    for (int index = 0; index < std::ssize(cases); ++index) {
      threads[index] = std::jthread([&, index] {
        outcomes[index] = execute_case(index);
        if (int unset_index = -1; !outcomes[index].ok()) {
          first_failed_index.compare_exchange_strong(unset_index, index);
        }
        start_barrier.arrive_and_drop();
      });
    }
  }
  if (first_failed_index >= 0) return outcomes[first_failed_index].status();
  std::vector<CaseResult> results;
  for (size_t index = 0; index < cases.size(); ++index) {
    AddCase(cases[index].name, outcomes[index]->report);
    results.push_back(*std::move(outcomes[index]));
  }
  return results;
}

RunOptions ScenarioRunner::GetRunOptions(int partition_index) const {
  const CorePartition& partition = partitions_[partition_index];
  RunOptions run = options_.run;
  run.client_cores = partition.client_cores;
  run.server_cores = static_cast<double>(partition.server_cores.size());
  return run;
}

absl::StatusOr<CaseResult> ScenarioRunner::ExecuteCase(
    Case& run_case, int partition_index,
    std::function<absl::Status()> wait_for_start) const {
  ASSIGN_OR_RETURN(
      const auto cluster,
      StartCluster(run_case.name, run_case.cluster, partition_index));
  if (run_case.prepare) RETURN_IF_ERROR(run_case.prepare(*cluster));
  const Deployment& deployment = cluster->deployment();
  RunOptions run = GetRunOptions(partition_index);
  run.wait_for_start = std::move(wait_for_start);
  run.settings.rate = 0;
  run.settings.window = run_case.window;
  run.disconnect_time_s = run_case.disconnect_time_s;
  run.client.format = options_.workload.format;
  run.on_snapshot = run_case.on_snapshot;
  run.snapshot_interval_s = run_case.snapshot_interval_s;

  CaseResult result;
  {
    const std::jthread background([&](const std::stop_token& stop) {
      if (run_case.run_in_background)
        run_case.run_in_background(deployment, stop);
    });
    ASSIGN_OR_RETURN(
        result.output,
        RunLoad(deployment, {.trace = std::move(run_case.trace)}, run));
  }
  if (run_case.inspect) RETURN_IF_ERROR(run_case.inspect(deployment));
  RETURN_IF_ERROR(cluster->CheckProcesses());
  result.report = bench::BuildReport(result.output.result);
  return result;
}

absl::StatusOr<json::value> ScenarioRunner::SearchCase(const std::string& name,
                                                       const ClusterSpec& spec,
                                                       double initial_rate) {
  ASSIGN_OR_RETURN(const auto cluster,
                   StartCluster(name, spec, /*partition_index=*/0));
  RunOptions run = GetRunOptions(/*partition_index=*/0);
  run.settings.rate = initial_rate;
  run.settings.window = GetWindow();
  ASSIGN_OR_RETURN(const SearchOutput search,
                   SearchRate(cluster->deployment(), options_.workload, run));
  RETURN_IF_ERROR(cluster->CheckProcesses());
  json::object report = bench::BuildReport(search.result);
  report["search"] = search.steps;
  AddCase(name, report);
  return json::value(std::move(report));
}

absl::StatusOr<double> ScenarioRunner::GetCapacity(const ClusterSpec& cluster) {
  double rate = options_.run.settings.rate;
  if (rate == 0) {
    ASSIGN_OR_RETURN(
        const json::value report,
        SearchCase(absl::StrCat("capacity, case ", cases_.size() + 1), cluster,
                   0));
    rate = GetJsonNumber(report, "/settings/rate");
  }
  return rate;
}

void ScenarioRunner::ExpectAtLeast(const std::string& name, double measured,
                                   double limit) {
  AddTarget(name, measured, fmt::format(">= {:.4g}", limit), measured >= limit);
}

void ScenarioRunner::ExpectAtMost(const std::string& name, double measured,
                                  double limit) {
  AddTarget(name, measured, fmt::format("<= {:.4g}", limit), measured <= limit);
}

void ScenarioRunner::AddFigure(const std::string& name, json::value value) {
  figures_[name] = std::move(value);
}

json::object ScenarioRunner::BuildReport() const {
  double violation_count = 0;
  double received_count = 0;
  double verified_count = 0;
  json::array violations;
  for (const auto& [name, report] : reports_) {
    violation_count += GetJsonNumber(report, "/checks/violation_count");
    received_count += GetJsonNumber(report, "/checks/tokens_received");
    verified_count += GetJsonNumber(report, "/checks/tokens_verified");
    const json::array& listed = GetJsonArray(report, "/violations");
    violations.insert(violations.end(), listed.begin(), listed.end());
  }
  return {
      {"scenario", options_.name},
      {"passed", are_targets_met_ && violation_count == 0},
      {"preset", options_.preset},
      {"server_cores", server_cores().size()},
      {"time_scale", options_.time_scale},
      {"seed", options_.run.settings.seed},
      {"cases", cases_},
      {"figures", figures_},
      {"checks",
       json::object{{"violation_count", static_cast<int64_t>(violation_count)},
                    {"tokens_received", static_cast<int64_t>(received_count)},
                    {"tokens_verified", static_cast<int64_t>(verified_count)}}},
      {"violations", violations},
      {"targets", targets_},
      {"reports", reports_}};
}

absl::StatusOr<std::unique_ptr<ScenarioCluster>> ScenarioRunner::StartCluster(
    const std::string& case_name, ClusterSpec spec, int partition_index) const {
  PrintProgress("{}: starting a cluster for the case \"{}\"", options_.name,
                case_name);
  if (spec.preset.empty()) spec.preset = options_.preset;
  if (spec.idle_timeout_s == 0 && options_.time_scale != 1) {
    spec.idle_timeout_s = GetIdleTimeout();
  }
  return ScenarioCluster::Start(spec.With(options_.up_flags),
                                options_.workload.tenant_count,
                                partitions_[partition_index].server_cores,
                                options_.work_directory, partition_index);
}

void ScenarioRunner::AddCase(const std::string& name,
                             const json::value& report) {
  reports_[name] = report;
  cases_.push_back(
      json::object{{"case", name},
                   {"requests", GetJsonNumber(report, "/requests")},
                   {"good_fraction", GetJsonNumber(report, "/good_fraction")},
                   {"goodput", GetJsonNumber(report, "/goodput")},
                   {"ttft_p99_ms", GetJsonNumber(report, "/ttft_ms/p99")},
                   {"gap_p50_ms", GetJsonNumber(report, "/gap_ms/p50")},
                   {"gap_p99_ms", GetJsonNumber(report, "/gap_ms/p99")},
                   {"expert_gb_seconds",
                    GetJsonNumber(report, "/server/expert_gb_seconds")}});
}

void ScenarioRunner::AddTarget(const std::string& name, double measured,
                               const std::string& limit, bool is_met) {
  are_targets_met_ &= is_met;
  // An infinite `measured` stands for an event that never happened.
  targets_.push_back(json::object{{"target", name},
                                  {"limit", limit},
                                  {"measured", ToJsonIfFinite(measured)},
                                  {"met", is_met}});
}

}  // namespace moeserve::bench
