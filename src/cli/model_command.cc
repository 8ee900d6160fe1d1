#include <fmt/format.h>

#include <memory>

#include "base/status_macros.h"
#include "base/text_file.h"
#include "bench/workload.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "model/checksum.h"
#include "model/config_file.h"
#include "model/generator/generator.h"
#include "model/generator/presets.h"
#include "model/import/importer.h"
#include "model/inspection/integrity_check.h"
#include "model/inspection/model_statistics.h"
#include "model/manifest.h"
#include "model/text/chat_format.h"
#include "model/text/tokenizer.h"

namespace moeserve {
namespace {

constexpr int kTextWindowSize = 1024;

struct ModelFlags {
  std::string model_directory;
  int thread_count = GetCoreCount();
  GeneratorOptions generator;
  ImportOptions importer;
  std::string text_path;
  int request_count = 64;
  uint64_t workload_seed = 1;
  bench::WorkloadOptions workload;
};

absl::Status PrintIdentity(const ModelFlags& flags) {
  ASSIGN_OR_RETURN(const ModelConfig config,
                   LoadModelConfig(flags.model_directory));
  fmt::print("{} holds {} with fingerprint {}\n", flags.model_directory,
             config.name, FormatChecksum(config.fingerprint));
  return absl::OkStatus();
}

void PrintPercentage(std::string_view label, double fraction) {
  fmt::print("{:<44}{:>9.2f}%\n", label, 100 * fraction);
}

void PrintOutputStatistics(std::string_view kind,
                           const OutputStatistics& statistics) {
  if (statistics.token_count == 0) return;
  fmt::print("{:<44}{:>10}\n", kind, statistics.token_count);
  PrintPercentage("  on topic", statistics.on_topic_fraction);
  PrintPercentage("  whole words", statistics.word_fraction);
  PrintPercentage("  end-of-sequence", statistics.eos_fraction);
  PrintPercentage("  equal to the previous token",
                  statistics.repeated_fraction);
  PrintPercentage("  in a token pair new to the stream",
                  statistics.new_pair_fraction);
}

absl::StatusOr<ModelStatistics> MeasureInput(const ModelFlags& flags,
                                             const ReferenceModel& model,
                                             const Tokenizer& tokenizer) {
  if (!flags.text_path.empty()) {
    ASSIGN_OR_RETURN(const std::string text, ReadTextFile(flags.text_path));
    return MeasureText(model, tokenizer, text,
                       std::min(kTextWindowSize, model.config().context_length),
                       flags.thread_count);
  }
  if (model.config().IsImported())
    return absl::InvalidArgumentError("an imported model needs --text");
  const bench::Workload workload(flags.workload, flags.workload_seed);
  return MeasureModel(model, tokenizer, workload, flags.request_count,
                      flags.thread_count);
}

absl::Status InspectModel(const ModelFlags& flags) {
  ASSIGN_OR_RETURN(const ReferenceModel model,
                   ReferenceModel::Load(flags.model_directory));
  ASSIGN_OR_RETURN(const Tokenizer tokenizer,
                   Tokenizer::Load(flags.model_directory));
  ASSIGN_OR_RETURN(const ModelStatistics statistics,
                   MeasureInput(flags, model, tokenizer));
  if (statistics.perplexity > 0)
    fmt::print("{:<44}{:>10.4f}\n", "perplexity", statistics.perplexity);
  fmt::print("{:<44}{:>10}\n", "expert calls", statistics.expert_call_count);
  PrintPercentage(fmt::format("  to the hottest {:.0f}% of experts",
                              100 * kHotExpertFraction),
                  statistics.hot_call_share);
  PrintPercentage("experts idle during one request",
                  statistics.request_idle_fraction);
  PrintPercentage("experts idle during all requests",
                  statistics.total_idle_fraction);
  PrintOutputStatistics("greedy output tokens", statistics.greedy);
  PrintOutputStatistics("sampled output tokens", statistics.sampled);
  return absl::OkStatus();
}

CLI::App& AddSubcommand(CLI::App& app, const std::string& name,
                        const std::string& summary, ModelFlags& flags) {
  CLI::App& command = *app.add_subcommand(name, summary);
  command.add_option("--model-dir", flags.model_directory, "Model directory")
      ->type_name("DIR")
      ->required();
  command.add_option("--threads", flags.thread_count, "Thread count")
      ->transform(RequireRange(1, 1024));
  return command;
}

void AddGenerateOptions(CLI::App& command, GeneratorOptions& options) {
  command.add_option("--preset", options.preset, "Model size")
      ->check(CLI::IsMember(GetPresetNames(), CLI::ignore_case));
  command.add_option("--seed", options.seed, "Seed of the weights")
      ->transform(RequireUint64());
  command.add_option(
      "--locality", options.locality,
      "How strongly a token's topic selects its experts, from 0 to 1");
}

void AddImportOptions(CLI::App& command, ImportOptions& options) {
  command
      .add_option("checkpoint-dir", options.checkpoint_directory,
                  "Directory with Hugging Face's config.json, tokenizer.json "
                  "and safetensors files")
      ->type_name("DIR")
      ->required();
  command.add_option(
      "--name", options.name,
      "The `model` of the API; by default the name of checkpoint-dir");
  command
      .add_option("--context-length", options.context_length,
                  "Largest token count of a request; by default the "
                  "checkpoint's, up to 32768")
      ->transform(RequireRange(2, kMaxContextLength));
  command.add_option(
      "--chat-format", options.chat_format,
      fmt::format("{} or a JSON file; by default that of a known chat template",
                  fmt::join(ListBuiltInChatFormats(), ", ")));
}

void AddInspectOptions(CLI::App& command, ModelFlags& flags) {
  command
      .add_option("--text", flags.text_path,
                  "Measure the perplexity and routing of this text, in "
                  "requests of 1024 tokens, instead of the workload")
      ->type_name("FILE");
  command.add_option("--requests", flags.request_count, "Request count")
      ->transform(RequireRange(1, 100000));
  command.add_option("--seed", flags.workload_seed, "Seed of the workload")
      ->transform(RequireUint64());
  command
      .add_option("--off-topic-fraction", flags.workload.off_topic_fraction,
                  "Fraction of prompt tokens from another topic")
      ->transform(RequireRange(0.0, 1.0));
}

CommandAction ConfigureModel(CLI::App& app) {
  auto flags = std::make_shared<ModelFlags>();
  app.require_subcommand(1);
  AddGenerateOptions(
      AddSubcommand(app, "generate", "Write a seeded model", *flags),
      flags->generator);
  AddImportOptions(
      AddSubcommand(app, "import", "Convert a trained Hugging Face checkpoint",
                    *flags),
      flags->importer);
  AddSubcommand(app, "check", "Verify every checksum of a model", *flags);
  AddInspectOptions(
      AddSubcommand(app, "inspect",
                    "Print routing and output statistics under the `peak` "
                    "workload",
                    *flags),
      *flags);
  return [flags, &app]() -> absl::Status {
    if (app.got_subcommand("inspect")) return InspectModel(*flags);
    flags->generator.thread_count = flags->thread_count;
    flags->importer.thread_count = flags->thread_count;
    RETURN_IF_ERROR(
        app.got_subcommand("generate")
            ? GenerateModel(flags->generator, flags->model_directory)
        : app.got_subcommand("import")
            ? ImportModel(flags->importer, flags->model_directory)
            : CheckModelIntegrity(flags->model_directory, flags->thread_count));
    return PrintIdentity(*flags);
  };
}

const CommandRegistration kModelCommand(
    "model",
    {"Generate, import, check or inspect a model directory", ConfigureModel});

}  // namespace
}  // namespace moeserve
