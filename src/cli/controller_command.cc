#include <map>
#include <memory>
#include <string>

#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "cli/node_flags.h"
#include "controller/controller_server.h"
#include "controller/workers/command_provider.h"
#include "model/config_file.h"
#include "model/tensor_specs.h"

namespace moeserve {
namespace {

struct ControllerFlags {
  NodeOptions node{.listen = {"127.0.0.1", 7400}};
  // Larger blocks leave almost nothing idle at night; see
  // journal/design/autoscaling.md.
  ControllerOptions controller{.placement = {.layout = {.block_size = 1}}};
  std::string start_command;
  std::string stop_command;
};

void AddPlacementFlags(CLI::App& app, PlacementOptions& options) {
  app.option_defaults()->group("Placement");
  app.add_option("--block-size", options.layout.block_size,
                 "Experts per block, the unit of loading and release")
      ->transform(RequireRange(1, kMaxExpertCount));
  AddChoiceFlag(app, "--replication", options.replication,
                {{"whole-layer", Replication::kWholeLayer},
                 {"hot-blocks", Replication::kHotBlocks},
                 {"none", Replication::kNone}},
                "What a layer's additional replicas hold; none stripes blocks "
                "over all hosts and ignores load");
  app.add_option("--min-replicas", options.min_replica_count,
                 "Serving replicas of each layer under load; more let hosts "
                 "read a batch's weights in parallel")
      ->transform(RequireRange(1, kMaxExpertCount));
  AddDisablingFlag(app, "--ignore-host-speed",
                   options.should_measure_host_speed,
                   "Divide calls by thread count alone, not by measured speed")
      ->group("");
  AutoscalerOptions& scaling = options.autoscaler;
  AddChoiceFlag(app, "--spares", scaling.spare_policy,
                {{"never", SparePolicy::kNever},
                 {"auto", SparePolicy::kAuto},
                 {"under-load", SparePolicy::kUnderLoad}},
                "When layers get a warm spare; auto means under load if "
                "calls cross machines or stall, or reloads are slow");
  AddSecondsFlag(app, "--max-reload-time", scaling.max_reload_time,
                 "Time to reload one host's blocks above which --spares=auto "
                 "adds spares");
  AddSecondsFlag(app, "--max-early-reload-time", scaling.max_early_reload_time,
                 "Time to reload all resident blocks below which a lightly "
                 "loaded cluster releases them ahead of the idle timeout");
  AddDisablingFlag(
      app, "--no-early-release", scaling.enable_early_release,
      "Keep every block in use for the whole idle timeout after its last call")
      ->group("");
  app.add_option("--loaded-streams", scaling.loaded_stream_count,
                 "Concurrent streams from which layers get replicas and spares")
      ->transform(RequireRange(0.0, 1e9));
  app.add_option("--min-expert-hosts", scaling.min_host_count,
                 "Fewest expert hosts to pack the load onto")
      ->transform(RequireRange(1, 100000));
  app.add_option("--target-utilization", scaling.target_utilization,
                 "Busy fraction for which expert hosts are counted")
      ->transform(RequireRange(0.01, 1.0));
  AddSecondsFlag(app, "--scale-down-delay", scaling.scale_down_delay,
                 "Time for which the load must stay low before replicas and "
                 "hosts are given up");
}

void AddWorkerFlags(CLI::App& app, ControllerFlags& flags) {
  app.option_defaults()->group("Autoscaling");
  WorkerOptions& options = flags.controller.workers;
  const auto require_text = [](const std::string& text) {
    return TrimListElement(text).empty() ? "must not be empty" : "";
  };
  CLI::Option* workers_flag =
      app.add_option("--workers", options.machines,
                     "The --machine of each worker to start and stop with the "
                     "demand, separated by commas")
          ->delimiter(',')
          ->transform(TrimListElement)
          ->check(require_text)
          ->type_name("NAME")
          ->default_str("");
  for (const auto& [action, command] :
       {std::pair("start", &flags.start_command),
        std::pair("stop", &flags.stop_command)}) {
    workers_flag->needs(
        app.add_option(
               fmt::format("--worker-{}-command", action), *command,
               fmt::format(
                   "Idempotent shell command that {}s the machine named $1",
                   action))
            ->check(require_text)
            ->type_name("COMMAND")
            ->needs(workers_flag));
  }
  app.add_option("--min-workers", options.min_count,
                 "Fewest workers to keep running")
      ->transform(RequireRange(2, 100000));
  AddSecondsFlag(app, "--worker-start-time", options.start_time,
                 "Expected time for a worker to start, by which a rising "
                 "demand is extrapolated");
  AddSecondsFlag(
      app, "--worker-command-timeout", options.operation_timeout,
      "Time after which a start or stop that has not taken effect has failed");
  AddSecondsFlag(app, "--worker-stop-delay", options.stop_delay,
                 "Time for which a worker must be surplus before it drains");
  AddSecondsFlag(app, "--worker-drain-timeout", options.drain_timeout,
                 "Time after which a draining worker is stopped, and its "
                 "remaining streams fail over");
}

absl::Status RunController(ControllerFlags& flags) {
  WorkerOptions& workers = flags.controller.workers;
  if (!workers.machines.empty() &&
      workers.operation_timeout <= workers.start_time) {
    return absl::InvalidArgumentError(fmt::format(
        "--worker-command-timeout must exceed --worker-start-time of {} s; got "
        "{}",
        ToSeconds(workers.start_time), ToSeconds(workers.operation_timeout)));
  }
  workers.provider =
      MakeCommandProvider(flags.start_command, flags.stop_command);
  ASSIGN_OR_RETURN(const ModelConfig config,
                   LoadModelConfig(flags.node.model_directory));
  flags.controller.model_name = config.name;
  BlockLayout& layout = flags.controller.placement.layout;
  layout.layer_count = config.layer_count;
  layout.expert_count = config.expert_count;
  layout.expert_bytes = GetExpertTensorByteSize(config);
  ASSIGN_OR_RETURN(const auto runtime,
                   NodeRuntime::Create(flags.node, config.fingerprint));
  ASSIGN_OR_RETURN(const auto controller,
                   ControllerServer::Start(*runtime, flags.controller));
  runtime->Run([&] { controller->Resign([&] { runtime->Stop(); }); });
  return absl::OkStatus();
}

const CommandRegistration kControllerCommand(
    "controller",
    {"Run a controller, which publishes membership and expert placement",
     [](CLI::App& app) -> CommandAction {
       auto flags = std::make_shared<ControllerFlags>();
       AddNodeFlags(app, flags->node);
       // Accepted, so that all roles can share their flags, but unused.
       app.get_option("--controllers")->required(false);
       AddSecretFileFlag(app, "--ledger-url-file", flags->controller.ledger_url,
                         "File with the PostgreSQL connection string")
           ->required();
       AddEndpointListFlag(
           app, "--ledger-monitors", flags->controller.ledger_monitors,
           "Monitors of a replicated ledger, for status and alerts");
       AddPlacementFlags(app, flags->controller.placement);
       AddWorkerFlags(app, *flags);
       return [flags] { return RunController(*flags); };
     }});

}  // namespace
}  // namespace moeserve
