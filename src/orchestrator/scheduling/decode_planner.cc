#include "orchestrator/scheduling/decode_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/latency_limits.h"

namespace moeserve {
namespace {

// The fraction by which another cohort must shorten a pass. Its calls and
// weight reads load the cluster, which lengthens all passes by nearly as much.
constexpr double kMinSplitGain = 0.03;
// Cohorts merge only below this part of the gain that a split needs.
constexpr double kMergeGainFactor = 0.6;
// The margin below the planned pass at which cohorts merge, over the headroom.
// Between machines a merged pass is often longer than predicted, and each split
// and merge delays streams by up to a pass.
constexpr double kLocalMergeMargin = 0.5;
constexpr double kRemoteMergeMargin = 1.5;
// A cohort's rows over an equal share of the streams, at most. A larger cohort
// is slower, so more new streams join it, and it would keep growing.
constexpr double kMaxCohortShare = 1.08;
// A planned gap over the gap limit, at most. The p99 gap may be twice the
// limit.
constexpr double kMaxGapFactor = 1.25;
// Tokens in which a late stream is planned to catch up, with more cohorts.
constexpr int kCatchUpTokenCount = 8;
// The gaps by which a stream may be behind its limit without counting as late.
// Its first gap includes the wait for a cohort.
constexpr double kToleratedDelayGapCount = 0.25;
// The least fraction of the gap limit that `headroom` applies to.
constexpr double kMinHeadroomBase = 0.6;
// The part of that headroom that a burst may use.
constexpr double kUsableHeadroomFraction = 0.6;
// Round trips between shared machines often rise by more than this fraction
// within a stream's time, so streams run ahead by as much if they can.
constexpr double kNetworkDriftFraction = 0.3;
// The time that prompts may take from large tenants, over that of all streams.
constexpr double kPromptOverStreamTime = 2;
// Two full contexts. A tenant with more prompt tokens waiting is overloading
// the queue, so no stream is slowed for them.
constexpr int kMaxSmallBacklogTokenCount = 8192;
// One full context. An overload limits waits, and so the backlog of a flood.
constexpr int kMaxSmallOverloadBacklogTokenCount = 4096;
// The range of pass times in which one pass fits kMaxTokenGap and two may not.
constexpr Duration kMinSlowPassTime = kMaxTokenGap * 4 / 10;
constexpr Duration kMaxSlowPassTime = kMaxTokenGap * 9 / 10;

}  // namespace

DecodePlanner::DecodePlanner(const CostModel& cost_model,
                             const FairQueue& fair_queue,
                             const SchedulerOptions& options)
    : cost_model_(cost_model), fair_queue_(fair_queue), options_(options) {}

// If round trips alone exceed the limit, refusing requests would gain nothing.
// The cluster's own traffic can also lengthen them that much, so idle ones must
// exceed it too, or refusals must have failed to shorten them. See
// journal/design/cohort-feedback.md.
double DecodePlanner::GetGapLimitSeconds() const {
  const double limit_seconds = ToSeconds(options_.gap_limit);
  return cost_model_.GetPersistentNetworkSeconds() > limit_seconds
             ? 3 * cost_model_.GetMinNetworkSeconds()
             : limit_seconds;
}

double DecodePlanner::GetPeriodSeconds() const {
  return (1 - options_.headroom) * GetGapLimitSeconds();
}

double DecodePlanner::GetDriftSeconds() const {
  return cost_model_.HasLocalExperts() || is_overloaded_
             ? 0
             : kNetworkDriftFraction * cost_model_.GetMinNetworkSeconds();
}

double DecodePlanner::GetMinShareSeconds() const {
  return kMinShareFraction * GetPeriodSeconds();
}

// Routing concentrates a tenant's streams on few orchestrators, which must not
// count against the tenant.
bool DecodePlanner::IsAboveMinShare(const TenantAccount& account,
                                    RowLoad tenant_load,
                                    RowLoad total_load) const {
  const auto fraction = stream_fractions_.find(&account);
  const double concentration =
      fraction == stream_fractions_.end()
          ? 1
          : tenant_load.row_count / total_load.row_count / fraction->second;
  return cost_model_.GetMarginalSeconds(Priority::kUrgent, tenant_load) >
         std::max(1.0, concentration) * GetMinShareSeconds();
}

void DecodePlanner::SetNextDeadline(Sequence& sequence, TimePoint now) const {
  const SequenceRequest& request = sequence.request;
  const double period_seconds = GetPeriodSeconds() - GetDriftSeconds();
  if (sequence.decode_load.empty()) {
    sequence.gap_slack = {};
    // A new stream may wait for the next cohort, if half of its remaining
    // tokens can recover that time.
    const int token_count =
        request.GetMaxPositionCount() - sequence.scheduled_count;
    sequence.mean_gap_deadline =
        now + FromSeconds(std::min(1.0, options_.headroom * token_count / 2) *
                          period_seconds);
  }
  // A stream that has missed the longest gap hurries the others only briefly.
  sequence.mean_gap_deadline =
      std::max(sequence.mean_gap_deadline + FromSeconds(period_seconds),
               now - kMaxTokenGap);
  const bool is_paced =
      sequence.tokens.size() >=
      request.generation.prompt.size() + request.unpaced_token_count;
  const Duration max_gap = std::min(
      kMaxTokenGap / 2, FromSeconds(kMaxGapFactor * GetGapLimitSeconds()));
  sequence.deadline =
      std::min(sequence.mean_gap_deadline, is_paced ? now + max_gap : now);
}

void DecodePlanner::AddSequence(std::shared_ptr<Sequence> sequence,
                                TimePoint now) {
  const Duration gap = now - std::exchange(sequence->last_token_time, now);
  sequence->gap_slack = std::max<Duration>(
      -kMaxTokenGap,
      sequence->gap_slack + FromSeconds(GetGapLimitSeconds()) - gap);
  SetNextDeadline(*sequence, now);
  const SequenceRequest& request = sequence->request;
  if (sequence->decode_load.empty() && request.tenant_stream_fraction > 0)
    stream_fractions_[sequence->account.get()] = request.tenant_stream_fraction;
  SetDecodeLoad(*sequence, sequence->GetUnscheduledLoad());
  earliest_deadline_ = std::min(earliest_deadline_, sequence->deadline);
  queue_.push_back(std::move(sequence));
}

void DecodePlanner::RemoveSequence(Sequence& sequence) {
  SetDecodeLoad(sequence, {});
  if (sequence.account->decode_load.empty())
    stream_fractions_.erase(sequence.account.get());
}

void DecodePlanner::SetDecodeLoad(Sequence& sequence, RowLoad load) {
  for (RowLoad* sum : {&sequence.account->decode_load, &load_}) {
    *sum -= sequence.decode_load;
    *sum += load;
  }
  sequence.decode_load = load;
}

DecodePlan DecodePlanner::DivideLoad(RowLoad load, int cohort_count) const {
  const RowLoad cohort = load * (1.0 / cohort_count);
  const double busy_seconds =
      cohort_count * cost_model_.GetBusySeconds(Priority::kUrgent, cohort);
  return {cohort_count,
          std::max(busy_seconds,
                   cost_model_.PredictPassSeconds(Priority::kUrgent, cohort)),
          busy_seconds};
}

// Fewer cohorts read the experts less often, and more overlap their waits.
DecodePlan DecodePlanner::MakePlan(RowLoad load, double max_pass_seconds,
                                   double gain_factor) const {
  DecodePlan plan = DivideLoad(load, 1);
  // On one machine, a cohort at each host and one in attention use every core.
  const double max_count =
      cost_model_.HasLocalExperts()
          ? std::max(2.0, std::round(1 + 1 / cost_model_.host_thread_ratio()))
          : load.row_count;
  while (plan.pass_seconds > max_pass_seconds &&
         plan.cohort_count < max_count) {
    const DecodePlan next = DivideLoad(load, plan.cohort_count + 1);
    if (plan.pass_seconds - next.pass_seconds <
        gain_factor * std::max(kMinSplitGain * plan.pass_seconds,
                               cost_model_.GetCallSeconds())) {
      break;
    }
    plan = next;
  }
  return plan;
}

const DecodePlan& DecodePlanner::UpdatePlan() {
  const double period_seconds =
      std::max(GetPeriodSeconds(), GetMaxPassSeconds()) - GetDriftSeconds() -
      ToSeconds(lateness_) / kCatchUpTokenCount;
  const RowLoad load = load_ * served_fraction_;
  const double merge_margin =
      cost_model_.HasLocalExperts() ? kLocalMergeMargin : kRemoteMergeMargin;
  plan_ = DivideLoad(
      load,
      std::clamp(
          plan_.cohort_count, MakePlan(load, period_seconds).cohort_count,
          MakePlan(load,
                   (1 - options_.headroom * merge_margin) * period_seconds,
                   kMergeGainFactor)
              .cohort_count));
  return plan_;
}

TimePoint DecodePlanner::GetLaunchTime(bool is_paced) const {
  const TimePoint latest_time =
      earliest_deadline_ - FromSeconds(plan_.pass_seconds);
  if (is_paced) return latest_time;
  // The weight reads of unpaced passes may take one core more than their rows,
  // and those of a single stream any time.
  const double excess_seconds =
      plan_.busy_seconds -
      2 * cost_model_.GetMarginalSeconds(Priority::kUrgent, load_);
  return std::min(latest_time,
                  last_launch_time_ +
                      FromSeconds(excess_seconds * cost_model_.thread_count() /
                                  plan_.cohort_count *
                                  (1 - 1 / std::max(1.0, load_.row_count))));
}

// With local experts, another cohort lengthens a pass by as much as it saves.
bool DecodePlanner::IsLaunchOverdue(TimePoint now) const {
  const Duration pass_time =
      FromSeconds(cost_model_.GetCurrentDecodePassSeconds());
  if (queue_.empty() || cost_model_.HasLocalExperts() ||
      pass_time < kMinSlowPassTime || pass_time > kMaxSlowPassTime) {
    return false;
  }
  // The other half covers the error of `pass_time`.
  return std::ranges::any_of(queue_, [&](const auto& sequence) {
    return now - sequence->last_token_time >= (kMaxTokenGap - pass_time) / 2;
  });
}

// Headroom applies to the time that round trips leave. With local experts it
// applies twice, because decoding then leaves prefill no waits to use.
double DecodePlanner::GetMaxPassSeconds() const {
  const double limit_seconds = GetGapLimitSeconds();
  const double free_fraction =
      1 - cost_model_.GetMinNetworkSeconds() / limit_seconds;
  const double headroom_base = cost_model_.HasLocalExperts()
                                   ? free_fraction * (1 + free_fraction)
                                   : std::max(kMinHeadroomBase, free_fraction);
  return limit_seconds * (1 - options_.headroom * headroom_base);
}

bool DecodePlanner::IsFeasible(RowLoad load, bool uses_headroom) const {
  return PlanLoad(load).pass_seconds <=
         std::lerp(GetMaxPassSeconds(), GetGapLimitSeconds(),
                   uses_headroom * kUsableHeadroomFraction);
}

int DecodePlanner::GetMaxCohortRowCount() const {
  return std::clamp<double>(
      std::ceil(kMaxCohortShare * load_.row_count / plan_.cohort_count), 1,
      kMaxExpertBatchRowCount);
}

std::vector<std::shared_ptr<Sequence>> DecodePlanner::TakeCohort(
    TimePoint now) {
  const TimePoint previous_launch_time = std::exchange(last_launch_time_, now);
  const Duration tolerated_delay =
      FromSeconds(kToleratedDelayGapCount * GetGapLimitSeconds());
  lateness_ = {};
  for (const std::shared_ptr<Sequence>& sequence : queue_) {
    if (!sequence->is_stopped() && !IsSlowed(*sequence->account))
      lateness_ = std::max(lateness_, -sequence->gap_slack - tolerated_delay);
  }
  row_limits_ = UpdateRowLimits();
  const int max_row_count = GetMaxCohortRowCount();
  // The streams with the most slack wait for the next cohort, but only once.
  if (std::ssize(queue_) > max_row_count) {
    std::ranges::stable_sort(queue_, {}, [&](const auto& sequence) {
      return std::pair(
          std::min(sequence->last_token_time, previous_launch_time),
          sequence->gap_slack);
    });
  }
  std::vector<std::shared_ptr<Sequence>> cohort;
  earliest_deadline_ = TimePoint::max();
  std::erase_if(queue_, [&](const std::shared_ptr<Sequence>& sequence) {
    if (sequence->is_stopped()) return true;
    bool is_taken = cohort.size() < max_row_count;
    if (const auto limit = row_limits_.find(sequence->account.get());
        limit != row_limits_.end()) {
      is_taken = is_taken && limit->second-- > 0;
      if (!is_taken) sequence->slowed_time = now;
      // It must not make the next cohort due early.
      sequence->mean_gap_deadline = std::max(
          sequence->mean_gap_deadline, now + FromSeconds(plan_.pass_seconds));
      sequence->deadline =
          sequence->mean_gap_deadline + FromSeconds(GetPeriodSeconds());
    }
    if (is_taken) {
      cohort.push_back(sequence);
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, sequence->deadline);
    }
    return is_taken;
  });
  return cohort;
}

