#ifndef MOESERVE_BENCH_SCENARIOS_SCENARIO_CLUSTER_H_
#define MOESERVE_BENCH_SCENARIOS_SCENARIO_CLUSTER_H_

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/machine.h"
#include "base/network_namespace.h"
#include "base/supervisor/child_process.h"
#include "net/client/deployment.h"

namespace moeserve::bench {

// Stripes the blocks over all hosts, whatever the load.
inline constexpr char kStaticPlacementFlag[] =
    "--controller-flag=--replication=none";

// Zero or empty members keep the defaults of the scenario or of `moeserve up`.
struct ClusterSpec {
  // Returns a cluster whose controller spreads the load over all of its hosts.
  static ClusterSpec WithHosts(int host_count);

  ClusterSpec With(const std::vector<std::string>& extra_flags) const;

  std::string preset;
  bool has_locality = true;
  int block_size = 0;
  double idle_timeout_s = 0;
  int extra_tenant_count = 0;      // Beyond those of the workload.
  std::vector<std::string> flags;  // Of `moeserve up`.
  // Start() waits until the autoscaler has started this many workers.
  int min_worker_count = 0;
};

// A new cluster, run by `moeserve up` until this object is destroyed.
class ScenarioCluster {
 public:
  // Keeps generated models under `work_directory` for later clusters, and
  // replaces its subdirectory `moeserve-cluster-<cluster_index>`.
  static absl::StatusOr<std::unique_ptr<ScenarioCluster>> Start(
      const ClusterSpec& spec, int tenant_count, const CoreSet& cores,
      const std::filesystem::path& work_directory, int cluster_index);

  ~ScenarioCluster();

  const Deployment& deployment() const { return deployment_; }

  // Signals the first process of `role`, and waits until it has exited.
  void StopNode(const std::string& role, int signal_number);

  // Starts the process that StopNode() ended, without waiting for it to join.
  absl::StatusOr<ChildProcess*> StartNode(const std::string& role);

  // Restarts the first process of `role` with one more flag.
  absl::Status RestartProcess(const std::string& role, const std::string& flag);

  // With `up --worker-cores`. The thread that called Start() is then in the
  // network namespace of the gateways until it destroys this object.
  bool has_worker_network() const { return namespace_guard_.has_value(); }

  pid_t GetUpPid() const { return children_.front()->pid(); }

  // Removes the orchestrators and expert hosts from deployment(), so that they
  // may exit.
  void ForgetComputeProcesses();

  // Returns an error if a process has exited.
  absl::Status CheckProcesses() const;

 private:
  ServerProcess& FindNode(const std::string& role);
  absl::StatusOr<ChildProcess*> StartProcess(std::vector<std::string> command);

  CoreSet cores_;
  std::optional<NetworkNamespaceGuard> namespace_guard_;
  std::filesystem::path directory_;
  std::vector<std::unique_ptr<ChildProcess>> children_;  // `up` is the first.
  Deployment deployment_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_SCENARIO_CLUSTER_H_
