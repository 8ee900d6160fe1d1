#ifndef MOESERVE_CONTROLLER_LOAD_SAMPLING_H_
#define MOESERVE_CONTROLLER_LOAD_SAMPLING_H_

#include <map>
#include <string>
#include <vector>

#include "controller/autoscaling/autoscaler.h"
#include "controller/membership.h"
#include "controller/placement/expert_tracker.h"
#include "controller/placement/host_speeds.h"

namespace moeserve {

// The connected orchestrators of one machine.
struct MachineOrchestrators {
  double call_fraction = 0;  // Of the cluster's calls, estimated from threads.
  double utilization = 0;    // Of the busiest.
};

// Returns an entry for each machine that has an orchestrator.
std::map<std::string, MachineOrchestrators> SampleOrchestrators(
    const Membership& membership);

// Summarizes the connected nodes' reports for the autoscaler.
LoadSample SampleLoad(const BlockLayout& layout, const Membership& membership,
                      const ExpertTracker& tracker, TimePoint now);

std::vector<HostThroughput> SampleHostThroughputs(const Membership& membership);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_LOAD_SAMPLING_H_
