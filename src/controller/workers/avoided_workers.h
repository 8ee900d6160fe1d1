#ifndef MOESERVE_CONTROLLER_WORKERS_AVOIDED_WORKERS_H_
#define MOESERVE_CONTROLLER_WORKERS_AVOIDED_WORKERS_H_

#include <map>
#include <string>

#include "controller/membership.h"

namespace moeserve {

// The machines whose orchestrators have got no sessions from most gateways for
// kMinAvoidanceTime, and so add no capacity. Performs no I/O.
class AvoidedWorkers {
 public:
  // Longer than a reconnection or a burst of slow passes.
  static constexpr std::chrono::seconds kMinAvoidanceTime{10};

  void Update(const Membership& membership, TimePoint now);

  bool Contains(const std::string& machine) const;

 private:
  std::map<std::string, TimePoint> start_times_;  // By machine.
  TimePoint update_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_AVOIDED_WORKERS_H_
