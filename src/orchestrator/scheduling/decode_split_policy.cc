#include "orchestrator/scheduling/decode_split_policy.h"

#include <algorithm>
#include <cmath>

#include "orchestrator/scheduling/cost_model.h"

namespace moeserve {
namespace {

constexpr double kLateSplitGapFraction = 0.95;
constexpr double kEarlySplitGapFraction = 0.8;
// The part of the gap limit that a pass is always planned to compute.
constexpr double kMinComputeGapFraction = 0.2;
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

}  // namespace

DecodeSplitPolicy::DecodeSplitPolicy(const ModelConfig& config,
                                     const SchedulerOptions& options)
    : layer_count_(config.layer_count),
      worker_count_(options.threads.GetWorkerCount()),
      fixed_cohort_count_(options.cohort_count),
      gap_limit_seconds_(ToSeconds(options.gap_limit)),
      expert_read_seconds_(GetExpertReadSeconds(config)) {}

int DecodeSplitPolicy::ChooseCohortCount(double decode_cost, int row_count,
                                         Duration available_time,
                                         bool is_remote) {
  decode_cost_ = decode_cost;
  is_remote_ = is_remote;
  return cohort_count_ = ComputeCohortCount(row_count, available_time);
}

void DecodeSplitPolicy::RecordPass(double share, double decode_cost,
                                   Duration pass_time) {
  // Merged cohorts take at most as long as they would one after the other.
  const Duration single_time = cohort_count_ * pass_time;
  if (IsSingleCohort(share) ||
      (cohort_count_ > 1 && single_time < GetSplitPassTime()))
    single_cohort_limit_.RecordPass(decode_cost, single_time,
                                    GetSplitPassTime());
}

void DecodeSplitPolicy::AdvanceTime(double elapsed_seconds,
                                    Duration mean_pass_time) {
  if (kMinSplitSpeedup * mean_pass_time < GetSplitPassTime())
    single_cohort_limit_.AdvanceTime(decode_cost_, elapsed_seconds);
}

double DecodeSplitPolicy::GetSplitSpeedup(double share) const {
  return IsSingleCohort(share) && HasCoresForSplit() ? kMinSplitSpeedup : 1;
}

int DecodeSplitPolicy::ComputeCohortCount(int row_count,
                                          Duration available_time) const {
  if (fixed_cohort_count_ > 0) return fixed_cohort_count_;
  const double available_seconds = std::max(
      ToSeconds(available_time), kMinComputeGapFraction * gap_limit_seconds_);
  if (is_remote_) {
    return std::clamp<double>(
        std::ceil(kRemoteDecodeFactor * GetComputeSeconds() /
                  available_seconds),
        1, kMaxRemoteDecodeCohortCount);
  }
  if (decode_cost_ <= single_cohort_limit_.max_cost()) return 1;
  const double pass_seconds = kLocalDecodeFactor * GetComputeSeconds() +
                              layer_count_ * row_count * kSerialRowSeconds;
  return std::clamp<double>(std::ceil(pass_seconds / available_seconds),
                            HasCoresForSplit() ? 2 : 1,
                            kMaxLocalDecodeCohortCount);
}

bool DecodeSplitPolicy::IsSingleCohort(double share) const {
  return cohort_count_ == 1 && share > kMinSingleCohortShare;
}

double DecodeSplitPolicy::GetComputeSeconds() const {
  return layer_count_ * decode_cost_ / worker_count_;
}

bool DecodeSplitPolicy::HasCoresForSplit() const {
  return !is_remote_ && fixed_cohort_count_ == 0 &&
         GetComputeSeconds() + 2 * expert_read_seconds_ / worker_count_ <
             kMaxSplitCpuFraction * gap_limit_seconds_;
}

// Unless admission counts on the speedup, the split must precede its refusals.
Duration DecodeSplitPolicy::GetSplitPassTime() const {
  return FromSeconds(
      (HasCoresForSplit() ? kLateSplitGapFraction : kEarlySplitGapFraction) *
      gap_limit_seconds_);
}

}  // namespace moeserve
