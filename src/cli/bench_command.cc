#include <fmt/format.h>

#include <iostream>
#include <memory>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "bench/command.h"
#include "bench/scenarios/scenarios.h"
#include "bench/table.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "model/generator/presets.h"

namespace moeserve::bench {
namespace {

struct BenchFlags {
  CommandOptions command;
  ScenarioOptions scenario;
  bool is_json = false;
};

void AddTargetFlags(CLI::App& app, CommandOptions& options) {
  app.option_defaults()->group("Servers");
  CLI::Option* cluster = app.add_option("--cluster", options.cluster_file,
                                        "cluster.json of `moeserve up`")
                             ->check(CLI::ExistingFile);
  CLI::Option* url =
      app.add_option("--url", options.urls,
                     "OpenAI-compatible servers, as http[s]://HOST:PORT; their "
                     "responses are not verified")
          ->delimiter(',')
          ->excludes(cluster);
  app.add_option("--api-key", options.api_key, "Key for the servers of --url")
      ->needs(url);
  app.add_option("--model-dir", options.model_directory,
                 "Model for verification and chat text (default: that of "
                 "--cluster)")
      ->check(CLI::ExistingDirectory);
  AddChoiceFlag(app, "--routing", options.run.routing,
                {{"round-robin", Routing::kRoundRobin},
                 {"least-loaded", Routing::kLeastLoaded},
                 {"tenant", Routing::kTenant}},
                "How requests are spread over the servers");
  app.add_option("--server-cores", options.run.server_cores,
                 "Provisioned cores (default: the affinity masks of the "
                 "cluster's processes)")
      ->transform(RequireDuration(0.01, 1e6))
      ->default_str("");
}

// CLI11 applies flags in declaration order, so the overrides follow --workload.
void AddWorkloadFlags(CLI::App& app, CommandOptions& options) {
  app.option_defaults()->group("Workload");
  WorkloadOptions& workload = options.workload;
  options.run.settings.workload = "peak";
  app.add_option_function<std::string>(
         "--workload",
         [&options](const std::string& name) {
           options.workload = GetNamedWorkloads().at(name);
           options.run.settings.workload = name;
         },
         "Named workload, which the next flags override")
      ->transform(CLI::IsMember(GetNamedWorkloads(), CLI::ignore_case))
      ->default_str("peak");
  app.add_option("--tenants", workload.tenant_count, "Number of tenants")
      ->transform(RequireRange(1, 1'000'000));
  app.add_option("--prompt-mean", workload.prompt_mean, "Mean prompt tokens")
      ->transform(RequireRange<double>(1, 1e6));
  app.add_option("--prompt-sigma", workload.prompt_sigma,
                 "Log-normal sigma of prompt lengths; 0 fixes them")
      ->transform(RequireRange<double>(0, 4));
  app.add_option("--output-mean", workload.output_mean, "Mean output tokens")
      ->transform(RequireRange<double>(1, 1e6));
  app.add_option("--output-sigma", workload.output_sigma,
                 "Log-normal sigma of output lengths; 0 fixes them")
      ->transform(RequireRange<double>(0, 4));
  app.add_option("--shared-prefix-fraction", workload.shared_prefix_fraction,
                 "Part of each prompt that is shared within the tenant")
      ->transform(RequireRange<double>(0, 1));
  app.add_option("--topics", workload.topic_count, "Number of topics in use")
      ->transform(RequireRange(1, kTopicCount));
  app.add_option("--off-topic-fraction", workload.off_topic_fraction,
                 "Part of the prompt tokens that is off topic")
      ->transform(RequireRange<double>(0, 1));
  app.add_option("--prompt-file", options.prompt_file,
                 "Text whose excerpts are the prompts, for an imported model")
      ->check(CLI::ExistingFile);
  options.run.settings.seed = GenerateRandomUint64() >> 11;
  app.add_option("--seed", options.run.settings.seed,
                 "Seed of the workload (default: random)")
      ->transform(RequireUint64())
      ->default_str("");
}

std::vector<RateStep> ParseRateSteps(const std::vector<std::string>& texts) {
  std::vector<RateStep> steps;
  for (const std::string& text : texts) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(text, absl::MaxSplits(':', 1));
    RateStep step;
    const bool is_valid =
        absl::SimpleAtod(parts.first, &step.time_s) &&
        absl::SimpleAtod(parts.second, &step.rate) &&
        step.time_s >= (steps.empty() ? 0 : steps.back().time_s) &&
        step.time_s <= 1e6 && step.rate >= 0 && step.rate <= 1e6;
    if (!is_valid) {
      throw CLI::ValidationError(
          "--rate-step", fmt::format("must be SECONDS:RATE, both in [0, "
                                     "1000000], in order of time; got {}",
                                     text));
    }
    steps.push_back(step);
  }
  return steps;
}

void AddLoadFlags(CLI::App& app, CommandOptions& options) {
  app.option_defaults()->group("Load");
  RunSettings& settings = options.run.settings;
  CLI::Option* rate =
      app.add_option("--rate", settings.rate,
                     "Open-loop requests/s, or the first rate of --search")
          ->transform(RequireRange<double>(1e-3, 1e6))
          ->default_str("1");
  CLI::Option* search = app.add_flag("--search", options.is_search,
                                     "Find the highest rate that passes");
  CLI::Option* concurrency =
      app.add_option("--concurrency", settings.concurrency,
                     "Closed loop with this many clients")
          ->transform(RequireRange(1, 1'000'000))
          ->default_str("")
          ->excludes(rate, search);
  app.add_option("--trace", options.trace_file, "JSON Lines trace to replay")
      ->check(CLI::ExistingFile)
      ->excludes(rate, search, concurrency);
  app.add_option_function<std::vector<std::string>>(
         "--rate-step",
         [&settings](const std::vector<std::string>& steps) {
           settings.rate_steps = ParseRateSteps(steps);
         },
         "Change the rate at these times after the start of the load")
      ->delimiter(',')
      ->type_name("SECONDS:RATE")
      ->needs(rate)
      ->excludes(search);
  app.add_option(
         "--overrun", settings.overrun_s,
         "End the load this many seconds after the window, and judge running "
         "streams on what they received (default: let all finish)")
      ->transform(RequireRange<double>(0.01, 1e6))
      ->default_str("")
      ->excludes(search);
  app.add_option("--duration", options.duration_s,
                 "Measured seconds (default: 60, or the whole trace)")
      ->transform(RequireDuration(0.01, 1e6));
  app.add_option("--warm-up,--warmup", options.warm_up_s,
                 "Seconds of load before those (default: half of --duration, "
                 "at most 30; 0 for a trace)")
      ->transform(RequireDuration(0, 1e6));
  AddCoresFlag(
      app, "--cores", options.run.client_cores,
      "Cores of the load generator, such as 28-31; one thread runs on each");
  app.add_flag("--resume", options.run.client.is_resume_enabled,
               "Continue a broken stream on the next gateway")
      ->excludes("--url");
  AddSecondsFlag(app, "--read-timeout", options.run.client.read_timeout,
                 "Silence after which a connection counts as broken");
}

void AddShardFlags(CLI::App& app, CommandOptions& options) {
  app.option_defaults()->group("Several machines");
  CLI::Option* start_time =
      app.add_option("--start-time", options.run.settings.start_time,
                     "Unix time at which the load starts")
          ->default_str("")
          ->excludes("--search");
  app.add_option_function<std::vector<int>>(
         "--shard",
         [&options](const std::vector<int>& shard) {
           const int index = shard[0];
           const int count = shard[1];
           if (index < 0 || index >= count) {
             throw CLI::ValidationError(
                 "--shard",
                 fmt::format("INDEX must be in [0, COUNT); got {}/{}", index,
                             count));
           }
           options.run.shard_index = index;
           options.run.settings.shard_count = count;
         },
         "Send every COUNT-th request, starting at INDEX")
      ->delimiter('/')
      ->transform(RequireRange(0, INT_MAX))
      ->expected(2)
      ->type_name("INDEX/COUNT")
      ->needs(start_time, "--seed");
  app.add_option("--write-result", options.result_output_file,
                 "Write this shard's totals to a file for --merge");
  app.add_option(
         "--defer-verification", options.run.deferred_stream_count,
         "Verify no stream, but write up to this many for --merge to verify")
      ->transform(RequireRange(1, INT_MAX))
      ->default_str("")
      ->needs("--write-result");
  app.add_option("--merge", options.merge_files,
                 "Report the run whose shards wrote these files")
      ->check(CLI::ExistingFile)
      ->excludes("--cluster", "--url");
}

void AddReportFlags(CLI::App& app, BenchFlags& flags) {
  app.option_defaults()->group("Report");
  CommandOptions& options = flags.command;
  app.add_option("--gap-limit-ms", options.run.settings.gap_limit_ms,
                 "Largest good mean gap; use 120 between machines")
      ->transform(RequireRange<double>(0.01, 1e4));
  app.add_option("--verify-fraction", options.run.verify_fraction,
                 "Part of the streams to compare with the reference, besides "
                 "all that were affected by a fault")
      ->transform(RequireRange<double>(0, 1));
  AddSecondsFlag(app, "--check-timeout", options.run.check_timeout,
                 "Limit on the time for reading the bills after the load");
  app.add_flag("--allow-late-bills", options.run.allows_late_bills,
               "Accept a bill that rises after its request has ended, as after "
               "a fault of a gateway or the ledger");
  app.add_option("--write-trace", options.trace_output_file,
                 "Write the workload as a trace, and send nothing")
      ->excludes("--trace", "--search", "--concurrency");
  app.add_flag("--roofline", options.should_measure_roofline,
               "After the run, measure the hardware limits on the cores of the "
               "local cluster")
      ->needs("--cluster")
      ->excludes("--trace");
  app.add_flag("--json", flags.is_json, "Print the report as JSON");
}

void AddScenarioFlags(CLI::App& app, ScenarioOptions& options) {
  app.option_defaults()->group("Scenarios");
  CLI::Option* scenario =
      app.add_option("--scenario", options.name,
                     "Start clusters on this machine and compare them with the "
                     "scenario's targets. --rate replaces the search for their "
                     "capacity")
          ->transform(CLI::IsMember(GetScenarios(), CLI::ignore_case))
          ->excludes("--cluster", "--url", "--trace", "--search",
                     "--concurrency", "--duration", "--warm-up", "--start-time",
                     "--merge", "--write-trace", "--write-result",
                     "--model-dir", "--server-cores", "--rate-step",
                     "--overrun");
  app.add_option("--preset", options.preset,
                 "Model size (default: the scenario's)")
      ->transform(CLI::IsMember(GetPresetNames(), CLI::ignore_case))
      ->needs(scenario);
  app.add_option("--up-flag", options.up_flags,
                 "One more argument of `moeserve up`, as "
                 "--up-flag=--NAME=VALUE; repeatable")
      ->allow_extra_args(false)
      ->default_str("")
      ->needs(scenario);
  app.add_option("--work-dir", options.work_directory,
                 "Directory that keeps the models and the last cluster's logs "
                 "(default: a temporary one)")
      ->needs(scenario);
  app.add_option("--time-scale", options.time_scale,
                 "Factor on all durations and on the idle timeout, for a short "
                 "trial run")
      ->transform(RequireRange<double>(0.01, 100))
      ->needs(scenario);
  app.add_option("--select", options.selection,
                 "Run only the cases whose names contain this text, in a "
                 "scenario whose cases are independent")
      ->needs(scenario);
  app.add_option("--max-workers", options.max_worker_count,
                 "Workers of autoscaling (default: one for each server core)")
      ->transform(RequireRange(4, 1000))
      ->default_str("")
      ->needs(scenario);
  app.add_option("--block-sizes", options.block_sizes,
                 "Block sizes of block-size and quiet-night")
      ->delimiter(',')
      ->transform(RequireRange(1, kMaxExpertCount))
      ->needs(scenario);
}

absl::Status RunBench(BenchFlags& flags) {
  flags.scenario.workload = flags.command.workload;
  flags.scenario.run = flags.command.run;
  ASSIGN_OR_RETURN(const json::object report,
                   flags.scenario.name.empty() ? RunCommand(flags.command)
                                               : RunScenario(flags.scenario));
  std::cout << (flags.is_json ? json::serialize(report) + "\n"
                              : FormatTable(report));
  return CheckReport(report);
}

CommandAction ConfigureBench(CLI::App& app) {
  const auto flags = std::make_shared<BenchFlags>();
  AddTargetFlags(app, flags->command);
  AddWorkloadFlags(app, flags->command);
  AddLoadFlags(app, flags->command);
  AddShardFlags(app, flags->command);
  AddReportFlags(app, *flags);
  AddScenarioFlags(app, flags->scenario);
  return [flags] { return RunBench(*flags); };
}

const CommandRegistration kBenchCommand(
    "bench",
    {"Measure goodput under load, and verify every token", ConfigureBench});

}  // namespace
}  // namespace moeserve::bench
