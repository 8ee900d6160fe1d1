#ifndef MOESERVE_BENCH_PROCESS_STATS_H_
#define MOESERVE_BENCH_PROCESS_STATS_H_

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/machine.h"
#include "net/client/deployment.h"

namespace moeserve::bench {

std::vector<pid_t> ListThreads(pid_t pid);

// Returns `processes` if they run on this machine, and otherwise none.
std::vector<ServerProcess> SelectLocalProcesses(
    const std::vector<ServerProcess>& processes);

// Returns the union of the affinity masks of the local server processes.
CoreSet GetServerCores(const Deployment& deployment);

struct ProcessUsage {
  double cpu_seconds = 0;
  double resident_bytes = 0;
};

// Reads /proc. Each process includes its descendants.
std::map<std::string, ProcessUsage> ReadUsageByRole(
    const std::vector<ServerProcess>& processes);

// Reads /proc for one process and, if `includes_descendants`, those too.
ProcessUsage ReadProcessUsage(pid_t pid, bool includes_descendants);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_PROCESS_STATS_H_
