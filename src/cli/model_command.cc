#include <fmt/format.h>

#include <memory>

#include "base/status_macros.h"
#include "cli/command.h"
#include "model/checksum.h"
#include "model/config_file.h"
#include "model/generator.h"
#include "model/presets.h"

namespace moeserve {
namespace {

struct ModelFlags {
  std::string model_directory;
  GeneratorOptions generator;
};

absl::Status Generate(const ModelFlags& flags) {
  RETURN_IF_ERROR(GenerateModel(flags.generator, flags.model_directory));
  ASSIGN_OR_RETURN(const ModelConfig config,
                   LoadModelConfig(flags.model_directory));
  fmt::print("wrote {} with fingerprint {} to {}\n", config.name,
             FormatChecksum(config.fingerprint), flags.model_directory);
  return absl::OkStatus();
}

CommandAction Configure(CLI::App& app) {
  auto flags = std::make_shared<ModelFlags>();
  app.require_subcommand(1);
  CLI::App* generate = app.add_subcommand("generate", "Write a seeded model");
  generate->add_option("--model-dir", flags->model_directory, "Output directory")
      ->required();
  generate->add_option("--preset", flags->generator.preset, "Model size")
      ->check(CLI::IsMember(GetPresetNames(), CLI::ignore_case));
  generate->add_option("--seed", flags->generator.seed, "Seed of the weights");
  generate->add_option(
      "--locality", flags->generator.locality,
      "How strongly a token's topic selects its experts, from 0 to 1");
  generate->add_option("--threads", flags->generator.thread_count,
                       "Thread count; does not affect the output");
  return [flags] { return Generate(*flags); };
}

const CommandRegistration kRegistration(
    "model", {"Generate, check or inspect a model directory", Configure});

}  // namespace
}  // namespace moeserve
