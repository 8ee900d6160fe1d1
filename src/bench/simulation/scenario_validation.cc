#include "bench/simulation/scenario_validation.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "model/tensor_specs.h"

namespace moeserve::simulation {
namespace {

constexpr double kMaxSeconds = 86400;
constexpr double kMaxCount = 100000;
constexpr double kMaxBytes = 1e12;

absl::Status CheckRange(const char* name, double value, double min,
                        double max) {
  if (value >= min && value <= max) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} must be in [{}, {}]; got {}", name, min, max, value));
}

absl::Status ValidateCluster(const ClusterOptions& cluster,
                             const ModelConfig& config) {
  if (const size_t budget = cluster.expert_host.memory_budget; budget > 0) {
    RETURN_IF_ERROR(CheckRange(
        "memory_budget", budget,
        config.expert_count * GetExpertTensorByteSize(config), kMaxBytes));
  }
  RETURN_IF_ERROR(CheckRange("spare_core_count", cluster.spare_core_count, 0,
                             cluster.core_count - 1));
  RETURN_IF_ERROR(CheckRange("initial_worker_count",
                             cluster.initial_worker_count, 0,
                             cluster.layout == Layout::kBothRoles
                                 ? std::max(cluster.GetWorkerCount(), 0)
                                 : 0));
  if (cluster.layout == Layout::kOneMachine) return absl::OkStatus();
  const int min_worker_count = cluster.layout == Layout::kBothRoles ? 1 : 2;
  RETURN_IF_ERROR(CheckRange("machine_count", cluster.machine_count,
                             min_worker_count + cluster.gateway_count + 1,
                             kMaxCount));
  RETURN_IF_ERROR(CheckRange("orchestrator_count", cluster.orchestrator_count,
                             0, cluster.GetWorkerCount() - 1));
  return absl::OkStatus();
}

absl::Status ValidateTraffic(const TrafficOptions& traffic,
                             const ModelConfig& config) {
  double previous_start_s = 0;
  for (const RateStep& step : traffic.rate_steps) {
    RETURN_IF_ERROR(CheckRange("start_s of a rate step", step.start_s,
                               previous_start_s, kMaxSeconds));
    RETURN_IF_ERROR(CheckRange("rate of a rate step", step.rate, 0, kMaxCount));
    previous_start_s = step.start_s;
  }
  for (const Flood& flood : traffic.floods) {
    RETURN_IF_ERROR(
        CheckRange("start_s of a flood", flood.start_s, 0, kMaxSeconds));
    RETURN_IF_ERROR(CheckRange("rate of a flood", flood.rate, 0.01, kMaxCount));
    RETURN_IF_ERROR(CheckRange("request_count of a flood", flood.request_count,
                               1, kMaxCount));
    RETURN_IF_ERROR(CheckRange("prompt_length of a flood", flood.prompt_length,
                               1, config.context_length - 1));
    RETURN_IF_ERROR(CheckRange("max_tokens of a flood", flood.max_tokens, 1,
                               config.context_length - flood.prompt_length));
    RETURN_IF_ERROR(
        CheckRange("prompt_count of a flood", flood.prompt_count, 1, 2048));
  }
  for (const WeightedTenant& tenant : traffic.weighted_tenants) {
    RETURN_IF_ERROR(
        CheckRange("rate of a tenant", tenant.rate, 0.01, kMaxCount));
    RETURN_IF_ERROR(
        CheckRange("weight of a tenant", tenant.weight, 0.01, kMaxCount));
  }
  return absl::OkStatus();
}

absl::Status ValidateSlowdown(const Slowdown& slowdown, int last_worker_index) {
  RETURN_IF_ERROR(CheckRange("worker_index of a slowdown",
                             slowdown.worker_index, 0, last_worker_index));
  RETURN_IF_ERROR(
      CheckRange("speed_factor of a slowdown", slowdown.speed_factor, 0.01, 1));
  RETURN_IF_ERROR(CheckRange("added_round_trip_s of a slowdown",
                             slowdown.added_round_trip_s, 0, 10));
  RETURN_IF_ERROR(
      CheckRange("start_s of a slowdown", slowdown.start_s, 0, kMaxSeconds));
  return CheckRange("duration_s of a slowdown", slowdown.duration_s, 0,
                    kMaxSeconds);
}

absl::Status ValidatePartition(const Partition& partition,
                               int last_worker_index) {
  RETURN_IF_ERROR(CheckRange("worker_index of a partition",
                             partition.worker_index, 0, last_worker_index));
  RETURN_IF_ERROR(
      CheckRange("start_s of a partition", partition.start_s, 0, kMaxSeconds));
  return CheckRange("duration_s of a partition", partition.duration_s, 0,
                    kMaxSeconds);
}

absl::Status ValidateDiskSlowdown(const DiskSlowdown& slowdown,
                                  int last_worker_index) {
  RETURN_IF_ERROR(CheckRange("worker_index of a disk slowdown",
                             slowdown.worker_index, 0, last_worker_index));
  RETURN_IF_ERROR(CheckRange("time_factor of a disk slowdown",
                             slowdown.time_factor, 1,
                             DiskSlowdown::kHungFactor));
  RETURN_IF_ERROR(CheckRange("start_s of a disk slowdown", slowdown.start_s, 0,
                             kMaxSeconds));
  return CheckRange("duration_s of a disk slowdown", slowdown.duration_s, 0,
                    kMaxSeconds);
}

}  // namespace

