#include "scenarios/scenario_runner.h"

#include <algorithm>
#include <thread>

#include "base/status_macros.h"
#include "bench/progress.h"
#include "bench/rate_search.h"
#include "bench/report.h"

namespace moeserve::bench {

namespace {

// By default the load generator takes one core in this many.
constexpr size_t kCoresPerClientCore = 8;

}  // namespace

ScenarioRunner::ScenarioRunner(ScenarioOptions options)
    : options_(std::move(options)), server_cores_(GetAffinity(0)) {
  CoreSet& client_cores = options_.run.client_cores;
  if (client_cores.empty()) {
    std::copy_n(server_cores_.rbegin(),
                std::max<size_t>(server_cores_.size() / kCoresPerClientCore, 1),
                std::inserter(client_cores, client_cores.end()));
  }
  for (const int core : client_cores) server_cores_.erase(core);
  if (server_cores_.empty()) {
    PrintProgress("warning: the load generator shares cores with the server");
    server_cores_ = GetAffinity(0);
  }
  options_.run.server_cores = static_cast<double>(server_cores_.size());
}

Trace ScenarioRunner::GenerateSteadyTrace(const WorkloadOptions& workload,
                                          double rate, Window window) const {
  RunOptions run = options_.run;
  run.settings.rate = rate;
  run.settings.window = window;
  return GenerateRunTrace(workload, run);
}

absl::StatusOr<CaseResult> ScenarioRunner::RunCase(Case run_case) {
  ASSIGN_OR_RETURN(const auto cluster,
                   StartCluster(run_case.name, run_case.cluster));
  if (run_case.prepare) RETURN_IF_ERROR(run_case.prepare(*cluster));
  const Deployment& deployment = cluster->deployment();
  RunOptions run = options_.run;
  run.settings.rate = 0;
  run.settings.window = run_case.window;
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
  AddCase(run_case.name, result.report);
  return result;
}

absl::StatusOr<json::value> ScenarioRunner::SearchCase(const std::string& name,
                                                       const ClusterSpec& spec,
                                                       double initial_rate) {
  ASSIGN_OR_RETURN(const auto cluster, StartCluster(name, spec));
  RunOptions run = options_.run;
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
      {"server_cores", server_cores_.size()},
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
    const std::string& case_name, ClusterSpec spec) const {
  PrintProgress("{}: starting a cluster for the case \"{}\"", options_.name,
                case_name);
  if (spec.preset.empty()) spec.preset = options_.preset;
  if (spec.idle_timeout_s == 0 && options_.time_scale != 1) {
    spec.idle_timeout_s = GetIdleTimeout();
  }
  return ScenarioCluster::Start(spec.With(options_.up_flags),
                                options_.workload.tenant_count, server_cores_,
                                options_.work_directory);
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
  // JSON has no infinity, which stands for an event that never happened.
  targets_.push_back(
      json::object{{"target", name},
                   {"limit", limit},
                   {"measured", std::isfinite(measured) ? json::value(measured)
                                                        : json::value()},
                   {"met", is_met}});
}

}  // namespace moeserve::bench
