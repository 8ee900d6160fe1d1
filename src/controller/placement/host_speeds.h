#ifndef MOESERVE_CONTROLLER_PLACEMENT_HOST_SPEEDS_H_
#define MOESERVE_CONTROLLER_PLACEMENT_HOST_SPEEDS_H_

#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/clock.h"

namespace moeserve {

// Averages of one expert host over a few seconds.
struct HostThroughput {
  std::string address;
  double work_per_thread_second = 0;
  double utilization = 0;
  double orchestrator_utilization = 0;  // Of the orchestrators on its machine.
  double load_time_fraction = 0;        // During which blocks were loading.
};

// Estimates how fast the threads of each host are, relative to the median host.
// Machines of one type differ, and the slowest host bounds the whole cluster.
class HostSpeeds {
 public:
  // Starts when a machine is half busy, and then continues until Clear(), so
  // that the speeds of one burst do not persist. Averages each speed over 20 s,
  // ignores small changes and samples during block loads, and forgets hosts
  // that are not in `hosts`.
  void Update(std::span<const HostThroughput> hosts, TimePoint now);
  void Clear() { speeds_.clear(); }

  // Returns 1 for a host that has not been measured.
  double GetSpeed(const std::string& address) const;
  double GetLowestSpeed() const;

 private:
  struct Speed {
    double average = 1;
    double published = 1;
  };

  absl::flat_hash_map<std::string, Speed> speeds_;
  TimePoint update_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_HOST_SPEEDS_H_
