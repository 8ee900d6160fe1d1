#include "bench/scenarios/tenant_cases.h"

#include <thread>

#include "base/status_macros.h"
#include "model/generation_request.h"
#include "model/generator/presets.h"

namespace moeserve::bench {

absl::StatusOr<RequestCost> EstimateCost(const ScenarioRunner& runner,
                                         const WorkloadOptions& options) {
  constexpr int kSampleSize = 4000;
  ASSIGN_OR_RETURN(const ModelConfig config,
                   GetPresetConfig(runner.options().preset));
  const Workload workload = runner.CreateWorkload(options);
  RequestCost sum;
  for (int i = 0; i < kSampleSize; ++i) {
    const TraceRequest request = workload.GenerateRequest(i);
    const int64_t length = std::ssize(request.prompt);
    sum.output_tokens += request.max_tokens;
    sum.expert_calls += GetBillingRates(config).CountCalls(
        length, (length - 1) * options.shared_prefix_fraction,
        request.max_tokens);
  }
  return RequestCost{sum.output_tokens / kSampleSize,
                     sum.expert_calls / kSampleSize};
}

void AddTenant(const ScenarioRunner& runner, WorkloadOptions options,
               int tenant, double rate, Case& run_case, int trace_index) {
  options.tenant_count = 1;
  Trace trace =
      Workload(options, runner.options().run.settings.seed + tenant)
          .GenerateTrace(rate, run_case.trace.back().arrival_s, trace_index);
  for (TraceRequest& request : trace) request.tenant = tenant;
  MergeTraces(run_case.trace, std::move(trace), 0);
}

absl::Status UpdateTenant(const Deployment& deployment, int tenant,
                          const json::object& settings) {
  RETURN_IF_ERROR(
      deployment
          .Fetch(http::verb::put,
                 "/admin/tenants/" + deployment.tenants[tenant].name,
                 deployment.admin_key, json::serialize(settings))
          .status());
  std::this_thread::sleep_for(std::chrono::seconds(1));
  return absl::OkStatus();
}

Case BuildSteadyCase(const ScenarioRunner& runner, const std::string& name,
                     const ClusterSpec& cluster, double rate, int trace_index) {
  const WorkloadOptions& options = runner.options().workload;
  const Window window = runner.GetWindow();
  const double duration_s =
      runner.GenerateSteadyTrace(options, rate, window).back().arrival_s;
  return {name, cluster,
          runner.CreateWorkload(options).GenerateTrace(rate, duration_s,
                                                       trace_index),
          window};
}

}  // namespace moeserve::bench
