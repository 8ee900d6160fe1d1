#include "orchestrator/scheduling/pacing_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "orchestrator/scheduling/cost_model.h"

namespace moeserve {
namespace {

// Decode passes aim below the gap limit because their times vary.
constexpr double kTargetGapFraction = 0.95;
constexpr double kNearLimitGapFraction = 0.83;
// Leaves time to catch up after the stalls of a network.
constexpr double kRemotePeriodFraction = 0.9;
// Longer periods would save little more.
constexpr double kMaxDecodePeriodSeconds = 0.12;
// If round trips alone take this part of the gap limit, it cannot be met. The
// target is then a multiple of them, so that requests are still served.
constexpr double kMaxNetworkFraction = 0.65;
constexpr double kTargetOverNetworkTime = 2.5;
// The base round trip falls at once, and rises with this time constant.
constexpr double kBaseNetworkTimeConstantSeconds = 60;
// The time planned for the last pass of a stream, over the mean.
constexpr double kLastPassFactor = 1.5;
constexpr double kAveragedPassCount = 6;
// Bounds one sample of the mean pass time, relative to the target.
constexpr double kMaxPassSampleFactor = 2;
// The largest part of a pass that is attributed to its round trips.
constexpr double kMaxFixedPassFraction = 0.9;
// The part of the workers' time that the first prefill window assumes.
constexpr double kInitialPrefillFraction = 0.7;
constexpr int kMinPrefillWindowRowCount = 64;
// The time of a prefill pass without its round trips. A longer pass has more
// rows per expert, but leaves less of the first-token limit for queueing. On
// one machine it is the time that one core takes to read all experts, within
// bounds.
constexpr double kRemotePrefillSeconds = 0.18;
constexpr double kMinLocalPrefillSeconds = 0.24;
constexpr double kMaxLocalPrefillSeconds = 0.45;
// The round trip of a prefill message over that of a decode message.
constexpr double kPrefillNetworkFactor = 3;
// Decoding is fully paced once prefill is this far behind.
constexpr double kFullPacingDelaySeconds = 0.1;
constexpr int kMinPrefillCohortCount = 2;
// A decode call may wait behind one prefill message on the same connection.
constexpr int kMaxLocalPrefillRowCount = 2048;
constexpr int kMaxRemotePrefillRowCount = 384;
constexpr auto kMinRemoteRoundTripTime = std::chrono::microseconds(600);
// Admission counts on this much of what PrefillPause can gain. The rest absorbs
// changes of speed.
constexpr double kSustainedPauseSpeedup = 1.12;
// The decode period under severe overload, and the part of the target time that
// passes then take on average.
constexpr double kOverloadPeriodFraction = 0.83;
constexpr double kSustainablePassFraction = 0.72;
constexpr double kLongTermPassCount = 60;
// A longer mean pass limits even a load that fills little of the window, whose
// initial size can be several times the capacity.
constexpr double kMaxUncongestedPassFraction = 0.85;
// Some streams are admitted even if a single one would be too slow.
constexpr double kCongestedMinCostFactor = 0.25;
// The weight of one pass of all prefill cohorts in their mean time.
constexpr double kPrefillTimeGain = 0.7;
constexpr double kMaxPrefillSlowdown = 2.5;
constexpr int kTypicalPosition = 1000;
// CostModel takes a single row for decoding.
constexpr int kMinPrefillRowCount = 2;

// Must be near the capacity, because a CostWindow ignores late passes that fill
// little of it. CostModel omits the reads of the experts, which local experts
// make on the same cores. Few streams read only some experts, hence the floor.
double GetInitialDecodeWindow(const ModelConfig& config,
                              const SchedulerOptions& options) {
  constexpr double kMinRowCpuFraction = 0.3;
  const double cpu_seconds =
      options.threads.GetWorkerCount() * ToSeconds(options.gap_limit);
  if (!options.has_local_experts) return cpu_seconds / config.layer_count;
  return std::max(cpu_seconds - GetExpertReadSeconds(config),
                  kMinRowCpuFraction * cpu_seconds) /
         kLocalDecodeFactor / config.layer_count;
}

}  // namespace

PacingPolicy::PacingPolicy(const ModelConfig& config,
                           const SchedulerOptions& options)
    : layer_count_(config.layer_count),
      options_(options),
      prefill_row_cost_(
          CostModel(config).GetTotalCost(
              kTypicalPosition, kTypicalPosition + kMinPrefillRowCount) /
          kMinPrefillRowCount),
      local_prefill_seconds_(std::clamp(GetExpertReadSeconds(config),
                                        kMinLocalPrefillSeconds,
                                        kMaxLocalPrefillSeconds)),
      split_policy_(config, options),
      windows_{
          .urgent = {GetInitialDecodeWindow(config, options),
                     CostModel(config).GetDecodeCost(config.context_length)},
          .background = {kInitialPrefillFraction *
                             options.threads.GetWorkerCount() *
                             kRemotePrefillSeconds / layer_count_,
                         kMinPrefillWindowRowCount * prefill_row_cost_}} {}

void PacingPolicy::Update(Duration round_trip_time, double prefill_cost,
                          TimePoint now) {
  const double elapsed_seconds =
      ToSeconds(now - std::exchange(update_time_, now));
  network_time_ = options_.has_local_experts ? Duration::zero()
                                             : layer_count_ * round_trip_time;
  if (base_network_time_ == Duration::zero())
    base_network_time_ = network_time_;
  base_network_time_ = std::min(
      network_time_,
      base_network_time_ +
          FromSeconds(ToSeconds(network_time_ - base_network_time_) *
                      std::min(1.0, elapsed_seconds /
                                        kBaseNetworkTimeConstantSeconds)));
  prefill_cost_ = prefill_cost;
  split_policy_.AdvanceTime(elapsed_seconds, FromSeconds(mean_decode_seconds_));
}

void PacingPolicy::SetOverloadSeverity(double severity) {
  overload_severity_ = severity;
  prefill_pause_.set_max_credit(
      FromSeconds(severity * ToSeconds(options_.gap_limit)));
}

void PacingPolicy::RecordPass(Priority priority, double cohort_cost,
                              double in_flight_cost, Duration pass_time,
                              TimePoint now) {
  const double share = std::min(1.0, cohort_cost / in_flight_cost);
  if (priority == Priority::kUrgent) {
    RecordDecodePass(share, in_flight_cost, pass_time, now);
    cohort_cost *= mean_decode_cost_ / in_flight_cost;
    in_flight_cost = mean_decode_cost_;
    pass_time = FromSeconds(mean_attainable_seconds_);
  }
  // Only the rest of a pass grows with the load.
  const Duration fixed_time =
      std::min(base_network_time_,
               FromSeconds(kMaxFixedPassFraction * ToSeconds(pass_time)));
  const Duration variable_time = pass_time - fixed_time;
  const Duration target_time = GetTargetPassTime(priority) - fixed_time;
  windows_[priority].RecordPass(cohort_cost, in_flight_cost, variable_time,
                                target_time);
  RecordRelativeTime(priority, share, in_flight_cost,
                     ToSeconds(variable_time) / ToSeconds(target_time));
  // The network has no priorities, so there prefill can delay decoding.
  if (priority == Priority::kUrgent && IsRemote() &&
      variable_time > target_time && prefill_cost_ > 0) {
    const double prefill_cost =
        std::min(prefill_cost_, windows_.background.size());
    windows_.background.RecordPass(prefill_cost * cohort_cost / in_flight_cost,
                                   prefill_cost, variable_time, target_time);
  }
}

void PacingPolicy::RecordDecodePass(double share, double in_flight_cost,
                                    Duration pass_time, TimePoint now) {
  const Duration target_time = GetTargetPassTime(Priority::kUrgent);
  const Duration unpaused_time =
      prefill_pause_.EstimateUnpausedTime(pass_time, now);
  const bool can_pause = !IsRemote() && prefill_cost_ > 0;
  prefill_pause_.RecordPass(
      share, can_pause ? pass_time - target_time : -target_time, now);
  split_policy_.RecordPass(share, in_flight_cost, unpaused_time);

  // The limit is on the mean gap, so single slow passes are no overload.
  const auto add_sample = [share](double& mean, double sample) {
    mean += (sample - mean) * (mean == 0 ? 1 : share / kAveragedPassCount);
  };
  const double max_seconds = kMaxPassSampleFactor * ToSeconds(target_time);
  const double speedup = split_policy_.GetSplitSpeedup(share) *
                         (can_pause ? kSustainedPauseSpeedup : 1);
  add_sample(mean_decode_seconds_, std::min(ToSeconds(pass_time), max_seconds));
  add_sample(mean_attainable_seconds_,
             std::min(ToSeconds(unpaused_time), max_seconds) / speedup);
  add_sample(mean_decode_cost_, in_flight_cost);
}

void PacingPolicy::RecordRelativeTime(Priority priority, double share,
                                      double in_flight_cost,
                                      double relative_time) {
  if (priority == Priority::kUrgent) {
    const double weight = share / kLongTermPassCount;
    long_term_decode_cost_ =
        std::lerp(long_term_decode_cost_, in_flight_cost, weight);
    long_term_relative_time_ =
        std::lerp(long_term_relative_time_, relative_time, weight);
    is_decode_congested_ =
        long_term_relative_time_ > kMaxUncongestedPassFraction ||
        (is_decode_congested_ && overload_severity_ > 0);
    return;
  }
  const bool is_loaded =
      in_flight_cost > windows_.background.GetMinCongestedCost();
  prefill_relative_time_ =
      std::lerp(prefill_relative_time_,
                is_loaded ? std::min(relative_time, kMaxPrefillSlowdown) : 1,
                kPrefillTimeGain * share);
}

Duration PacingPolicy::GetTargetPassTime(Priority priority) const {
  if (priority == Priority::kBackground) {
    return FromSeconds(
        kPrefillNetworkFactor * ToSeconds(base_network_time_) +
        (IsRemote() ? kRemotePrefillSeconds : local_prefill_seconds_));
  }
  const double gap_limit = ToSeconds(options_.gap_limit);
  const double network_seconds = ToSeconds(base_network_time_);
  return FromSeconds(network_seconds > kMaxNetworkFraction * gap_limit
                         ? kTargetOverNetworkTime * network_seconds
                         : kTargetGapFraction * gap_limit);
}

double PacingPolicy::GetSustainableDecodeCost() const {
  if (long_term_relative_time_ == 0) return windows_.urgent.size();
  const double min_cost = windows_.urgent.GetMinCongestedCost() *
                          (is_decode_congested_ ? kCongestedMinCostFactor : 1);
  return std::max(min_cost, kSustainablePassFraction * long_term_decode_cost_ /
                                long_term_relative_time_);
}

bool PacingPolicy::IsNearGapLimit() const {
  return mean_attainable_seconds_ >
         kNearLimitGapFraction * ToSeconds(options_.gap_limit);
}

double PacingPolicy::GetPrefillRate() const {
  return GetWindow(Priority::kBackground) /
         ToSeconds(GetTargetPassTime(Priority::kBackground));
}

double PacingPolicy::GetPrefillSlowdown() const {
  return std::max(1.0, prefill_relative_time_);
}

Duration PacingPolicy::GetDecodePeriod() const {
  const double delay_seconds = prefill_cost_ / GetPrefillRate();
  const double period_fraction =
      std::lerp(IsRemote() ? kRemotePeriodFraction : kTargetGapFraction,
                kOverloadPeriodFraction, overload_severity_);
  const double full_period_seconds = std::min(
      kMaxDecodePeriodSeconds, period_fraction * ToSeconds(options_.gap_limit));
  return FromSeconds(std::min(1.0, delay_seconds / kFullPacingDelaySeconds) *
                     full_period_seconds);
}

TimePoint PacingPolicy::GetLatestPacingTime(int token_count, TimePoint deadline,
                                            TimePoint now) const {
  const Duration pass_time = FromSeconds(mean_decode_seconds_);
  if (now + token_count * pass_time > deadline) return TimePoint::max();
  const Duration period = GetDecodePeriod();
  const Duration last_pass_time =
      FromSeconds(kLastPassFactor * mean_decode_seconds_);
  return std::max(now - period,
                  deadline - last_pass_time - token_count * period);
}

int PacingPolicy::ChooseDecodeCohortCount(double decode_cost, int row_count) {
  return split_policy_.ChooseCohortCount(
      decode_cost, row_count,
      GetTargetPassTime(Priority::kUrgent) - network_time_, IsRemote());
}

int PacingPolicy::GetPrefillCohortCount() const {
  return kMinPrefillCohortCount +
         GetWindow(Priority::kBackground) /
             (GetMaxPrefillRowCount() * prefill_row_cost_);
}

int PacingPolicy::GetMaxPrefillRowCount() const {
  return IsRemote() ? kMaxRemotePrefillRowCount : kMaxLocalPrefillRowCount;
}

bool PacingPolicy::IsRemote() const {
  return base_network_time_ > kMinRemoteRoundTripTime * layer_count_;
}

}  // namespace moeserve