absl::Status ValidateScenario(const Scenario& scenario,
                              const ModelConfig& config) {
  RETURN_IF_ERROR(ValidateCluster(scenario.cluster, config));
  RETURN_IF_ERROR(ValidateTraffic(scenario.traffic, config));
  const int last_worker_index = scenario.cluster.GetWorkerCount() - 1;
  for (const StealTime& steal : scenario.steal_times) {
    RETURN_IF_ERROR(CheckRange("worker_index of steal time", steal.worker_index,
                               StealTime::kAllWorkers, last_worker_index));
    RETURN_IF_ERROR(
        CheckRange("fraction of steal time", steal.fraction, 1e-4, 0.9));
    RETURN_IF_ERROR(
        CheckRange("burst_s of steal time", steal.burst_s, 1e-5, 10));
    RETURN_IF_ERROR(CheckRange("start_s of steal time", steal.start_s,
                               -kMaxSeconds, kMaxSeconds));
    RETURN_IF_ERROR(CheckRange("duration_s of steal time", steal.duration_s, 0,
                               2 * kMaxSeconds));
  }
  for (const Stall& stall : scenario.stalls) {
    RETURN_IF_ERROR(CheckRange("worker_index of a stall", stall.worker_index, 0,
                               last_worker_index));
    RETURN_IF_ERROR(
        CheckRange("period_s of a stall", stall.period_s, 1e-3, kMaxSeconds));
    RETURN_IF_ERROR(CheckRange("duration_s of a stall", stall.duration_s, 0,
                               stall.period_s));
  }
  for (const WorkerLoss& loss : scenario.worker_losses) {
    RETURN_IF_ERROR(CheckRange("worker_index of a loss", loss.worker_index, 0,
                               last_worker_index));
    RETURN_IF_ERROR(
        CheckRange("time_s of a loss", loss.time_s, 0, kMaxSeconds));
    RETURN_IF_ERROR(
        CheckRange("duration_s of a pause", loss.duration_s, 0, kMaxSeconds));
  }
  for (const Slowdown& slowdown : scenario.slowdowns)
    RETURN_IF_ERROR(ValidateSlowdown(slowdown, last_worker_index));
  for (const Partition& partition : scenario.partitions)
    RETURN_IF_ERROR(ValidatePartition(partition, last_worker_index));
  for (const DiskSlowdown& slowdown : scenario.disk_slowdowns)
    RETURN_IF_ERROR(ValidateDiskSlowdown(slowdown, last_worker_index));
  return absl::OkStatus();
}

}  // namespace moeserve::simulation
