#include <memory>

#include "base/machine.h"
#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/expert_client_flags.h"
#include "cli/flag_types.h"
#include "cli/node_flags.h"
#include "model/config_file.h"
#include "orchestrator/orchestrator.h"
#include "orchestrator/scheduling/default_limits.h"

namespace moeserve {
namespace {

CommandAction ConfigureOrchestrator(CLI::App& app) {
  auto options = std::make_shared<OrchestratorOptions>();
  SchedulerOptions& scheduler = options->scheduler;
  options->kv_memory_bytes = GetPhysicalMemoryBytes() / 2;

  AddNodeFlags(app, options->node);
  AddThreadFlags(app, options->node, scheduler.threads);
  AddByteSizeFlag(app, "--kv-memory", options->kv_memory_bytes,
                  "Limit on the KV cache, cached prefixes included");
  app.add_option("--prefix-cache-fraction", options->prefix_cache_fraction,
                 "Part of --kv-memory that cached prefixes may keep; 0 "
                 "disables the prefix cache")
      ->transform(RequireRange(0.0, 1.0));
  const CLI::Option* gap_flag =
      AddSecondsFlag(app, "--gap-limit", scheduler.gap_limit,
                     "Mean gap between tokens that streams must stay within; "
                     "the default grows with the size of an imported model");
  const CLI::Option* first_token_flag = AddSecondsFlag(
      app, "--first-token-limit", scheduler.first_token_limit,
      "Refuse a request whose first token is predicted to take "
      "longer, plus 1 ms per prompt token beyond 1,000; its default grows too");
  AddSecondsFlag(app, "--idle-timeout", scheduler.idle_timeout,
                 "Release the prefix cache after this time without requests");
  app.add_option("--headroom", scheduler.headroom,
                 "Part of the latency limits and of --kv-memory that admission "
                 "leaves unused")
      ->transform(RequireRange(0.01, 0.3));
  AddChoiceFlag(app, "--pairing", options->pair_mode,
                {{"auto", PairMode::kAuto},
                 {"always", PairMode::kAlways},
                 {"never", PairMode::kNever}},
                "When decode passes alternate between this worker and a "
                "partner; auto is while round trips take most of --gap-limit");
  AddExpertClientFlags(app, options->expert_client);
  return [=]() -> absl::Status {
    ASSIGN_OR_RETURN(const ModelConfig config,
                     LoadModelConfig(options->node.model_directory));
    const DefaultLimits defaults = GetDefaultLimits(config);
    if (!*gap_flag) options->scheduler.gap_limit = defaults.gap;
    if (!*first_token_flag)
      options->scheduler.first_token_limit = defaults.first_token;
    return RunOrchestrator(*options);
  };
}

const CommandRegistration kOrchestratorCommand(
    "orchestrator", {"Run an orchestrator: attention, KV cache and gating",
                     ConfigureOrchestrator});

}  // namespace
}  // namespace moeserve
