#include "bench/command.h"

#include <algorithm>
#include <cmath>

#include "base/file.h"
#include "base/status_macros.h"
#include "base/text_file.h"
#include "bench/progress.h"
#include "bench/rate_search.h"
#include "bench/report.h"
#include "bench/roofline.h"
#include "bench/token_check.h"
#include "model/config_file.h"
#include "model/text/utf8_decoder.h"

namespace moeserve::bench {

namespace {

constexpr double kMaxDefaultWarmUpSeconds = 30;

absl::Status VerifyDeferredStreams(const std::filesystem::path& model_directory,
                                   RunResult& result) {
  if (result.unverified_streams.empty()) return absl::OkStatus();
  if (model_directory.empty()) {
    return absl::InvalidArgumentError(
        "--model-dir is required to merge the shards of --defer-verification");
  }
  ASSIGN_OR_RETURN(const ReferenceModel model,
                   ReferenceModel::Load(model_directory));
  ASSIGN_OR_RETURN(const Tokenizer tokenizer, Tokenizer::Load(model_directory));
  std::vector<RequestRecord> records;
  std::ranges::transform(std::exchange(result.unverified_streams, {}),
                         std::back_inserter(records), ConvertToRecord);
  RETURN_IF_ERROR(VerifyRecords(model, /*fraction=*/1, records, &tokenizer));
  for (const RequestRecord& record : records) {
    AddCheckResults(record, result.totals);
    ListViolation(record, result);
  }
  return absl::OkStatus();
}

absl::StatusOr<json::object> MergeFiles(const CommandOptions& options) {
  std::vector<RunResult> shards;
  for (const std::filesystem::path& path : options.merge_files) {
    ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
    absl::StatusOr<RunResult> shard = ParseRunResult(text);
    if (!shard.ok()) return AddPathToError(path, shard.status());
    shards.push_back(*std::move(shard));
  }
  ASSIGN_OR_RETURN(RunResult merged, MergeRunResults(std::move(shards)));
  if (options.run.server_cores > 0) {
    merged.server_cores = options.run.server_cores;
  }
  RETURN_IF_ERROR(VerifyDeferredStreams(options.model_directory, merged));
  return BuildReport(merged);
}

absl::StatusOr<Deployment> OpenDeployment(const CommandOptions& options,
                                          int tenant_count) {
  if (options.urls.empty() && options.cluster_file.empty()) {
    return absl::InvalidArgumentError(
        "one of --cluster, --url, --scenario, --merge and --write-trace is "
        "required");
  }
  ASSIGN_OR_RETURN(
      Deployment deployment,
      options.urls.empty()
          ? Deployment::Load(options.cluster_file)
          : Deployment::FromUrls(options.urls, options.api_key, tenant_count));
  if (!options.model_directory.empty()) {
    deployment.model_directory = options.model_directory;
  }
  const CoreSet client_cores = options.run.client_cores.empty()
                                   ? GetAffinity(0)
                                   : options.run.client_cores;
  const CoreSet server_cores = GetServerCores(deployment);
  if (std::ranges::find_first_of(client_cores, server_cores) !=
      client_cores.end()) {
    PrintProgress(
        "warning: the load generator shares cores with the server; see "
        "--cores");
  }
  return deployment;
}

absl::StatusOr<RunResult> ReplayTrace(CommandOptions& options) {
  ASSIGN_OR_RETURN(const std::string text, ReadFile(options.trace_file));
  ASSIGN_OR_RETURN(Trace trace, ParseTrace(text));
  if (trace.empty()) {
    return absl::InvalidArgumentError(options.trace_file.string() +
                                      " has no request");
  }
  RunSettings& settings = options.run.settings;
  settings.workload = options.trace_file.filename();
  settings.seed = 0;
  settings.window.start_s = options.warm_up_s.value_or(0);
  settings.window.end_s = options.duration_s
                              ? settings.window.start_s + *options.duration_s
                              : std::floor(trace.back().arrival_s) + 1;
  if (settings.window.start_s > trace.back().arrival_s) {
    return absl::InvalidArgumentError(
        fmt::format("--warm-up must not exceed the last arrival_s, {}; got {}",
                    trace.back().arrival_s, settings.window.start_s));
  }
  Load load;
  for (size_t i = 0; i < trace.size(); ++i) {
    settings.tenant_count =
        std::max(settings.tenant_count, trace[i].tenant + 1);
    if (i % settings.shard_count == options.run.shard_index) {
      load.trace.push_back(std::move(trace[i]));
    }
  }
  ASSIGN_OR_RETURN(const Deployment deployment,
                   OpenDeployment(options, settings.tenant_count));
  options.run.client.format = options.workload.format;
  ASSIGN_OR_RETURN(RunOutput output,
                   RunLoad(deployment, std::move(load), options.run));
  return std::move(output.result);
}

absl::Status LoadPromptFile(const std::filesystem::path& model_directory,
                            CommandOptions& options) {
  if (options.prompt_file.empty()) return absl::OkStatus();
  if (model_directory.empty())
    return absl::InvalidArgumentError("--prompt-file needs --model-dir");
  ASSIGN_OR_RETURN(const Tokenizer tokenizer, Tokenizer::Load(model_directory));
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(options.prompt_file));
  options.prompt_file_tokens = tokenizer.Encode(ReplaceInvalidUtf8(text));
  options.workload.text_tokens = options.prompt_file_tokens;
  if (!options.prompt_file_tokens.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(options.prompt_file.string() +
                                    " has no text");
}

absl::StatusOr<SearchOutput> RunGeneratedLoad(CommandOptions& options) {
  WorkloadOptions& workload = options.workload;
  ASSIGN_OR_RETURN(const Deployment deployment,
                   OpenDeployment(options, workload.tenant_count));
  RETURN_IF_ERROR(LoadPromptFile(deployment.model_directory, options));
  if (std::ssize(deployment.tenants) < workload.tenant_count) {
    PrintProgress(
        "warning: the workload has {} tenants; using the cluster's {}",
        workload.tenant_count, deployment.tenants.size());
    workload.tenant_count = static_cast<int>(deployment.tenants.size());
  }
  if (options.is_search) return SearchRate(deployment, workload, options.run);
  ASSIGN_OR_RETURN(RunOutput output,
                   RunWorkload(deployment, workload, options.run));
  return SearchOutput{.result = std::move(output.result)};
}

absl::StatusOr<json::object> MeasureClusterRoofline(
    const CommandOptions& options, double goodput_per_core) {
  ASSIGN_OR_RETURN(const Deployment deployment,
                   Deployment::Load(options.cluster_file));
  ASSIGN_OR_RETURN(const ModelConfig config,
                   LoadModelConfig(options.model_directory.empty()
                                       ? deployment.model_directory
                                       : options.model_directory));
  const CoreSet cores = GetServerCores(deployment);
  return MeasureRoofline(config, options.workload,
                         cores.empty() ? GetAffinity(0) : cores,
                         goodput_per_core);
}

}  // namespace

absl::StatusOr<json::object> RunCommand(CommandOptions options) {
  if (!options.merge_files.empty()) return MergeFiles(options);

  RunSettings& settings = options.run.settings;
  const double duration_s = options.duration_s.value_or(kMinMeasuredSeconds);
  settings.window.start_s = options.warm_up_s.value_or(
      std::min(duration_s / 2, kMaxDefaultWarmUpSeconds));
  settings.window.end_s = settings.window.start_s + duration_s;
  if (settings.rate == 0 && settings.concurrency == 0 && !options.is_search) {
    settings.rate = options.trace_file.empty() ? 1 : 0;
  }
  if (!options.trace_output_file.empty()) {
    RETURN_IF_ERROR(LoadPromptFile(options.model_directory, options));
    const Trace trace = GenerateRunTrace(options.workload, options.run);
    RETURN_IF_ERROR(
        WriteFileAtomically(options.trace_output_file, FormatTrace(trace)));
    return json::object{{"requests", trace.size()},
                        {"seed", settings.seed},
                        {"window", json::value_from(settings.window)}};
  }

  options.run.should_report_check_errors = !options.is_search;
  SearchOutput output;
  if (options.trace_file.empty()) {
    ASSIGN_OR_RETURN(output, RunGeneratedLoad(options));
  } else {
    ASSIGN_OR_RETURN(output.result, ReplayTrace(options));
  }
  if (!options.result_output_file.empty()) {
    RETURN_IF_ERROR(WriteFileAtomically(options.result_output_file,
                                        FormatRunResult(output.result)));
  }
  json::object report = BuildReport(output.result);
  if (options.is_search) report["search"] = output.steps;
  if (options.should_measure_roofline) {
    ASSIGN_OR_RETURN(report["roofline"],
                     MeasureClusterRoofline(
                         options, GetJsonNumber(report, "/goodput_per_core")));
  }
  return report;
}

absl::Status CheckReport(const json::value& report) {
  const double count = GetJsonNumber(report, "/checks/violation_count");
  if (count == 0) {
    const std::string_view error = GetJsonString(report, "/check_errors/0");
    if (error.empty()) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("cannot check the bills: {}", error));
  }
  return absl::DataLossError(
      fmt::format("found {} violations; the first is: {}", count,
                  GetJsonString(report, "/violations/0")));
}

}  // namespace moeserve::bench
