#include <fmt/format.h>

#include <atomic>
#include <iostream>
#include <memory>

#include "base/machine.h"
#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "model/reference/line_pipeline.h"
#include "model/reference/line_protocol.h"
#include "model/text/tokenizer.h"

namespace moeserve {
namespace {

struct ReferenceFlags {
  std::string model_directory;
  bool verify = false;
  int thread_count = GetCoreCount();
};

absl::Status RunReferenceCommand(const ReferenceFlags& flags) {
  ASSIGN_OR_RETURN(const ReferenceModel model,
                   ReferenceModel::Load(flags.model_directory));
  ASSIGN_OR_RETURN(const Tokenizer tokenizer,
                   Tokenizer::Load(flags.model_directory));
  const LineMode mode = flags.verify ? LineMode::kVerify : LineMode::kGenerate;
  std::atomic<int64_t> failure_count = 0;
  std::ios::sync_with_stdio(false);
  TransformLines(std::cin, std::cout, flags.thread_count,
                 [&](std::string_view line, int64_t line_number) {
                   LineResult result =
                       ProcessLine(model, tokenizer, mode, line, line_number);
                   if (!result.is_success) ++failure_count;
                   return std::move(result.json);
                 });
  if (std::cin.bad()) return absl::DataLossError("cannot read standard input");
  if (failure_count == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} input line(s) failed; the output names each cause",
                  failure_count.load()));
}

CommandAction ConfigureReference(CLI::App& app) {
  auto flags = std::make_shared<ReferenceFlags>();
  app.add_option("--model-dir", flags->model_directory, "Model directory")
      ->type_name("DIR")
      ->required();
  app.add_flag("--verify", flags->verify,
               "Check the `token_ids` and optional `token_logprobs` of each "
               "body instead of generating");
  app.add_option("--threads", flags->thread_count,
                 "Lines to process concurrently")
      ->transform(RequireRange(1, 1024));
  app.footer(
      "Reads one completions or chat body per line from standard input, and "
      "writes\none JSON line each, in order. Exits with 1 if any line failed.");
  return [flags] { return RunReferenceCommand(*flags); };
}

const CommandRegistration kReferenceCommand(
    "reference", {"Compute or verify the correct output in a single process",
                  ConfigureReference});

}  // namespace
}  // namespace moeserve
