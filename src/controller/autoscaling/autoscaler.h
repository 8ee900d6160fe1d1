#ifndef MOESERVE_CONTROLLER_AUTOSCALING_AUTOSCALER_H_
#define MOESERVE_CONTROLLER_AUTOSCALING_AUTOSCALER_H_

#include "base/clock.h"
#include "controller/autoscaling/sliding_maximum.h"

namespace moeserve {

// When layers get a warm spare.
enum class SparePolicy {
  kNever,
  // Under load, if the cluster has several machines, if reloading a failed
  // host's blocks would be slow, if a host is slow, or if calls stall. See
  // journal/design/autoscaling.md.
  kAuto,
  kUnderLoad,
};

struct AutoscalerOptions {
  // Hosts are counted so that they are this busy.
  double target_utilization = 0.5;
  int min_host_count = 2;
  // Longer than the idle timeout, so that traffic whose period is near the idle
  // timeout does not change the replica counts.
  Duration scale_down_delay = std::chrono::seconds(75);
  // The cluster is under load from this many concurrent streams.
  double loaded_stream_count = 8;
  SparePolicy spare_policy = SparePolicy::kAuto;
  // SparePolicy::kAuto adds spares above either of these. It first spreads over
  // more hosts, if that makes the reload of one host's blocks fast enough.
  Duration max_reload_time = std::chrono::milliseconds(300);
  double max_stalled_token_fraction =
      0.0025;  // Half of the tail-latency target.
  // Unless the cluster is under load, blocks are released ahead of their idle
  // timeout if one host could reload all resident ones in this time. See
  // journal/design/early-release.md.
  bool enable_early_release = true;
  Duration max_early_reload_time = std::chrono::seconds(1);
};

// Recent averages over the whole cluster.
struct LoadSample {
  bool has_calls = false;  // Tokens have passed through all layers just now.
  double stream_count = 0;
  double token_rate = 0;  // Output tokens per second.
  // The number of average expert hosts that the calls keep busy.
  double busy_host_count = 0;
  // The same if every batch were large. Small batches stream their weights from
  // DRAM, so a busy host can take more calls at little cost.
  double efficient_host_count = 0;
  // The number of hosts that the orchestrators' messages need, whatever their
  // size. Busy time leaves messages out, and stops rising when they saturate.
  double messaging_host_count = 0;
  double stalled_token_fraction = 0;
  double lowest_host_speed = 1;    // Relative to the median host.
  bool has_network_calls = false;  // Some calls leave their machine.
  // Expert hosts are on several machines, and some share one with
  // orchestrators.
  bool has_shared_machines = false;
  // The busy fraction of those orchestrators, averaged over the hosts'
  // machines.
  double orchestrator_utilization = 0;
  int available_host_count = 0;
  // The time that one host needs to load all experts; zero if unknown.
  Duration model_load_time{};
  double resident_copy_count = 0;  // Of all experts.
};

struct ScalingDecision {
  bool operator==(const ScalingDecision&) const = default;

  // The hosts to spread over if they exist. Exceeds `needed_host_count` while
  // the load is unknown, since spreading costs no memory up to one host per
  // layer, and while the hosts' machines are saturated.
  int active_host_count = 0;
  int needed_host_count = 0;
  bool may_replicate = false;
  bool needs_spares = false;
  bool needs_latency_choices = false;  // As in PlacementProblem.
  // False once the traffic has proved light, so that one copy serves it.
  bool avoids_same_machine_calls = false;
};

// Follows a demand upward at once, and downward when its maximum over `delay`
// has fallen clearly. The demand is busy time, which also varies with the speed
// of the machines, so the token rate must have fallen too.
class PeakFollower {
 public:
  explicit PeakFollower(Duration delay)
      : peak_demand_(delay), peak_token_rate_(delay) {}

  // Returns a capacity of at least `demand`.
  double Update(double demand, double token_rate, TimePoint now);

 private:
  SlidingMaximum peak_demand_;
  SlidingMaximum peak_token_rate_;
  double highest_token_rate_ = 0;  // Since the last change of `capacity_`.
  double capacity_ = 0;
};

// Decides how many hosts to use and whether to replicate. Performs no I/O.
class Autoscaler {
 public:
  Autoscaler(const AutoscalerOptions& options, int layer_count);

  ScalingDecision Update(const LoadSample& sample, TimePoint now);

  // Returns whether idle blocks are cheaper to reload than to keep.
  bool ShouldReleaseEarly(const LoadSample& sample, TimePoint now) const;

  // Scales no lower than `decision` for the scale-down delay. A new leader
  // calls this with what its predecessor's placement implies.
  void Adopt(const ScalingDecision& decision, TimePoint now);

 private:
  AutoscalerOptions options_;
  int layer_count_;
  PeakFollower host_demand_;
  PeakFollower busy_host_demand_;
  // Each state holds until its deadline.
  TimePoint traffic_deadline_ = TimePoint::min();
  TimePoint spread_deadline_ = TimePoint::min();
  TimePoint saturation_deadline_ = TimePoint::min();
  TimePoint load_deadline_ = TimePoint::min();
  TimePoint spare_deadline_ = TimePoint::min();
  TimePoint adoption_deadline_ = TimePoint::min();
  int adopted_host_count_ = 0;
  int reload_host_count_ = 0;  // Keeps reloads fast while under load.
  int active_host_count_ = 1;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_AUTOSCALING_AUTOSCALER_H_
