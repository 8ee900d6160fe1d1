#include "cli/up/node_services.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>

#include "base/machine.h"
#include "base/status_macros.h"
#include "cli/up/local_workers.h"
#include "cli/up/sizing.h"

namespace moeserve {
namespace {

using Flags = std::map<std::string, std::string>;

// Lets short streams finish when the whole cluster stops.
constexpr Duration kGatewayDrainTimeout = std::chrono::seconds(5);
// Above the time for which a gateway then waits for their settlements.
constexpr Duration kGatewayStopTimeout = std::chrono::seconds(10);

struct Role {
  std::string name;
  RoleOptions options;
  Flags flags;
  std::vector<CoreSet> cores;  // By process; empty if it computes nothing.
  std::vector<std::string> addresses;
};

// Takes consecutive ports from `first_port` on, or any ports if it is 0.
absl::StatusOr<std::vector<std::string>> ReserveAddresses(
    int count, int first_port, PortAllocator& ports) {
  std::vector<std::string> addresses;
  for (int index = 0; index < count; ++index) {
    int port = first_port + index;
    if (first_port == 0) {
      ASSIGN_OR_RETURN(port, ports.ReserveAny());
    } else if (port > std::numeric_limits<uint16_t>::max()) {
      return absl::InvalidArgumentError(fmt::format(
          "--port {} leaves too few ports for {} gateways", first_port, count));
    } else if (const absl::Status status = ports.Reserve(port); !status.ok()) {
      return absl::AlreadyExistsError(
          fmt::format("{}; pass another --port, or --port 0 for a free one",
                      std::string(status.message())));
    }
    addresses.push_back(fmt::format("127.0.0.1:{}", port));
  }
  return addresses;
}

absl::StatusOr<CoreLayout> ChooseCoreLayout(const ClusterOptions& options,
                                            const WorkerNetwork* network) {
  const CoreSet cores = GetAffinity(0);
  const int orchestrator_count = options.orchestrators.count;
  if (network != nullptr) {
    CoreLayout layout{.other_cores = network->GetCores(0)};
    for (int index = 0; index < orchestrator_count; ++index)
      layout.orchestrators.push_back(network->GetCores(index + 1));
    layout.expert_hosts = layout.orchestrators;
    return layout;
  }
  const int host_count = options.expert_hosts.count;
  if (!options.is_single_threaded)
    return PlanCoreLayout(cores, orchestrator_count, host_count,
                          options.gateways.count);
  if (cores.size() <= orchestrator_count + host_count) {
    return absl::InvalidArgumentError(
        fmt::format("--single-threaded needs more cores than the {} "
                    "orchestrators and expert hosts; got {}",
                    orchestrator_count + host_count, cores.size()));
  }
  return PlanSingleThreadedLayout(cores, orchestrator_count, host_count);
}

// The user's --cores may include the core of an event loop.
bool HasUserCores(const RoleOptions& options) {
  return std::ranges::any_of(options.flags, [](const std::string& flag) {
    return flag.starts_with("--cores");
  });
}

Flags GetThreadFlags(const Role& role, int index, bool is_pinning_disabled) {
  const CoreSet& cores = role.cores[index];
  if (is_pinning_disabled) return {{"--threads", std::to_string(cores.size())}};
  return {{"--cores", fmt::format("{}", fmt::join(cores, ","))}};
}

std::vector<std::string> BuildCommand(const Role& role, Flags flags) {
  flags.insert(role.flags.begin(), role.flags.end());
  for (const std::string& flag : role.options.flags) {
    flags.erase(flag.substr(0, flag.find('=')));
  }
  std::vector<std::string> command = {
      std::filesystem::read_symlink("/proc/self/exe"), role.name};
  for (const auto& [name, value] : flags) {
    command.push_back(name);
    if (!value.empty()) command.push_back(value);
  }
  std::ranges::copy(role.options.flags, std::back_inserter(command));
  return command;
}

std::vector<Role> DescribeRoles(const ClusterOptions& options,
                                const DataDirectory& directory,
                                const CoreLayout& layout) {
  const size_t kv_memory_bytes =
      GetPhysicalMemoryBytes() / 2 / options.orchestrators.count;
  const std::string ledger_url_file = directory.GetSecretFile(kLedgerUrl);
  Flags controller_flags = {{"--ledger-url-file", ledger_url_file}};
  if (options.block_size.has_value()) {
    controller_flags["--block-size"] = std::to_string(*options.block_size);
  }
  if (options.should_autoscale) {
    controller_flags.merge(GetLocalWorkerFlags(options, directory));
  }
  return {{"controller", options.controllers, controller_flags},
          {"expert-host", options.expert_hosts, {}, layout.expert_hosts},
          {"orchestrator",
           options.orchestrators,
           {{"--kv-memory", std::to_string(kv_memory_bytes)}},
           layout.orchestrators},
          {"gateway",
           options.gateways,
           {{"--ledger-url-file", ledger_url_file},
            {"--admin-key-file", directory.GetSecretFile(kAdminKey)}}}};
}

}  // namespace

absl::StatusOr<NodeServices> PlanNodeServices(const ClusterOptions& options,
                                              const DataDirectory& directory,
                                              const WorkerNetwork* network,
                                              PortAllocator& ports) {
  const bool has_tls =
      std::ranges::any_of(options.gateways.flags, [](const std::string& flag) {
        return flag.starts_with("--tls-certificate-file");
      });
  if (has_tls && options.should_run_demo) {
    return absl::InvalidArgumentError(
        "--demo cannot be combined with --gateway-flag=--tls-certificate-file");
  }
  ASSIGN_OR_RETURN(const CoreLayout layout, ChooseCoreLayout(options, network));
  std::vector<Role> roles = DescribeRoles(options, directory, layout);
  // The gateways go first, so that no free port is picked from theirs.
  for (auto role = roles.rbegin(); role != roles.rend(); ++role) {
    const int first_port = role->name == "gateway" ? options.port : 0;
    ASSIGN_OR_RETURN(role->addresses,
                     ReserveAddresses(role->options.count, first_port, ports));
    if (network == nullptr || role->name == "gateway") continue;
    for (int index = 0; index < role->options.count; ++index) {
      std::string& address = role->addresses[index];
      address.replace(
          0, address.find(':'),
          WorkerNetwork::GetHost(role->cores.empty() ? 0 : index + 1));
    }
  }
  Flags flags = {
      {"--model-dir", options.model_directory},
      {"--cluster-secret-file", directory.GetSecretFile(kClusterSecret)},
      {"--metrics-password-file", directory.GetSecretFile(kMetricsPassword)},
      {"--controllers", fmt::format("{}", fmt::join(roles[0].addresses, ","))}};

  const bool should_pin_gateways = !layout.gateway_cores.empty() &&
                                   !options.is_pinning_disabled &&
                                   !HasUserCores(options.orchestrators) &&
                                   !HasUserCores(options.expert_hosts);
  NodeServices nodes{.other_cores = options.is_pinning_disabled
                                        ? GetAffinity(0)
                                        : layout.other_cores};
  nodes.gateway_cores = nodes.other_cores;
  nodes.gateway_cores.insert(layout.gateway_cores.begin(),
                             layout.gateway_cores.end());
  for (const Role& role : roles) {
    ASSIGN_OR_RETURN(const auto metrics_addresses,
                     ReserveAddresses(role.options.count, 0, ports));
    for (int index = 0; index < role.options.count; ++index) {
      Service service{role.name, fmt::format("{}-{}", role.name, index)};
      flags["--listen"] = role.addresses[index];
      flags["--metrics-listen"] = metrics_addresses[index];
      const bool is_worker = options.has_workers && !role.cores.empty();
      flags["--machine"] = is_worker ? GetWorkerName(index) : service.name;
      if (is_worker && options.should_autoscale) {
        service.is_enabled = std::bind_front(
            IsWorkerEnabled, directory.GetWorkerDirectory(), index);
      }
      Flags process_flags = flags;
      if (!role.cores.empty()) {
        process_flags.merge(
            GetThreadFlags(role, index, options.is_pinning_disabled));
      } else if (role.name == "gateway" && should_pin_gateways) {
        process_flags["--event-loop-core"] =
            std::to_string(layout.gateway_cores[index]);
      }
      if (role.name == "gateway") {
        process_flags["--spool-dir"] =
            directory.GetSpoolDirectory(service.name);
      }
      const ProcessOptions process{
          .command = BuildCommand(role, process_flags),
          .log_file = directory.GetLogFile(service.name)};
      service.start = [process, index,
                       network = is_worker ? network : nullptr] {
        return network != nullptr ? network->StartProcess(index + 1, process)
                                  : ChildProcess::Start(process);
      };
      service.details = {
          {"address", role.addresses[index]},
          {"metrics_url", "http://" + metrics_addresses[index] + "/metrics"}};
      if (role.name == "gateway") {
        service.drain_timeout = kGatewayDrainTimeout;
        service.stop_timeout = kGatewayStopTimeout;
        nodes.gateway_urls.push_back((has_tls ? "https://" : "http://") +
                                     role.addresses[index]);
      }
      nodes.services.push_back(std::move(service));
    }
  }
  return nodes;
}

}  // namespace moeserve
