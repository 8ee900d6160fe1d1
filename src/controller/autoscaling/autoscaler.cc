#include "controller/autoscaling/autoscaler.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

// A new capacity is this multiple of the demand, so noise causes no next step.
constexpr double kHeadroom = 1.15;
constexpr double kScaleDownFraction = 0.7;
constexpr double kScaleDownTokenFraction = 0.8;
// Machines this busy delay calls enough to limit the traffic, so their load
// understates the demand.
constexpr double kSaturatedUtilization = 0.7;
// Orchestrators need spares to route around a host that is slower than this.
constexpr double kMinHealthyHostSpeed = 0.5;
// An orchestrator needs a replica and a spare, both on other machines.
constexpr int kMinSharedMachineCount = 3;

int CeilToInt(double value) { return static_cast<int>(std::ceil(value)); }

}  // namespace

double PeakFollower::Update(double demand, double token_rate, TimePoint now) {
  const double peak = peak_demand_.AddValue(demand, now);
  const double peak_token_rate = peak_token_rate_.AddValue(token_rate, now);
  highest_token_rate_ = std::max(highest_token_rate_, token_rate);
  if (peak > capacity_ ||
      (peak < kScaleDownFraction * capacity_ &&
       peak_token_rate <= kScaleDownTokenFraction * highest_token_rate_)) {
    highest_token_rate_ = peak_token_rate;
    capacity_ = kHeadroom * peak;
  }
  return capacity_;
}

Autoscaler::Autoscaler(const AutoscalerOptions& options, int layer_count)
    : options_(options),
      layer_count_(layer_count),
      host_demand_(options.scale_down_delay),
      busy_host_demand_(options.scale_down_delay) {}

ScalingDecision Autoscaler::Update(const LoadSample& sample, TimePoint now) {
  const TimePoint deadline = now + options_.scale_down_delay;
  const double target = options_.target_utilization;
  // Up to one host per layer, more hosts cut latency for free. Beyond that they
  // need replicas and shrink the batches, so only efficient work counts.
  const double host_demand = std::max(std::min(sample.busy_host_count / target,
                                               layer_count_ / kHeadroom - 1e-9),
                                      sample.efficient_host_count / target);
  const int min_host_count = options_.min_host_count;

  ScalingDecision decision;
  decision.needed_host_count = std::max(
      CeilToInt(host_demand_.Update(host_demand, sample.token_rate, now)),
      min_host_count);

  if (now >= traffic_deadline_) spread_deadline_ = deadline;
  // Orchestrators are on all of their machines, so a host has only the
  // remainder.
  const double max_host_utilization =
      std::max(kSaturatedUtilization, target) - sample.orchestrator_utilization;
  if (sample.busy_host_count > max_host_utilization * active_host_count_) {
    saturation_deadline_ = deadline;
  }
  if (sample.has_calls) traffic_deadline_ = deadline;
  if (now >= load_deadline_) reload_host_count_ = 0;
  if (sample.has_calls &&
      (sample.stream_count >= options_.loaded_stream_count ||
       host_demand > layer_count_)) {
    load_deadline_ = deadline;
    const double reload_host_count =
        std::ceil(ToSeconds(sample.model_load_time) /
                  ToSeconds(options_.max_reload_time));
    if (options_.spare_policy == SparePolicy::kUnderLoad ||
        sample.has_network_calls || sample.has_shared_machines ||
        sample.lowest_host_speed < kMinHealthyHostSpeed ||
        sample.stalled_token_fraction > options_.max_stalled_token_fraction ||
        reload_host_count >
            std::min(sample.available_host_count, layer_count_)) {
      spare_deadline_ = deadline;
    } else {
      reload_host_count_ = std::max<int>(reload_host_count_, reload_host_count);
    }
  }

  decision.may_replicate = now < load_deadline_;
  decision.needs_spares =
      now < spare_deadline_ && options_.spare_policy != SparePolicy::kNever;
  decision.needs_latency_choices =
      decision.needs_spares && sample.has_network_calls;
  decision.avoids_same_machine_calls =
      sample.has_shared_machines &&
      options_.spare_policy != SparePolicy::kNever &&
      (now < spread_deadline_ || decision.needs_spares);

  // Whatever the batch size, no host stays unused while the machines in use are
  // above the target.
  const double busy_host_demand = std::min<double>(
      std::max(sample.busy_host_count /
                   std::max(target - sample.orchestrator_utilization, 1e-9),
               decision.may_replicate && sample.has_network_calls
                   ? sample.messaging_host_count
                   : 0),
      sample.available_host_count);
  active_host_count_ =
      std::max({decision.needed_host_count,
                CeilToInt(busy_host_demand_.Update(busy_host_demand,
                                                   sample.token_rate, now)),
                reload_host_count_,
                decision.needs_spares && sample.has_shared_machines
                    ? kMinSharedMachineCount
                    : 0,
                now < spread_deadline_ ? layer_count_ : 0,
                now < saturation_deadline_ ? sample.available_host_count : 0,
                now < adoption_deadline_ ? adopted_host_count_ : 0});
  decision.active_host_count = active_host_count_;
  return decision;
}

bool Autoscaler::ShouldReleaseEarly(const LoadSample& sample,
                                    TimePoint now) const {
  return options_.enable_early_release && now >= load_deadline_ &&
         sample.model_load_time > Duration::zero() &&
         sample.resident_copy_count * sample.model_load_time <=
             options_.max_early_reload_time;
}

void Autoscaler::Adopt(const ScalingDecision& decision, TimePoint now) {
  const TimePoint deadline = now + options_.scale_down_delay;
  adopted_host_count_ = decision.active_host_count;
  active_host_count_ = std::max(decision.active_host_count, 1);
  adoption_deadline_ = deadline;
  traffic_deadline_ = deadline;
  spread_deadline_ = now;
  if (decision.may_replicate) load_deadline_ = deadline;
  if (decision.needs_spares) spare_deadline_ = deadline;
}

}  // namespace moeserve
