#include "orchestrator/pacing_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "orchestrator/cost_model.h"

namespace moeserve {
namespace {

// Decode passes aim below the gap limit because their times vary.
constexpr double kTargetGapFraction = 0.95;
constexpr double kNearLimitGapFraction = 0.83;
constexpr double kEarlySplitGapFraction = 0.8;
// Leaves time to catch up after the stalls of a network.
constexpr double kRemotePeriodFraction = 0.9;
// Longer periods would save little more.
constexpr double kMaxDecodePeriodSeconds = 0.12;
// If round trips alone take this part of the gap limit, it cannot be met. The
// target is then a multiple of them, so that requests are still served.
constexpr double kMaxNetworkFraction = 0.65;
constexpr double kTargetOverNetworkTime = 2.5;
// The part of the gap limit that a decode pass is always planned to compute.
constexpr double kMinComputeGapFraction = 0.2;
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
// The time of a decode pass beyond its round trips, over its nominal cost.
constexpr double kLocalDecodeFactor = 2;
constexpr double kRemoteDecodeFactor = 5;
// The event loops handle the rows of a cohort serially. Per row and layer, with
// the waits behind prefill messages.
constexpr double kSerialRowSeconds = 2.2e-6;
// A second cohort uses the cores during that serial work. It shortens a pass by
// at least this factor, if both cohorts need at most this part of the CPU time.
constexpr double kMinSplitSpeedup = 1.25;
constexpr double kMaxSplitCpuFraction = 0.5;
// A smaller cohort is left from a split, or many streams are still in prefill.
constexpr double kMinSingleCohortShare = 0.65;
constexpr int kMaxLocalDecodeCohortCount = 3;
constexpr int kMaxRemoteDecodeCohortCount = 12;
constexpr int kTypicalPosition = 1000;
// CostModel takes a single row for decoding.
constexpr int kMinPrefillRowCount = 2;
constexpr double kMatricesPerExpert = 3;

double GetExpertReadSeconds(const ModelConfig& config) {
  return kMatricesPerExpert * config.layer_count * config.expert_count *
         config.hidden_size * config.intermediate_size /
         kNominalMemoryBytesPerSecond;
}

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
      expert_read_seconds_(GetExpertReadSeconds(config)),
      local_prefill_seconds_(std::clamp(expert_read_seconds_,
                                        kMinLocalPrefillSeconds,
                                        kMaxLocalPrefillSeconds)),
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
  if (FromSeconds(kMinSplitSpeedup * mean_decode_seconds_) < GetSplitPassTime())
    single_cohort_limit_.AdvanceTime(decode_cost_, elapsed_seconds);
}

void PacingPolicy::RecordPass(Priority priority, double cohort_cost,
                              double in_flight_cost, Duration pass_time) {
  if (priority == Priority::kUrgent) {
    // The limit is on the mean gap, so single slow passes are no overload.
    const double weight =
        std::min(1.0, cohort_cost / in_flight_cost) / kAveragedPassCount;
    const double sample =
        std::min(ToSeconds(pass_time),
                 kMaxPassSampleFactor * ToSeconds(GetTargetPassTime(priority)));
    mean_decode_seconds_ += (sample - mean_decode_seconds_) *
                            (mean_decode_seconds_ == 0 ? 1 : weight);
    const bool is_single = decode_cohort_count_ == 1 &&
                           cohort_cost > kMinSingleCohortShare * in_flight_cost;
    // Merged cohorts take at most as long as they would one after the other.
    const Duration single_time = decode_cohort_count_ * pass_time;
    if (is_single ||
        (decode_cohort_count_ > 1 && single_time < GetSplitPassTime()))
      single_cohort_limit_.RecordPass(in_flight_cost, single_time,
                                      GetSplitPassTime());
    const bool can_split = is_single && HasCoresForSplit();
    mean_split_seconds_ +=
        (sample / (can_split ? kMinSplitSpeedup : 1) - mean_split_seconds_) *
        (mean_split_seconds_ == 0 ? 1 : weight);
    mean_decode_cost_ += (in_flight_cost - mean_decode_cost_) *
                         (mean_decode_cost_ == 0 ? 1 : weight);
    cohort_cost *= mean_decode_cost_ / in_flight_cost;
    in_flight_cost = mean_decode_cost_;
    pass_time = FromSeconds(mean_split_seconds_);
  }
  // Only the rest of a pass grows with the load.
  const Duration fixed_time =
      std::min(base_network_time_,
               FromSeconds(kMaxFixedPassFraction * ToSeconds(pass_time)));
  const Duration variable_time = pass_time - fixed_time;
  const Duration target_time = GetTargetPassTime(priority) - fixed_time;
  windows_[priority].RecordPass(cohort_cost, in_flight_cost, variable_time,
                                target_time);
  // The network has no priorities, so there prefill can delay decoding.
  if (priority == Priority::kUrgent && IsRemote() &&
      variable_time > target_time && prefill_cost_ > 0) {
    const double prefill_cost =
        std::min(prefill_cost_, windows_.background.size());
    windows_.background.RecordPass(prefill_cost * cohort_cost / in_flight_cost,
                                   prefill_cost, variable_time, target_time);
  }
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

bool PacingPolicy::IsNearGapLimit() const {
  return mean_split_seconds_ >
         kNearLimitGapFraction * ToSeconds(options_.gap_limit);
}

double PacingPolicy::GetPrefillRate() const {
  return GetWindow(Priority::kBackground) /
         ToSeconds(GetTargetPassTime(Priority::kBackground));
}

Duration PacingPolicy::GetDecodePeriod() const {
  const double delay_seconds = prefill_cost_ / GetPrefillRate();
  const double full_period_seconds =
      std::min(kMaxDecodePeriodSeconds,
               (IsRemote() ? kRemotePeriodFraction : kTargetGapFraction) *
                   ToSeconds(options_.gap_limit));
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
  decode_cost_ = decode_cost;
  return decode_cohort_count_ = GetDecodeCohortCount(row_count);
}

double PacingPolicy::GetDecodeComputeSeconds() const {
  return layer_count_ * decode_cost_ / options_.threads.GetWorkerCount();
}

bool PacingPolicy::HasCoresForSplit() const {
  return !IsRemote() && options_.cohort_count == 0 &&
         GetDecodeComputeSeconds() +
                 2 * expert_read_seconds_ / options_.threads.GetWorkerCount() <
             kMaxSplitCpuFraction * ToSeconds(options_.gap_limit);
}

// Unless admission counts on the speedup, the split must precede its refusals.
Duration PacingPolicy::GetSplitPassTime() const {
  return FromSeconds(
      (HasCoresForSplit() ? kTargetGapFraction : kEarlySplitGapFraction) *
      ToSeconds(options_.gap_limit));
}

// As few as fit the gap limit: one cohort computes on one side at a time, and
// on a network its messages also take time in proportion to their size.
int PacingPolicy::GetDecodeCohortCount(int row_count) const {
  if (options_.cohort_count > 0) return options_.cohort_count;
  const double compute_seconds = GetDecodeComputeSeconds();
  const double available_seconds =
      std::max(ToSeconds(GetTargetPassTime(Priority::kUrgent) - network_time_),
               kMinComputeGapFraction * ToSeconds(options_.gap_limit));
  if (IsRemote()) {
    return std::clamp<double>(
        std::ceil(kRemoteDecodeFactor * compute_seconds / available_seconds), 1,
        kMaxRemoteDecodeCohortCount);
  }
  if (decode_cost_ <= single_cohort_limit_.max_cost()) return 1;
  const double pass_seconds = kLocalDecodeFactor * compute_seconds +
                              layer_count_ * row_count * kSerialRowSeconds;
  return std::clamp<double>(std::ceil(pass_seconds / available_seconds),
                            HasCoresForSplit() ? 2 : 1,
                            kMaxLocalDecodeCohortCount);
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
