#ifndef MOESERVE_CONTROLLER_TRAFFIC_WINDOW_H_
#define MOESERVE_CONTROLLER_TRAFFIC_WINDOW_H_

#include <map>
#include <string>
#include <vector>

#include "controller/membership.h"
#include "protocol/cluster/summary.pb.h"

namespace moeserve {

// Turns the gateways' cumulative counters into rates over the last 5 to 10 s.
// Differences are taken per process, so a gateway that joins, restarts or
// fails causes no spike. Performs no I/O.
class TrafficWindow {
 public:
  // `membership` must outlive the window.
  explicit TrafficWindow(const Membership& membership)
      : membership_(membership) {}

  // Call it a few times per second.
  void UpdateSnapshots();

  // Fills all fields except the latency limits.
  wire::TrafficSummary SummarizeTraffic() const;
  // Returns the tenants that have a stream or a positive rate, by name.
  std::vector<wire::TenantSummary> SummarizeTenants() const;

 private:
  struct Snapshots {
    wire::Heartbeat window_start;
    wire::Heartbeat next_window_start;
  };

  // One gateway's heartbeats at both ends of its window.
  struct Interval {
    const wire::Heartbeat& start;
    const wire::Heartbeat& end;
    double seconds;
  };

  std::vector<Interval> ListIntervals() const;

  const Membership& membership_;
  std::map<std::string, Snapshots> snapshots_;  // By gateway address.
  bool is_complete_ = false;  // All gateways have once had a full window.
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_TRAFFIC_WINDOW_H_
