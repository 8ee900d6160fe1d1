#include <memory>

#include "cli/command.h"
#include "cli/flag_types.h"
#include "cli/up/local_cluster.h"
#include "model/generator/presets.h"

namespace moeserve {
namespace {

constexpr int kMaxProcessCount = 1000;

void AddRoleFlags(CLI::App& app, const std::string& role,
                  RoleOptions& options) {
  app.add_option("--" + role + "s", options.count,
                 "Number of " + role + " processes")
      ->transform(RequireRange(1, kMaxProcessCount));
  app.add_option("--" + role + "-flag", options.flags,
                 "One more argument of `moeserve " + role + "`, as --" + role +
                     "-flag=--NAME=VALUE; repeatable")
      ->type_name("FLAG")
      ->allow_extra_args(false)
      ->default_str("");
}

void AddClusterFlags(CLI::App& app, ClusterOptions& options) {
  app.add_option("--data-dir", options.data_directory,
                 "Directory of the ledger, model, logs and cluster.json")
      ->type_name("DIR")
      ->required();
  app.add_option("--preset", options.preset,
                 "Model size (default: the existing model, or standard)")
      ->transform(CLI::IsMember(GetPresetNames(), CLI::ignore_case));
  app.add_option("--seed", options.seed, "Seed of the weights (default: 1)")
      ->transform(RequireUint64());
  app.add_option("--model-dir", options.model_directory,
                 "Serve the model in this directory, generating it only if "
                 "there is none (default: model/ in --data-dir)")
      ->type_name("DIR");
  app.add_option("--port", options.port,
                 "Port of the first gateway; the others follow. 0 picks free "
                 "ports")
      ->transform(RequireRange(0, 65535));
  app.add_option("--tenants", options.tenant_count,
                 "Number of tenants to create, without quotas")
      ->transform(RequireRange(1, 100000));
  app.add_option("--block-size", options.block_size,
                 "Experts per block (default: the controller's)")
      ->transform(RequireRange(1, kMaxExpertCount));
  CLI::Option* no_pinning_flag =
      app.add_flag("--no-pinning", options.is_pinning_disabled,
                   "Let the kernel place all threads, for a machine whose "
                   "cores other programs use too");
  app.add_flag("--single-threaded", options.is_single_threaded,
               "Run each orchestrator and expert host on one core of its own, "
               "for many streams of a small model")
      ->excludes(no_pinning_flag)
      // CLI11 would list several exclusions in the order of their addresses.
      ->option_text("Excludes: --no-pinning --worker-cores");
  app.add_flag("--no-restart", options.is_restart_disabled,
               "Do not restart processes that exit");
  app.add_flag("--demo", options.should_run_demo,
               "When ready, stream a sample completion, check it against the "
               "reference and print a curl command");

  app.option_defaults()->group("Processes");
  AddRoleFlags(app, "gateway", options.gateways);
  AddRoleFlags(app, "orchestrator", options.orchestrators);
  AddRoleFlags(app, "expert-host", options.expert_hosts);
  AddRoleFlags(app, "controller", options.controllers);
  CLI::Option* workers_flag =
      app.add_option_function<int>(
             "--workers",
             [&options](int count) {
               options.has_workers = true;
               options.orchestrators.count = options.expert_hosts.count = count;
             },
             "Number of machines with one orchestrator and one expert host "
             "each")
          ->transform(RequireRange(2, kMaxProcessCount))
          ->excludes("--orchestrators", "--expert-hosts")
          ->option_text("INT Excludes: --orchestrators --expert-hosts");
  CLI::Option* autoscale_flag =
      app.add_flag("--autoscale", options.should_autoscale,
                   "Run only as many of the workers as the demand needs")
          ->needs(workers_flag);
  app.add_option("--worker-start-time", options.worker_start_seconds,
                 "Seconds by which to delay the start of a worker, like the "
                 "boot of a machine")
      ->transform(RequireRange(0.0, 3600.0))
      ->needs(autoscale_flag);
  WorkerNetworkOptions& network = options.worker_network;
  CLI::Option* worker_cores_flag =
      app.add_option("--worker-cores", network.core_count,
                     "Give each worker this many cores and a network namespace "
                     "of its own, to measure a cluster; requires root")
          ->transform(RequireRange(1, CPU_SETSIZE))
          ->default_str("")
          ->needs(workers_flag)
          ->excludes("--single-threaded");
  AddSecondsFlag(app, "--round-trip", network.round_trip_time,
                 "Round-trip time to add between those namespaces")
      ->needs(worker_cores_flag);
  AddSecondsFlag(app, "--packet-cost", network.packet_cost,
                 "CPU time to add for each packet that a worker sends")
      ->needs(worker_cores_flag);
  app.add_option("--mtu", network.mtu, "Largest packet between workers")
      ->transform(RequireRange(1280, 65535))
      ->needs(worker_cores_flag);
  app.add_option("--ledger-replicas", options.ledger_replica_count,
                 "Number of PostgreSQL servers; more than 1 runs Patroni and "
                 "etcd with synchronous replication")
      ->transform(RequireRange(1, 7));
}

const CommandRegistration kUpCommand(
    "up", {"Run a whole cluster on this machine, until Ctrl-C",
           [](CLI::App& app) -> CommandAction {
             auto options = std::make_shared<ClusterOptions>();
             AddClusterFlags(app, *options);
             return [options] { return RunLocalCluster(*options); };
           }});

}  // namespace
}  // namespace moeserve
