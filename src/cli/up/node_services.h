#ifndef MOESERVE_CLI_UP_NODE_SERVICES_H_
#define MOESERVE_CLI_UP_NODE_SERVICES_H_

#include <string>
#include <vector>

#include "base/machine.h"
#include "base/supervisor/port_allocator.h"
#include "base/supervisor/supervisor.h"
#include "cli/up/cluster_options.h"
#include "cli/up/data_directory.h"
#include "cli/up/worker_network.h"

namespace moeserve {

struct NodeServices {
  std::vector<Service> services;  // In the order in which to start them.
  std::vector<std::string> gateway_urls;
  // For the processes without compute threads, PostgreSQL included.
  CoreSet other_cores;
  CoreSet gateway_cores;  // Also has those of their event loops.
};

// Reserves the ports and builds the command line of every moeserve process.
// `options.model_directory` must be absolute. `network` is null if all
// processes use loopback.
absl::StatusOr<NodeServices> PlanNodeServices(const ClusterOptions& options,
                                              const DataDirectory& directory,
                                              const WorkerNetwork* network,
                                              PortAllocator& ports);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_NODE_SERVICES_H_
