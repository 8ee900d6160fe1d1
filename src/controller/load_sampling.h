#ifndef MOESERVE_CONTROLLER_LOAD_SAMPLING_H_
#define MOESERVE_CONTROLLER_LOAD_SAMPLING_H_

#include <vector>

#include "controller/autoscaling/autoscaler.h"
#include "controller/membership.h"
#include "controller/placement/expert_tracker.h"
#include "controller/placement/host_speeds.h"

namespace moeserve {

// Summarizes the connected nodes' reports for the autoscaler.
LoadSample SampleLoad(const BlockLayout& layout, const Membership& membership,
                      const ExpertTracker& tracker, TimePoint now);

std::vector<HostThroughput> SampleHostThroughputs(const Membership& membership);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_LOAD_SAMPLING_H_