// Lowers a weighted max-min level until the small tenants' streams meet the gap
// limit, and their prompts get the time that they need.
DecodePlanner::RowLimits DecodePlanner::UpdateRowLimits() {
  const auto get_seconds = [this](RowLoad load) {
    return cost_model_.GetMarginalSeconds(Priority::kUrgent, load);
  };
  const double min_share_seconds = GetMinShareSeconds();
  bool has_small_tenant = false;
  bool has_prompt_flood = false;
  RowLoad prompt_load;
  double level = 0;
  const auto large_accounts =
      fair_queue_.ListAccounts([&](const TenantAccount& account) {
        const bool is_flooding =
            account.prompt_load.row_count >
            (is_overloaded_ ? kMaxSmallOverloadBacklogTokenCount
                            : kMaxSmallBacklogTokenCount);
        has_prompt_flood |= is_flooding;
        if (IsAboveMinShare(account, account.decode_load, load_)) {
          level = std::max(level,
                           get_seconds(account.decode_load) / account.weight);
          return true;
        }
        // Slower streams would hold the memory for longer.
        const bool can_prefill =
            !account.is_waiting_for_memory || account.admitted_prompt_count > 0;
        if (!is_flooding && can_prefill) prompt_load += account.prompt_load;
        has_small_tenant |=
            !(account.decode_load + account.prompt_load).empty();
        return false;
      });
  RowLimits limits;
  const bool was_slowing = std::exchange(served_fraction_, 1) < 1;
  if (!has_small_tenant) return limits;
  // Beside a flood of prompts, these also take its prefill time. Otherwise all
  // of it comes from streams.
  const Duration prompt_time =
      options_.first_token_limit / (has_prompt_flood ? 2 : 5);
  const double prompt_seconds =
      cost_model_.GetBusySeconds(Priority::kBackground, prompt_load) *
      GetPeriodSeconds() / ToSeconds(prompt_time);
  const double slowed_limit_seconds =
      cost_model_.HasLocalExperts() && !has_prompt_flood
          ? (1 - 2 * options_.headroom) * GetGapLimitSeconds()
          : GetMaxPassSeconds();
  for (bool can_cut = !large_accounts.empty(); can_cut;
       level *= 1 - kMinShareFraction) {
    can_cut = false;
    RowLoad load = load_;
    for (const TenantAccount* account : large_accounts) {
      can_cut |= level * account->weight > min_share_seconds;
      const double fraction =
          std::max(min_share_seconds, level * account->weight) /
          get_seconds(account->decode_load);
      const double row_count =
          std::ceil(fraction * account->decode_load.row_count);
      if (row_count >= account->decode_load.row_count) continue;
      load -= account->decode_load * (1 - fraction);
      limits[account] = row_count / plan_.cohort_count;
    }
    served_fraction_ = get_seconds(load) / get_seconds(load_);
    const DecodePlan plan = DivideLoad(load, plan_.cohort_count);
    // Once slowing starts, it leaves the others time to catch up. With remote
    // experts, few rows cost little of a pass, so a margin would cut too many.
    const double max_seconds =
        (1 - options_.headroom * cost_model_.HasLocalExperts()) *
        (limits.empty() && !was_slowing ? GetGapLimitSeconds()
                                        : slowed_limit_seconds);
    if (std::max(plan.pass_seconds,
                 plan.busy_seconds +
                     std::min(prompt_seconds,
                              kPromptOverStreamTime * get_seconds(load))) <=
        max_seconds) {
      break;
    }
  }
  return limits;
}

}  // namespace moeserve
