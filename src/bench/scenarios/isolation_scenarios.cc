#include <pthread.h>

#include "base/status_macros.h"
#include "bench/scenarios/request_flood.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/tenant_cases.h"

namespace moeserve::bench {
namespace {

// Each small tenant sends one request per second.
constexpr int kSmallTenantCount = 8;
constexpr int kFloodingTenant = kSmallTenantCount;
constexpr WorkloadOptions kSmallTenantWorkload = {
    .tenant_count = kSmallTenantCount,
    .tenant_zipf_exponent = 0,
    .arrival_variation = 1,
    .prompt_mean = 250,
    .prompt_sigma = 0,
    .output_mean = 20,
    .output_sigma = 0};
// Longer than a good request of a small tenant.
constexpr double kSmallRequestSeconds = 3;

Case BuildSmallTenantCase(const ScenarioRunner& runner, const std::string& name,
                          double seconds) {
  const Window window = {runner.Scale(10), runner.Scale(10 + seconds)};
  const double end_s = window.end_s + kSmallRequestSeconds;
  return {.name = name,
          .cluster = {.extra_tenant_count = kSmallTenantCount},
          .trace = runner.CreateWorkload(kSmallTenantWorkload)
                       .GenerateTrace(kSmallTenantCount, end_s),
          .window = window,
          .disconnect_time_s = end_s};
}

Workload CreateFloodWorkload(const ScenarioRunner& runner, int prompt_length,
                             int output_length, bool is_open_ended) {
  return runner.CreateWorkload(
      {.tenant_count = kFloodingTenant + 1,
       .prompt_mean = static_cast<double>(prompt_length),
       .prompt_sigma = 0,
       .output_mean = static_cast<double>(output_length),
       .output_sigma = 0,
       .max_output_length = output_length,
       .shared_prefix_fraction = 0,
       .is_open_ended = is_open_ended});
}

// Adds `request_count` requests at `rate` from the start of the window, and
// runs the case.
absl::Status RunFloodCase(ScenarioRunner& runner, Case flood_case,
                          const Workload& workload, int request_count,
                          double rate) {
  const std::string name = flood_case.name;
  if (!runner.IsSelected(name)) return absl::OkStatus();
  Trace flood;
  for (int i = 0; i < request_count; ++i) {
    flood.push_back(workload.GenerateTenantRequest(kFloodingTenant, i));
    flood.back().arrival_s = i / rate;
  }
  MergeTraces(flood_case.trace, std::move(flood), flood_case.window.start_s);
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase(std::move(flood_case)));

