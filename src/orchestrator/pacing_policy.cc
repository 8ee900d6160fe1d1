#include "orchestrator/pacing_policy.h"

#include <algorithm>
#include <cmath>

#include "orchestrator/cost_model.h"

namespace moeserve {
namespace {

// Decode passes aim below the gap limit because their times vary.
constexpr double kTargetGapFraction = 0.92;
// Where round trips alone approach the gap limit, a pass still gets this part
// of it for computing.
constexpr double kMinComputeGapFraction = 0.25;
// The time of a prefill pass without its round trips.
constexpr double kPrefillComputeSeconds = 0.18;
// Decoding is fully paced once prefill is this far behind.
constexpr double kFullPacingDelaySeconds = 0.2;
constexpr int kMinPrefillCohortCount = 2;
// A decode call may wait behind one prefill message on the same connection.
constexpr int kMaxLocalPrefillRowCount = 2048;
constexpr int kMaxRemotePrefillRowCount = 512;
constexpr double kRemoteNetworkFraction = 0.3;
// The time of a decode pass beyond its round trips, over its nominal cost.
constexpr double kLocalDecodeFactor = 1.5;
constexpr double kRemoteDecodeFactor = 5;
constexpr int kTypicalPosition = 1000;

}  // namespace

PacingPolicy::PacingPolicy(const ModelConfig& config,
                           const SchedulerOptions& options)
    : layer_count_(config.layer_count),
      options_(options),
      prefill_row_cost_(CostModel(config).GetTotalCost(kTypicalPosition,
                                                       kTypicalPosition + 2) /
                        2),
      windows_{
          .urgent = {options.threads.count * ToSeconds(options.gap_limit) /
                         layer_count_,
                     CostModel(config).GetDecodeCost(config.context_length)},
          .background = {0.7 * options.threads.count * kPrefillComputeSeconds /
                             layer_count_,
                         64 * prefill_row_cost_}} {}

void PacingPolicy::SetRoundTripTime(Duration round_trip_time) {
  network_time_ = layer_count_ * round_trip_time;
}

void PacingPolicy::RecordPass(Priority priority, double cohort_cost,
                              double in_flight_cost, Duration pass_time) {
  // Only the rest of a pass grows with the load.
  const Duration fixed_time = std::min(network_time_, pass_time * 9 / 10);
  windows_[priority].RecordPass(cohort_cost, in_flight_cost,
                                pass_time - fixed_time,
                                GetTargetPassTime(priority) - fixed_time);
}

Duration PacingPolicy::GetTargetPassTime(Priority priority) const {
  if (priority == Priority::kBackground)
    return network_time_ + FromSeconds(kPrefillComputeSeconds);
  const double gap_limit = ToSeconds(options_.gap_limit);
  return std::max(
      FromSeconds(kTargetGapFraction * gap_limit),
      network_time_ + FromSeconds(kMinComputeGapFraction * gap_limit));
}

double PacingPolicy::GetPrefillRate() const {
  return GetWindow(Priority::kBackground) /
         ToSeconds(GetTargetPassTime(Priority::kBackground));
}

Duration PacingPolicy::GetDecodePeriod(double prefill_cost) const {
  const double delay_seconds = prefill_cost / GetPrefillRate();
  return FromSeconds(std::min(1.0, delay_seconds / kFullPacingDelaySeconds) *
                     kTargetGapFraction * ToSeconds(options_.gap_limit));
}

// As few as fit the gap limit: one cohort computes on one side at a time, and
// on a network its messages also take time in proportion to their size.
int PacingPolicy::GetDecodeCohortCount(double decode_cost) const {
  if (options_.cohort_count > 0) return options_.cohort_count;
  const double compute_seconds =
      layer_count_ * decode_cost / options_.threads.count;
  const double available_seconds =
      ToSeconds(GetTargetPassTime(Priority::kUrgent) - network_time_);
  const bool is_remote = GetNetworkFraction() > kRemoteNetworkFraction;
  return std::clamp<double>(
      std::ceil((is_remote ? kRemoteDecodeFactor : kLocalDecodeFactor) *
                compute_seconds / available_seconds),
      1, is_remote ? 12 : 3);
}

int PacingPolicy::GetPrefillCohortCount() const {
  return kMinPrefillCohortCount +
         GetWindow(Priority::kBackground) /
             (GetMaxPrefillRowCount() * prefill_row_cost_);
}

int PacingPolicy::GetMaxPrefillRowCount() const {
  return GetNetworkFraction() > kRemoteNetworkFraction
             ? kMaxRemotePrefillRowCount
             : kMaxLocalPrefillRowCount;
}

double PacingPolicy::GetNetworkFraction() const {
  return ToSeconds(network_time_) / ToSeconds(options_.gap_limit);
}

}  // namespace moeserve
