#include "cli/up/local_cluster.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <future>

#include "absl/strings/escaping.h"
#include "base/crypto.h"
#include "base/machine.h"
#include "base/status_macros.h"
#include "cli/up/data_directory.h"
#include "cli/up/demo.h"
#include "cli/up/ledger_services.h"
#include "cli/up/local_workers.h"
#include "cli/up/node_services.h"
#include "model/config_file.h"
#include "model/generator/generator.h"
#include "net/client/http_client.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = std::chrono::minutes(3);

// A model in --model-dir is never replaced. The one in the data directory is,
// but only if --preset or --seed asks for another.
absl::StatusOr<ModelConfig> PrepareModel(const ClusterOptions& options,
                                         const fs::path& model_directory) {
  const bool is_specified = options.preset || options.seed;
  absl::StatusOr<ModelConfig> config = LoadModelConfig(model_directory);
  const bool should_keep = !options.model_directory.empty() || !is_specified;
  if (should_keep && is_specified && config.ok()) {
    spdlog::warn("--preset and --seed are ignored, because {} holds {}",
                 model_directory.string(), config->name);
  }
  if (should_keep && !absl::IsNotFound(config.status())) return config;
  GeneratorOptions generator;
  generator.preset = options.preset.value_or(generator.preset);
  generator.seed = options.seed.value_or(generator.seed);
  spdlog::info("preparing the {} model in {}", generator.preset,
               model_directory.string());
  RETURN_IF_ERROR(
      GenerateModelIfAbsent(generator, model_directory, should_keep));
  return LoadModelConfig(model_directory);
}

// Returns tenant-0, tenant-1, ... and creates those below `min_count`. Their
// keys are derived from `key_seed`, since the ledger holds only hashes.
absl::StatusOr<json::array> PrepareTenants(const std::string& ledger_url,
                                           const std::string& key_seed,
                                           int min_count) {
  ASSIGN_OR_RETURN(postgres::Connection connection, OpenLedger(ledger_url));
  connection.RequireReplicatedReads();
  ASSIGN_OR_RETURN(const TenantDirectory existing, ReadTenants(connection));
  json::array tenants;
  for (int index = 0;; ++index) {
    const std::string name = fmt::format("tenant-{}", index);
    const std::string api_key =
        "sk-" +
        absl::BytesToHexString(ComputeHmacSha256(key_seed, name).substr(0, 24));
    if (existing.FindByApiKey(api_key) == nullptr) {
      const bool has_tenant = existing.FindByName(name) != nullptr;
      if (index >= min_count && !has_tenant) return tenants;
      if (index >= min_count) continue;
      if (has_tenant) {
        spdlog::warn("the key of {} in cluster.json is not valid", name);
      } else {
        RETURN_IF_ERROR(
            WriteTenant(connection, {name, kUnlimited, kUnlimited}, api_key)
                .status());
      }
    }
    tenants.push_back({{"name", name}, {"api_key", api_key}});
  }
}

// Returns Unavailable until every gateway is healthy and every node has joined.
absl::Status CheckReadiness(const std::vector<std::string>& gateway_urls,
                            const std::string& admin_key, int node_count) {
  for (const std::string& url : gateway_urls) {
    RETURN_IF_ERROR(FetchUrl(url, "/health").status());
  }
  ASSIGN_OR_RETURN(const json::value status,
                   FetchUrl(gateway_urls[0], "/admin/status", admin_key));
  const auto active_count = std::ranges::count_if(
      GetJsonArray(status, "/nodes"), [](const json::value& node) {
        return GetJsonString(node, "/state") == "active";
      });
  if (active_count >= node_count) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{} of {} nodes have joined", active_count, node_count));
}

// Compute threads poll, so more of them than the CPU quota of a container
// allows would get the whole cluster throttled. The cores start at the current
// one, which the kernel has chosen, so that containers do not all take the
// same.
absl::Status RestrictAffinityToCpuQuota() {
  const CoreSet allowed_cores = GetAffinity(0);
  std::vector<int> cores(allowed_cores.begin(), allowed_cores.end());
  std::rotate(cores.begin(), std::ranges::lower_bound(cores, sched_getcpu()),
              cores.end());
  return SetAffinity({cores.begin(), cores.begin() + GetCoreCount()});
}

class LocalCluster {
 public:
  LocalCluster(ClusterOptions options, DataDirectory directory)
      : options_(std::move(options)), directory_(std::move(directory)) {}

  absl::Status Run() {
    const absl::Status status = Start();
    std::future<absl::Status> demo;
    if (status.ok()) {
      if (options_.should_run_demo) demo = StartDemo();
      supervisor_.Run(!options_.is_restart_disabled, [this] {
        if (const absl::Status error = WriteClusterFile(); !error.ok()) {
          spdlog::error("{}", std::string(error.message()));
        }
      });
      spdlog::info("stopping");
    }
    supervisor_.Stop();
    fs::remove(directory_.GetClusterFile());
    if (demo.valid()) return demo.get();
    return absl::IsCancelled(status) ? absl::OkStatus() : status;
  }

