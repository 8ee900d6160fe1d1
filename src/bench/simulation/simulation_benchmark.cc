// Runs one simulation; see docs/simulation.md.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/heap.h"
#include "bench/office_load.h"
#include "bench/simulation/shared_vms.h"
#include "bench/simulation/simulation_report.h"
#include "cli/flag_types.h"

namespace moeserve::simulation {
namespace {

// Declares a repeatable flag whose value lists the fields of one Element,
// separated by colons.
template <typename... Fields, typename Element>
void AddListFlag(CLI::App& app, const std::string& name,
                 std::vector<Element>& elements, const std::string& format,
                 const std::string& help) {
  app.add_option_function<std::tuple<Fields...>>(
         name,
         [&elements](const auto& fields) {
           elements.push_back(std::apply(
               [](Fields... values) { return Element{values...}; }, fields));
         },
         help)
      ->trigger_on_parse()
      ->delimiter(':')
      ->type_name(format);
}

void AddDurationFlag(CLI::App& app, const std::string& name, Duration& duration,
                     const std::string& help) {
  app.add_option_function<double>(
         name, [&duration](double seconds) { duration = FromSeconds(seconds); },
         help)
      ->transform(RequireRange(1e-6, 3600.0))
      ->default_str(fmt::to_string(ToSeconds(duration)));
}

template <typename Number>
void AddNumberFlag(CLI::App& app, const std::string& name, Number& value,
                   Number min, Number max, const std::string& help) {
  app.add_option(name, value, help)->transform(RequireRange(min, max));
}

void AddClusterFlags(CLI::App& app, ClusterOptions& cluster) {
  app.option_defaults()->group("Machines");
  AddChoiceFlag(app, "--layout", cluster.layout,
                {{"one-machine", Layout::kOneMachine},
                 {"separate-roles", Layout::kSeparateRoles},
                 {"both-roles", Layout::kBothRoles}},
                "The roles of each machine");
  AddNumberFlag(app, "--machines", cluster.machine_count, 3, 1000,
                "Machines, with one for each gateway and one for the "
                "controller; ignored for one-machine");
  AddNumberFlag(app, "--cores", cluster.core_count, 1, 256,
                "Cores of each machine");
  AddNumberFlag(app, "--gateways", cluster.gateway_count, 1, 100, "Gateways");
  AddNumberFlag(app, "--orchestrators", cluster.orchestrator_count, 0, 1000,
                "Orchestrators of separate-roles; 0 is half of the workers");
  AddNumberFlag(app, "--spare-cores", cluster.spare_core_count, 0, 255,
                "Cores of each worker that have no compute thread");
  AddNumberFlag(app, "--speed", cluster.speed, 0.01, 100.0,
                "Median speed of a core; 1 is Zen 5");
  AddNumberFlag(app, "--speed-sigma", cluster.speed_sigma, 0.0, 2.0,
                "Sigma of the log-normal speeds of machines");
  AddNumberFlag(app, "--disk-bandwidth", cluster.disk_bytes_per_second, 1e5,
                1e12, "Bytes/s of block loads on each host");

  app.option_defaults()->group("Network");
  NetworkOptions& network = cluster.network;
  AddDurationFlag(app, "--delay", network.median_delay,
                  "Median one-way delay in seconds");
  AddNumberFlag(app, "--delay-sigma", network.delay_sigma, 1e-6, 3.0,
                "Sigma of the log-normal delay");
  AddNumberFlag(app, "--bandwidth", network.bytes_per_second, 1e5, 1e12,
                "Bytes/s of a connection, in each direction");
  AddNumberFlag(app, "--cpu-per-message", network.cpu_seconds_per_message, 0.0,
                0.01, "CPU seconds at each end");
  AddNumberFlag(app, "--cpu-per-byte", network.cpu_seconds_per_byte, 0.0, 1e-6,
                "CPU seconds at each end");
  AddNumberFlag(app, "--serial-fraction", network.serial_fraction, 0.0, 1.0,
                "The part of those CPU times on one thread of the machine; "
                "only --busy-vms overrides it");
  AddNumberFlag(app, "--retransmission-fraction",
                network.retransmission_fraction, 0.0, 1.0,
                "Messages that stall their connection for 200 ms");

  app.option_defaults()->group("Roles");
  app.add_option("--model", cluster.model_preset, "Model preset");
  AddDurationFlag(app, "--gap-limit", cluster.orchestrator.scheduler.gap_limit,
                  "Limit on a stream's mean gap, in seconds");
  AddNumberFlag(app, "--headroom", cluster.orchestrator.scheduler.headroom, 0.0,
                0.9, "As for the orchestrator");
  app.add_option("--kv-memory", cluster.orchestrator.kv_memory_bytes,
                 "KV memory of each orchestrator")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::Range(size_t{64} << 20, size_t{64} << 30));
  app.add_option("--memory-budget", cluster.expert_host.memory_budget,
                 "Expert memory of each host; 0 is no limit")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  AddNumberFlag(app, "--initial-workers", cluster.initial_worker_count, 0, 1000,
                "Start with this many workers of both-roles, and autoscale; 0 "
                "keeps all running");
  AddDurationFlag(app, "--worker-start-time", cluster.workers.start_time,
                  "Seconds that a worker takes to start");
  AddDurationFlag(app, "--worker-stop-delay", cluster.workers.stop_delay,
                  "As for the controller");
  AutoscalerOptions& scaling = cluster.placement.autoscaler;
  AddNumberFlag(app, "--min-expert-hosts", scaling.min_host_count, 1, 100000,
                "As for the controller");
  AddChoiceFlag(app, "--spares", scaling.spare_policy,
                {{"never", SparePolicy::kNever},
                 {"auto", SparePolicy::kAuto},
                 {"under-load", SparePolicy::kUnderLoad}},
                "As for the controller");
}

void AddTrafficFlags(CLI::App& app, TrafficOptions& traffic) {
  app.option_defaults()->group("Traffic");
  bench::WorkloadOptions& workload = traffic.workload;
  // Flags apply in the order of their declaration, so later ones refine it.
  app.add_option_function<std::string>(
         "--workload",
         [&workload](const std::string& name) {
           workload = bench::GetNamedWorkloads().at(name);
         },
         "Lengths and arrivals of a workload of `moeserve bench`")
      ->check(CLI::IsMember(bench::GetNamedWorkloads()))
      ->default_str("peak");
  AddNumberFlag(app, "--tenants", workload.tenant_count, 1, 100000, "Tenants");
  AddNumberFlag(app, "--topics", workload.topic_count, 1, kTopicCount,
                "Topics");
  AddNumberFlag(app, "--prompt-mean", workload.prompt_mean, 1.0, 4095.0,
                "Mean prompt length");
  AddNumberFlag(app, "--output-mean", workload.output_mean, 1.0, 1000.0,
                "Mean output length");
  AddNumberFlag(app, "--output-sigma", workload.output_sigma, 0.0, 3.0,
                "Sigma of the log-normal output length");
  app.add_flag("--open-ended", workload.is_open_ended,
               "Hide the output lengths from the server");
  AddNumberFlag(app, "--rate", traffic.rate, 0.0, 1e5, "Requests/s");
  AddListFlag<double, double>(app, "--rate-step", traffic.rate_steps,
                              "TIME:RATE", "Change the rate");
  AddListFlag<double, double, int, int, int>(
      app, "--flood", traffic.floods,
      "TIME:RATE:COUNT:PROMPT_LENGTH:MAX_TOKENS",
      "Add a tenant that sends COUNT requests");
  AddListFlag<double, double>(app, "--weighted-tenant",
                              traffic.weighted_tenants, "RATE:WEIGHT",
                              "Add a tenant with the workload's lengths");
}

void AddFaultFlags(CLI::App& app, Scenario& scenario) {
  app.option_defaults()->group("Faults; times are in seconds");
  AddListFlag<int, double, double>(
      app, "--steal", scenario.steal_times, "WORKER:FRACTION:BURST",
      "Steal time on each core of a worker; -1 is all workers");
  AddListFlag<int, double, double, double, double>(
      app, "--steal-episode", scenario.steal_times,
      "WORKER:FRACTION:BURST:TIME:DURATION", "The same for a limited time");
  AddListFlag<int, double, double>(app, "--stall", scenario.stalls,
                                   "WORKER:DURATION:PERIOD",
                                   "Stop a worker's processes periodically");
  AddListFlag<int, double>(app, "--lose", scenario.worker_losses, "WORKER:TIME",
                           "Destroy a worker");
  AddListFlag<int, double, double>(app, "--pause", scenario.worker_losses,
                                   "WORKER:TIME:DURATION",
                                   "Stop a worker's processes once");
  AddListFlag<int, double, double, double, double>(
      app, "--slow", scenario.slowdowns, "WORKER:SPEED:DELAY:TIME:DURATION",
      "Multiply a worker's speed, and add a delay to its round trips");
  AddListFlag<int, double, double>(app, "--partition", scenario.partitions,
                                   "WORKER:TIME:DURATION",
                                   "Cut a worker off from all other machines");
}

int RunProgram(int argc, char** argv) {
  CLI::App app("Simulate a cluster that runs the production scheduling code");
  app.option_defaults()->always_capture_default();
  Scenario scenario;
  double duration_s = scenario.window.GetSeconds();
  bool has_timeline = false;
  bool is_office_day = false;
  bool has_log = false;
  bool has_shared_vms = false;
  double busy_vm_steal_fraction = 0;
  bool has_noise_episodes = false;
  app.add_option("--seed", scenario.seed,
                 "Seed of the traffic and the hardware");
  AddNumberFlag(app, "--warm-up", scenario.window.start_s, 0.0, 86400.0,
                "Seconds of arrivals before the window");
  AddNumberFlag(app, "--duration", duration_s, 1.0, 86400.0,
                "Seconds of the measured window");
  AddNumberFlag(app, "--overrun", scenario.overrun_s, 0.0, 86400.0,
                "Seconds of arrivals after the window, after which streams are "
                "cut off; 0 lets all streams end");
  app.add_flag("--timeline", has_timeline, "Print a row for each second");
  app.add_flag("--office-day", is_office_day,
               "Make the whole run an office day whose peak is --rate");
  app.add_flag("--log", has_log, "Print the log of all nodes");
  app.add_flag("--shared-vms", has_shared_vms,
               "Model unequal VMs on shared hosts; overrides the delay and CPU "
               "flags of the network");
  AddNumberFlag(app, "--busy-vms", busy_vm_steal_fraction, 0.0, 0.3,
                "Model VMs on overloaded hosts, with this mean steal time; "
                "overrides the same flags");
  app.add_flag("--noise-episodes", has_noise_episodes,
               "Keep a changing fourteenth of the workers at half speed with 4 "
               "ms more delay");
  AddClusterFlags(app, scenario.cluster);
  AddTrafficFlags(app, scenario.traffic);
  AddFaultFlags(app, scenario);
  CLI11_PARSE(app, argc, argv);
  scenario.window.end_s = scenario.window.start_s + duration_s;
  if (is_office_day) {
    for (const auto& [start_s, rate] : bench::MakeOfficeRateSteps(
             scenario.traffic.rate,
             scenario.window.end_s / bench::kHoursPerDay)) {
      scenario.traffic.rate_steps.push_back({start_s, rate});
    }
  }
  if (has_shared_vms) UseSharedVms(scenario);
  if (busy_vm_steal_fraction > 0) UseBusyVms(scenario, busy_vm_steal_fraction);
  if (has_noise_episodes) AddNoiseEpisodes(scenario);
  spdlog::set_level(has_log ? spdlog::level::info : spdlog::level::off);
  RetainFreedHeapMemory();

  const absl::StatusOr<SimulationResult> result = Simulate(scenario);
  if (!result.ok()) {
    std::cerr << result.status().message() << "\n";
    return 2;
  }
  if (has_timeline) std::cout << FormatTimeline(*result);
  std::cout << FormatSummary(scenario, *result);
  return result->run.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace moeserve::simulation

int main(int argc, char** argv) {
  return moeserve::simulation::RunProgram(argc, argv);
}