  const RunTotals& totals = result.output.result.totals;
  const RequestTotals others = totals.SumTenants(0, kFloodingTenant);
  const RequestTotals flooding = totals.SumTenants(kFloodingTenant);
  runner.AddFigure(
      name,
      json::object{{"others", json::value_from(others.verdict_counts)},
                   {"flooding", json::value_from(flooding.verdict_counts)},
                   {"flooding_output_tokens", flooding.output_token_count}});
  runner.ExpectAtLeast(name + ": others' good fraction",
                       others.GetGoodFraction(), kMinGoodFraction);
  return absl::OkStatus();
}

// Returns a body for both /tokenize and /v1/completions, whose prompt exceeds
// the context, but only a tokenizer can tell.
absl::StatusOr<std::string> BuildOversizedBody(const ScenarioRunner& runner,
                                               const Deployment& deployment) {
  constexpr int kChunkLength = 20;
  ASSIGN_OR_RETURN(const Tokenizer tokenizer,
                   Tokenizer::Load(deployment.model_directory));
  const Workload workload =
      CreateFloodWorkload(runner, kChunkLength, 1, /*is_open_ended=*/false);
  const size_t min_text_size =
      (WorkloadOptions().context_length - kChunkLength) *
      tokenizer.max_token_size();
  std::string text;
  for (int i = 0; text.size() < min_text_size; ++i) {
    text += tokenizer.Decode(workload.GenerateRequest(i).prompt);
  }
  return json::serialize(
      json::object{{"model", deployment.model}, {"prompt", text}});
}

absl::Status RunParserFloodPair(ScenarioRunner& runner, const std::string& name,
                                const std::string& path, int served_status) {
  constexpr int kConnectionCount = 64;
  if (!runner.IsSelected(name)) return absl::OkStatus();
  std::vector<Case> cases = {
      BuildSmallTenantCase(runner, name + ", flood", 50),
      BuildSmallTenantCase(runner, name + ", baseline", 50)};
  std::string body;
  cases[0].prepare = [&](ScenarioCluster& cluster) {
    ASSIGN_OR_RETURN(body, BuildOversizedBody(runner, cluster.deployment()));
    return UpdateTenant(cluster.deployment(), kFloodingTenant,
                        {{"max_streams", 1}, {"expert_calls_per_second", 100}});
  };
  std::map<int, int64_t> status_counts;
  absl::Status affinity_status;
  cases[0].run_in_background = [&](const Deployment& deployment,
                                   const std::stop_token& stop) {
    // The flood's client must delay neither the server nor the load generator.
    affinity_status = SetAffinity(runner.client_cores());
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters);
    const RemoteServer& server = deployment.servers.front();
    status_counts = FloodServer(
        server,
        BuildHttpRequest(server, http::verb::post, path,
                         deployment.tenants[kFloodingTenant].api_key, body),
        kConnectionCount, stop);
  };
  ASSIGN_OR_RETURN(const std::vector<CaseResult> results,
                   runner.RunConcurrentCases(std::move(cases)));
  RETURN_IF_ERROR(affinity_status);

  json::object responses;
  for (const auto& [status, count] : status_counts) {
    responses[std::to_string(status)] = count;
  }
  runner.AddFigure(name + ": flood responses by status", responses);
  const auto get_ratio = [&](std::string_view field) {
    return results[0].Get(field) / results[1].Get(field);
  };
  runner.ExpectAtMost(name + ": others' p99 TTFT ratio",
                      get_ratio("/ttft_ms/p99"), 1.1);
  runner.ExpectAtMost(name + ": others' p99 gap ratio",
                      get_ratio("/gap_ms/p99"), 1.1);
  runner.ExpectAtLeast(name + ": others' good fraction",
                       results[0].Get("/good_fraction"), kMinGoodFraction);
  runner.ExpectAtLeast(name + ": flood requests that were parsed",
                       status_counts[served_status], 1);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunLongStreams(ScenarioRunner& runner) {
  constexpr double kRate = 100;
  RETURN_IF_ERROR(RunFloodCase(
      runner, BuildSmallTenantCase(runner, "250 streams", 60),
      CreateFloodWorkload(runner, 20, 4076, /*is_open_ended=*/false), 250,
      kRate));
  return RunFloodCase(
      runner, BuildSmallTenantCase(runner, "500 chats", 60),
      CreateFloodWorkload(runner, 20, 4076, /*is_open_ended=*/true), 500,
      kRate);
}

absl::Status RunPromptFlood(ScenarioRunner& runner) {
  constexpr double kRate = 200;
  Case flood_case = BuildSmallTenantCase(runner, "prompt flood", 10);
  flood_case.cluster.flags = {"--gateways=2"};
  const auto request_count =
      static_cast<int>(kRate * flood_case.window.GetSeconds());
  return RunFloodCase(
      runner, std::move(flood_case),
      CreateFloodWorkload(runner, 3000, 20, /*is_open_ended=*/false),
      request_count, kRate);
}

absl::Status RunParserFlood(ScenarioRunner& runner) {
  RETURN_IF_ERROR(RunParserFloodPair(runner, "tokenize", "/tokenize", 200));
  return RunParserFloodPair(runner, "too long", "/v1/completions", 400);
}

}  // namespace moeserve::bench