 private:
  absl::Status Start() {
    const fs::path model_directory = fs::weakly_canonical(fs::absolute(
        options_.model_directory.empty() ? directory_.path() / "model"
                                         : options_.model_directory));
    if (options_.worker_network.core_count > 0) {
      ASSIGN_OR_RETURN(network_,
                       WorkerNetwork::Create(options_.orchestrators.count,
                                             options_.worker_network));
    }
    ClusterOptions node_options = options_;
    node_options.model_directory = model_directory;
    ASSIGN_OR_RETURN(const LedgerServices ledger, PlanLedger());
    std::ranges::copy(ledger.controller_flags,
                      std::back_inserter(node_options.controllers.flags));
    ASSIGN_OR_RETURN(
        const NodeServices nodes,
        PlanNodeServices(node_options, directory_, network_.get(), ports_));
    RETURN_IF_ERROR(StartServices(ledger.services, nodes));
    ASSIGN_OR_RETURN(const ModelConfig model,
                     PrepareModel(options_, model_directory));
    ASSIGN_OR_RETURN(const json::array tenants, PrepareLedger(ledger));

    ASSIGN_OR_RETURN(const auto admin_key, directory_.ReadSecret(kAdminKey));
    ASSIGN_OR_RETURN(const auto metrics_password,
                     directory_.ReadSecret(kMetricsPassword));
    if (options_.should_autoscale) {
      RETURN_IF_ERROR(EnableInitialWorkers(directory_.GetWorkerDirectory()));
    }
    RETURN_IF_ERROR(StartServices(nodes.services, nodes));
    const int node_count =
        std::ranges::count_if(nodes.services, [](const Service& service) {
          return service.role != "controller" &&
                 (!service.is_enabled || service.is_enabled());
        });
    RETURN_IF_ERROR(supervisor_.WaitUntil(
        std::bind_front(CheckReadiness, nodes.gateway_urls, admin_key,
                        node_count),
        kStartTimeout));

    description_ = {{"gateways", json::value_from(nodes.gateway_urls)},
                    {"admin_key", admin_key},
                    {"model", model.name},
                    {"model_dir", model_directory.string()},
                    {"ledger_url", ledger.url},
                    {"metrics_password", metrics_password},
                    {"pid", getpid()},
                    {"tenants", tenants}};
    RETURN_IF_ERROR(WriteClusterFile());
    spdlog::info(
        "serving {} at {}; the dashboard is {}/dashboard; the keys are in {}",
        model.name, fmt::join(nodes.gateway_urls, " "), nodes.gateway_urls[0],
        directory_.GetClusterFile().string());
    return absl::OkStatus();
  }

  absl::StatusOr<LedgerServices> PlanLedger() {
    // Keeps the ledger off --port; PlanNodeServices() reports a port in use.
    PortAllocator gateway_ports;
    for (int index = 0; options_.port != 0 && index < options_.gateways.count;
         ++index) {
      gateway_ports.Reserve(options_.port + index).IgnoreError();
    }
    return PlanLedgerServices(options_.ledger_replica_count, directory_,
                              ports_);
  }

  // A service without compute threads inherits its affinity from `nodes`. It
  // starts between their tasks, since preempting a task would stall a cohort.
  absl::Status StartServices(const std::vector<Service>& services,
                             const NodeServices& nodes) {
    for (Service service : services) {
      if (!options_.is_pinning_disabled && service.role != "orchestrator" &&
          service.role != "expert-host") {
        const CoreSet cores =
            service.role == "gateway" ? nodes.gateway_cores : nodes.other_cores;
        service.start =
            [this, start = service.start,
             cores]() -> absl::StatusOr<std::unique_ptr<ChildProcess>> {
          const AffinityGuard affinity_guard;
          std::optional<BatchPolicyGuard> policy_guard;
          if (!options_.is_single_threaded) policy_guard.emplace();
          RETURN_IF_ERROR(SetAffinity(cores));
          return start();
        };
      }
      RETURN_IF_ERROR(supervisor_.Start(std::move(service)));
    }
    return absl::OkStatus();
  }

  // Waits for PostgreSQL, and returns the tenants for cluster.json.
  absl::StatusOr<json::array> PrepareLedger(const LedgerServices& ledger) {
    const std::string& url = ledger.url;
    RETURN_IF_ERROR(
        supervisor_.WaitUntil(ledger.check_replication, kStartTimeout));
    RETURN_IF_ERROR(
        WriteFileAtomically(directory_.GetSecretFile(kLedgerUrl), url, 0600));
    ASSIGN_OR_RETURN(const auto seed, directory_.ReadSecret(kTenantKeySeed));
    absl::StatusOr<json::array> tenants;
    RETURN_IF_ERROR(supervisor_.WaitUntil(
        [&] {
          tenants = PrepareTenants(url, seed, options_.tenant_count);
          return tenants.status();
        },
        kStartTimeout));
    return tenants;
  }

  absl::Status WriteClusterFile() {
    description_["processes"] = supervisor_.DescribeProcesses();
    return WriteFileAtomically(directory_.GetClusterFile(),
                               json::serialize(description_) + "\n", 0600);
  }

  // Runs on another thread, so that signals are handled meanwhile. A failure
  // stops the cluster.
  std::future<absl::Status> StartDemo() const {
    return std::async(std::launch::async, [this] {
      const absl::Status status = RunDemo(directory_.GetClusterFile());
      if (status.ok()) return absl::OkStatus();
      kill(getpid(), SIGTERM);
      return absl::InternalError("the sample completion failed: " +
                                 std::string(status.message()));
    });
  }

  const ClusterOptions options_;
  const DataDirectory directory_;
  std::unique_ptr<WorkerNetwork> network_;
  PortAllocator ports_;
  Supervisor supervisor_;
  json::object description_;
};

}  // namespace

absl::Status RunLocalCluster(const ClusterOptions& options) {
  RETURN_IF_ERROR(RestrictAffinityToCpuQuota());
  try {
    ASSIGN_OR_RETURN(auto directory,
                     DataDirectory::Open(options.data_directory));
    directory.MoveOrphanedSpools(options.gateways.count);
    return LocalCluster(options, std::move(directory)).Run();
  } catch (const fs::filesystem_error& error) {
    return absl::FailedPreconditionError(
        fmt::format("{}: {}", error.path1().string(), error.code().message()));
  }
}

}  // namespace moeserve
