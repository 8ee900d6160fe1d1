#include "bench/scenarios/scenario_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/status_macros.h"
#include "bench/process_stats.h"
#include "model/generator/generator.h"

namespace moeserve::bench {

namespace {

constexpr std::chrono::milliseconds kPollInterval(50);
// Lets a restarted process rejoin the cluster.
constexpr std::chrono::seconds kRejoinDelay(3);

bool IsRunning(pid_t pid) {
  return ReadProcessUsage(pid, /*includes_descendants=*/false).resident_bytes >
         0;
}

std::vector<std::string> GetUpFlags(const ClusterSpec& spec) {
  std::vector<std::string> flags = spec.flags;
  if (spec.block_size > 0) {
    flags.push_back(fmt::format("--block-size={}", spec.block_size));
  }
  if (spec.idle_timeout_s > 0) {
    for (const char* role : {"expert-host", "orchestrator"}) {
      flags.push_back(fmt::format("--{}-flag=--idle-timeout={}", role,
                                  spec.idle_timeout_s));
    }
  }
  return flags;
}

}  // namespace

ClusterSpec ClusterSpec::WithHosts(int host_count) {
  return {.flags = {fmt::format("--expert-hosts={}", host_count),
                    fmt::format("--controller-flag=--min-expert-hosts={}",
                                host_count)}};
}

ClusterSpec ClusterSpec::With(
    const std::vector<std::string>& extra_flags) const {
  ClusterSpec spec = *this;
  spec.flags.insert(spec.flags.end(), extra_flags.begin(), extra_flags.end());
  return spec;
}

absl::StatusOr<std::unique_ptr<ScenarioCluster>> ScenarioCluster::Start(
    const ClusterSpec& spec, int tenant_count, const CoreSet& cores,
    const std::filesystem::path& work_directory, int cluster_index) {
  const std::filesystem::path model_directory =
      work_directory /
      (spec.preset + (spec.has_locality ? "" : "-no-locality"));
  RETURN_IF_ERROR(GenerateModelIfAbsent(
      {.preset = spec.preset, .locality = spec.has_locality ? 1.0F : 0.0F},
      model_directory));

  auto cluster = std::make_unique<ScenarioCluster>();
  cluster->cores_ = cores;
  cluster->directory_ =
      work_directory / fmt::format("moeserve-cluster-{}", cluster_index);
  std::error_code error;
  std::filesystem::remove_all(cluster->directory_, error);
  if (!error) std::filesystem::create_directory(cluster->directory_, error);
  if (error)
    return absl::ErrnoToStatus(error.value(), cluster->directory_.string());

  std::vector<std::string> command = {
      std::filesystem::read_symlink("/proc/self/exe"),
      "up",
      "--data-dir=" + (cluster->directory_ / "data").string(),
      "--model-dir=" + model_directory.string(),
      fmt::format("--tenants={}", tenant_count + spec.extra_tenant_count),
      "--port=0",
      "--no-restart"};
  std::ranges::copy(GetUpFlags(spec), std::back_inserter(command));
  ASSIGN_OR_RETURN(ChildProcess* const up, cluster->StartProcess(command));
  const std::filesystem::path cluster_file =
      cluster->directory_ / "data/cluster.json";
  while (!std::filesystem::exists(cluster_file)) {
    if (up->PollExitCode()) return up->DescribeExit();
    std::this_thread::sleep_for(kPollInterval);
  }
  if (std::ranges::any_of(spec.flags, [](const std::string& flag) {
        return flag.starts_with("--worker-cores");
      })) {
    ASSIGN_OR_RETURN(
        const File network_namespace,
        File::Open(fmt::format("/proc/{}/ns/net", up->pid()), O_RDONLY));
    RETURN_IF_ERROR(
        cluster->namespace_guard_.emplace().Enter(network_namespace));
  }
  do {
    if (up->PollExitCode()) return up->DescribeExit();
    ASSIGN_OR_RETURN(cluster->deployment_, Deployment::Load(cluster_file));
    if (spec.min_worker_count > 0) std::this_thread::sleep_for(kRejoinDelay);
  } while (std::ranges::count(cluster->deployment_.processes, "orchestrator",
                              &ServerProcess::role) < spec.min_worker_count);
  return cluster;
}

ScenarioCluster::~ScenarioCluster() {
  if (children_.empty()) return;
  children_.resize(1);
  children_.front()->Signal(SIGTERM);
  children_.front()->WaitForExit();
}

ServerProcess& ScenarioCluster::FindNode(const std::string& role) {
  return *std::ranges::find(deployment_.processes, role, &ServerProcess::role);
}

void ScenarioCluster::StopNode(const std::string& role, int signal_number) {
  const pid_t pid = FindNode(role).pid;
  kill(pid, signal_number);
  while (IsRunning(pid)) std::this_thread::sleep_for(kPollInterval);
}

absl::StatusOr<ChildProcess*> ScenarioCluster::StartNode(
    const std::string& role) {
  ServerProcess& process = FindNode(role);
  ASSIGN_OR_RETURN(ChildProcess* const child, StartProcess(process.command));
  process.pid = child->pid();
  return child;
}

absl::Status ScenarioCluster::RestartProcess(const std::string& role,
                                             const std::string& flag) {
  StopNode(role, SIGTERM);
  FindNode(role).command.push_back(flag);
  ASSIGN_OR_RETURN(ChildProcess* const child, StartNode(role));
  std::this_thread::sleep_for(kRejoinDelay);
  return child->PollExitCode() ? child->DescribeExit() : absl::OkStatus();
}

void ScenarioCluster::ForgetComputeProcesses() {
  std::erase_if(deployment_.processes, [](const ServerProcess& process) {
    return process.role == "orchestrator" || process.role == "expert-host";
  });
}

absl::Status ScenarioCluster::CheckProcesses() const {
  for (const ServerProcess& process : deployment_.processes) {
    if (IsRunning(process.pid)) continue;
    return absl::InternalError(
        fmt::format("the {} with pid {} exited; --work-dir keeps its log",
                    process.role, process.pid));
  }
  return absl::OkStatus();
}

absl::StatusOr<ChildProcess*> ScenarioCluster::StartProcess(
    std::vector<std::string> command) {
  const AffinityGuard guard;
  RETURN_IF_ERROR(SetAffinity(cores_));
  const std::filesystem::path log_file = directory_ / (command[1] + ".log");
  ASSIGN_OR_RETURN(auto child,
                   ChildProcess::Start({std::move(command), log_file}));
  return children_.emplace_back(std::move(child)).get();
}

}  // namespace moeserve::bench
