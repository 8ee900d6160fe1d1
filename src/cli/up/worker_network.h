#ifndef MOESERVE_CLI_UP_WORKER_NETWORK_H_
#define MOESERVE_CLI_UP_WORKER_NETWORK_H_

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/machine.h"
#include "base/network_namespace.h"
#include "base/supervisor/child_process.h"
#include "cli/up/cluster_options.h"

namespace moeserve {

// A private network of machines, each a network namespace with cores of its
// own. Machine 0 has the gateways, controllers and PostgreSQL, and machine
// N + 1 is worker N. The creating thread is on machine 0 until destruction.
class WorkerNetwork {
 public:
  static constexpr int kMaxWorkerCount = 250;

  // The workers take the last cores of the calling thread.
  static absl::StatusOr<std::unique_ptr<WorkerNetwork>> Create(
      int worker_count, const WorkerNetworkOptions& options);

  static std::string GetHost(int machine_index);
  const CoreSet& GetCores(int machine_index) const {
    return machines_[machine_index].cores;
  }

  absl::StatusOr<std::unique_ptr<ChildProcess>> StartProcess(
      int machine_index, const ProcessOptions& options) const;

 private:
  struct Machine {
    CoreSet cores;
    File network_namespace;
    std::optional<File> tunnel;
  };

  // Call it in the namespace of the last of `machines_`.
  absl::Status ConnectMachine();
  // Delivers the packets that one machine sends.
  void ForwardPackets(const std::stop_token& stop, int machine_index) const;

  WorkerNetworkOptions options_;
  NetworkNamespaceGuard namespace_guard_;
  std::vector<Machine> machines_;
  std::vector<std::jthread> forwarders_;
};

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_WORKER_NETWORK_H_
