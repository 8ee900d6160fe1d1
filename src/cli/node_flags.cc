#include "cli/node_flags.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_join.h"
#include "cli/config_file.h"
#include "cli/flag_types.h"

namespace moeserve {
namespace {

// About the longest time between two steps of a busy process.
constexpr Duration kDefaultPollTime = std::chrono::milliseconds(20);

void ValidateThreadOptions(const ThreadOptions& options) {
  RequireAllowedCores("--cores", options.cores);
  if (options.GetWorkerCount() == 0)
    throw CLI::ValidationError("--threads", "0 needs --event-loop-core");
  if (!options.event_loop_core) return;
  const int core = *options.event_loop_core;
  RequireAllowedCores("--event-loop-core", {core});
  if (options.cores.contains(core)) {
    throw CLI::ValidationError(
        "--event-loop-core",
        fmt::format("must not be in --cores; got {}", core));
  }
  // Unpinned threads would inherit the event loop's core.
  if (options.count > 0 && options.cores.empty())
    throw CLI::ValidationError("--event-loop-core",
                               "needs --cores or --threads 0");
}

}  // namespace

void RequireAllowedCores(const std::string& flag_name, const CoreSet& cores) {
  const CoreSet allowed_cores = GetAffinity(0);
  if (std::ranges::includes(allowed_cores, cores)) return;
  throw CLI::ValidationError(flag_name,
                             fmt::format("must be among the cores {}; got {}",
                                         absl::StrJoin(allowed_cores, ","),
                                         absl::StrJoin(cores, ",")));
}

void AddNodeFlags(CLI::App& app, NodeOptions& options) {
  AddConfigFileFlag(app);
  app.add_option("--model-dir", options.model_directory, "Model directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  AddSecretFileFlag(app, "--cluster-secret-file", options.cluster_secret,
                    "File with the secret that all nodes share")
      ->required();
  AddEndpointFlag(app, "--listen", options.listen, "Address to listen on")
      ->default_str(options.listen.ToString());
  app.add_option("--advertise-host", options.advertise_host,
                 "Name by which other nodes reach this one (default: the host "
                 "of --listen, or the host name for a wildcard address)");
  app.add_option("--machine", options.machine,
                 "Failure domain of this node (default: the host name)");
  AddEndpointListFlag(app, "--controllers", options.controllers,
                      "Addresses of all controllers, separated by commas")
      ->required();
  CLI::Option* password_flag = AddSecretFileFlag(
      app, "--metrics-password-file", options.metrics_password,
      "File with the HTTP basic password of /metrics");
  AddEndpointFlag(app, "--metrics-listen", options.metrics_listen,
                  "Address that serves Prometheus /metrics (default: none)")
      ->needs(password_flag);
}

void AddThreadFlags(CLI::App& app, ThreadOptions& options) {
  options = {.count = GetCoreCount(), .poll_time = kDefaultPollTime};
  const CLI::Option* threads_flag =
      app.add_option(
             "--threads", options.count,
             "Compute threads; with --cores, the default is one per core")
          ->transform(RequireRange(0, 1024));
  AddCoresFlag(app, "--cores", options.cores,
               "Pin the compute threads to these cores, such as 1-7, and keep "
               "the event loop on the others");
  // Off by default, because it needs a core on which nothing else runs. It
  // halves the time of a layer on one large machine, where `up` sets it. Leave
  // it off if a tunnel or interrupts need that core. See
  // journal/polling-event-loops.md.
  app.add_option("--event-loop-core", options.event_loop_core,
                 "Pin the event loop to this core, where it polls and computes "
                 "instead of sleeping; needs --cores or --threads 0")
      ->transform(RequireRange(0, CPU_SETSIZE - 1));
  AddSecondsFlag(app, "--poll-time", options.poll_time,
                 "How long an idle compute thread polls before it sleeps");
  app.parse_complete_callback([threads_flag, &options] {
    if (!options.cores.empty() && threads_flag->count() == 0)
      options.count = options.cores.size();
    ValidateThreadOptions(options);
  });
}

}  // namespace moeserve
