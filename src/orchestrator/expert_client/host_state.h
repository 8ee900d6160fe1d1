#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_STATE_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_STATE_H_

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/priority.h"
#include "orchestrator/expert_client/host_slowdown.h"
#include "orchestrator/expert_client/liveness_monitor.h"
#include "orchestrator/expert_client/load_time_meter.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// What a host said about one layer in its last reply.
struct LayerResidency {
  ExpertMask GetFailedExperts(TimePoint now) const {
    return now - reply_time < kLoadFailureTimeout ? failed_experts : 0;
  }

  ExpertMask warm_experts = 0;
  ExpertMask failed_experts = 0;
  TimePoint reply_time;
};

// What one orchestrator knows about an expert host.
struct HostState {
  HostState(int layer_count, Duration suspect_timeout)
      : liveness(suspect_timeout),
        residency(layer_count),
        row_deficits(layer_count) {}

  bool IsResponsive() const { return is_connected && !liveness.IsSuspected(); }

  // Returns the experts that the host is expected to serve within the call
  // timeout. It gets the others only if no other host can serve them.
  ExpertMask GetAvailableExperts(int layer) const {
    if (timed_out_call_count > 0) return 0;
    const bool has_slow_loads =
        timed_out_load_count > 0 ||
        (slow_disk_end_time && Clock::now() < *slow_disk_end_time);
    return has_slow_loads ? residency[layer].warm_experts : kAllExperts;
  }

  std::string address;
  std::string machine;
  bool is_same_machine = false;  // `machine` is the orchestrator's.
  bool is_local = false;         // As Connection::is_local().
  int thread_count = 1;
  bool is_connected = false;
  // Until then, rows wait for the first connection instead of waking the same
  // blocks on another host.
  TimePoint connect_deadline;
  int outstanding_call_count = 0;
  // Outstanding calls past the call timeout: those that wait on a load, and the
  // others.
  int timed_out_load_count = 0;
  int timed_out_call_count = 0;
  LoadTimeMeter load_time_meter;
  // Set when another host has loaded an expert much faster.
  std::optional<TimePoint> slow_disk_end_time;
  Duration network_time{};  // Of the last urgent call.
  LivenessMonitor liveness;
  ByPriority<HostSlowdown> slowdowns;
  std::vector<LayerResidency> residency;  // By layer.
  // By layer: the deficit counter of the weighted round robin, in rows.
  std::vector<ByPriority<double>> row_deficits;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_STATE_H_
