#include "orchestrator/scheduling/prefill_planner.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

namespace moeserve {
namespace {

// Seconds of prefill work in flight, besides that on the network. Less would
// idle cores or shrink the cohorts, and more would delay first tokens.
constexpr double kPrefillWindowSeconds = 0.22;
// On one machine, an overload has larger cohorts. It admits fresh prompts,
// which can afford the longer pass, and caches fewer, so it needs the
// throughput.
constexpr double kOverloadWindowFactor = 1.3;
// In a burst between machines, a prompt whose slack is below this fraction of
// the first-token limit is urgent: it may fill this many windows, unpaced.
constexpr double kUrgentSlackFraction = 0.25;
constexpr double kUrgentWindowCount = 1.5;
// Added to the deadline of a tenant that offers many times its quota, so that
// it follows that of any other prompt.
constexpr auto kFloodingTenantDelay = std::chrono::seconds(4);
// Rows of a full cohort. Smaller ones spend most of their time reading weights.
// Larger ones gain nothing per row.
constexpr int kMinCohortRowCount = 256;
constexpr int kMaxCohortRowCount = 2048;
// The same between machines, where each call has a fixed CPU cost, and a long
// message delays decode calls.
constexpr int kRemoteCohortRowCount = 768;
// A cohort's attention, messages and experts run in series, while those of
// different cohorts overlap. So with a large model or few threads, cohorts
// shrink to this service time. See journal/design/large-model.md.
constexpr double kMaxRemoteCohortSeconds = 0.1;
constexpr int kMinRemoteCohortRowCount = 128;
// Seconds of a prefill pass in queues, above which more work in flight would
// only delay first tokens. A severe overload starts prompts with less slack.
constexpr double kMaxBurstQueueSeconds = 0.25;
constexpr double kMaxOverloadQueueSeconds = 0.13;
// The least fraction of the machine that prefill plans with, and of the window
// that queues can close. It keeps cohorts efficient at any load.
constexpr double kMinPrefillFraction = 0.25;
// Seconds of service by which a prompt ranks later once it has waited for the
// first-token limit, so that an overload starts prompts with slack, and earlier
// if all of it is cached. Their sum is below the burst credit, so a small
// tenant stays ahead of a flood.
constexpr double kWaitRankSeconds = 0.5;
constexpr double kRemoteCacheRankSeconds = 0.2;
// On one machine the credit is in proportion to the cached part, which favors
// short prompts.
constexpr double kLocalCacheRankSeconds = 0.15;
// Between machines, a shorter cached prefix ranks like this part of its prompt.
// A tenant's prefix is less of a long prompt, which would be refused more
// often.
constexpr double kMinRankedCacheFraction = 0.5;
// Fractions of the first-token limit in an overload between machines: what is
// reserved for the time outside the orchestrator, and the wait that a prompt
// keeps regardless. See journal/design/overload-signal.md.
constexpr double kOverloadMarginFraction = 0.15;
constexpr double kMinOverloadWaitFraction = 0.1;
// The part of that limit before its deadline at which a protected prompt
// expires.
constexpr double kRefusalMarginFraction = 0.1;
// The rate, per admission, and the size of the OverloadDetector's bucket.
constexpr double kBurstRefusalFraction = 0.02;
constexpr int kMaxBurstRefusalCount = 20;
// Admissions for which an overload outlasts a gateway's report of it.
constexpr int kReportedOverloadAdmissionCount = 10;
// Each launch and each admission reads every planned prompt. Above the first
// count, a tenant and start reason get more only below an equal share of it.
constexpr size_t kSharedEntryCount = 1024;
constexpr size_t kMaxEntryCount = 1536;

bool IsDeferrable(const SequenceRequest& request) {
  return request.is_tenant_flooding && !request.is_accepted();
}

}  // namespace

PrefillPlanner::PrefillPlanner(const CostModel& cost_model,
                               const FairQueue& fair_queue,
                               const DecodePlanner& decode_planner,
                               const SchedulerOptions& options)
    : cost_model_(cost_model),
      fair_queue_(fair_queue),
      decode_planner_(decode_planner),
      options_(options),
      overload_detector_(kBurstRefusalFraction, kMaxBurstRefusalCount) {
  UpdatePlan();
}

TimePoint PrefillPlanner::ComputeDeadline(const SequenceRequest& request,
                                          TimePoint now) const {
  const TimePoint deadline =
      now - request.wait_time + options_.first_token_limit;
  // A stream's stall includes the detection of the loss, so it has twice the
  // limit.
  if (request.is_accepted()) {
    return request.known_tokens.empty() ? deadline
                                        : deadline + options_.first_token_limit;
  }
  const int token_count = std::max<int>(request.generation.prompt.size(),
                                        request.group_token_count);
  return deadline +
         std::max<Duration>(GetLongPromptAllowance(token_count),
                            request.is_tenant_flooding * kFloodingTenantDelay);
}

void PrefillPlanner::AddSequence(std::shared_ptr<Sequence> sequence,
                                 bool should_redirect) {
  const double service_seconds =
      GetServiceSeconds(sequence->GetUnscheduledLoad());
  queued_seconds_ += service_seconds;
  const bool can_expire = !sequence->request.is_accepted() &&
                          !IsGroupCommitted(sequence->request.group_id);
  if (!can_expire) committed_position_count_ += sequence->tokens.size();
  // On one machine, this orchestrator sees all refusals itself.
  if (sequence->request.is_cluster_overloaded &&
      !cost_model_.HasLocalExperts()) {
    overload_detector_.RecordOverload(kReportedOverloadAdmissionCount);
    severe_admission_count_ = kReportedOverloadAdmissionCount;
  }
  if (sequence->request.is_new()) {
    flood_detector_.RecordPrompt(sequence->request.tenant,
                                 sequence->tokens.size(),
                                 sequence->request.tenant_stream_fraction);
  }
  const bool has_wait_limit =
      IsOverloaded() && !sequence->request.is_tenant_flooding;
  Entry entry{.sequence = std::move(sequence),
              .can_expire = can_expire,
              .should_redirect = can_expire && should_redirect,
              .has_wait_limit = has_wait_limit,
              .service_seconds = service_seconds};
  if (entry.should_redirect ||
      (overflow_.empty() && entries_.size() < kSharedEntryCount)) {
    return entries_.push_back(std::move(entry));
  }
  CountOverflow(entry, 1);
  const OverflowKey key = GetOverflowKey(entry);
  overflow_.PushBack(key, std::move(entry));
}

bool PrefillPlanner::IsGroupCommitted(uint64_t group_id) const {
  const auto group = committed_groups_.find(group_id);
  return group != committed_groups_.end() && !group->second.expired();
}

void PrefillPlanner::CountOverflow(const Entry& entry, int sign) {
  overflow_sums_.queued_seconds += sign * entry.service_seconds;
  if (entry.can_expire) return;
  overflow_sums_.committed_seconds += sign * entry.service_seconds;
  overflow_sums_.committed_position_count +=
      sign * std::ssize(entry.sequence->tokens);
}

void PrefillPlanner::PromoteOverflow() {
  if (overflow_.empty()) return;
  absl::flat_hash_map<OverflowKey, int> entry_counts;
  for (const Entry& entry : entries_) ++entry_counts[GetOverflowKey(entry)];
  const int share_count = DivideRoundingUp(
      kSharedEntryCount, std::max(entry_counts.size(), overflow_.key_count()));
  size_t skip_count = 0;
  while (skip_count < overflow_.key_count() &&
         entries_.size() < kMaxEntryCount) {
    int& entry_count = entry_counts[overflow_.next_key()];
    if (entries_.size() >= kSharedEntryCount && entry_count >= share_count) {
      overflow_.SkipKey();
      ++skip_count;
      continue;
    }
    skip_count = 0;
    Entry entry = overflow_.PopFront();
    CountOverflow(entry, -1);
    if (entry.sequence->is_stopped()) continue;
    entry.can_expire &= !IsGroupCommitted(entry.sequence->request.group_id);
    entries_.push_back(std::move(entry));
    ++entry_count;
  }
  if (overflow_.empty()) overflow_sums_ = {};
}

void PrefillPlanner::RecordAdmission() {
  overload_detector_.RecordAdmission();
  severe_admission_count_ = std::max(0, severe_admission_count_ - 1);
}

void PrefillPlanner::CommitGroup(uint64_t group_id) {
  absl::erase_if(committed_groups_,
                 [](const auto& group) { return group.second.expired(); });
  for (Entry& entry : entries_) {
    if (entry.sequence->request.group_id != group_id) continue;
    entry.can_expire = entry.should_redirect = false;
    if (entry.sequence->state == Sequence::State::kPrefilling)
      committed_groups_[group_id] = entry.sequence;
  }
}

// The window has no memory, so a slow period cannot leave it closed.
void PrefillPlanner::UpdateWindow() {
  const double free_fraction =
      std::max(kMinPrefillFraction, 1 - decode_planner_.GetUtilization());
  window_seconds_ =
      free_fraction * (kPrefillWindowSeconds +
                       cost_model_.GetNetworkSeconds(Priority::kBackground));
  const RowLoad row = {1, kPromptTokensWithinLimit};
  if (cost_model_.HasLocalExperts()) {
    if (IsOverloaded()) window_seconds_ *= kOverloadWindowFactor;
    cohort_load_ =
        row * std::clamp<double>(window_seconds_ / 2 / GetServiceSeconds(row),
                                 kMinCohortRowCount, kMaxCohortRowCount);
  } else {
    cohort_load_ = row * std::clamp<double>(
                             kMaxRemoteCohortSeconds / GetServiceSeconds(row),
                             kMinRemoteCohortRowCount, kRemoteCohortRowCount);
    // The queue time shows what other orchestrators take of the hosts.
    const double max_queue_seconds = IsSeverelyOverloaded()
                                         ? kMaxOverloadQueueSeconds
                                         : kMaxBurstQueueSeconds;
    const double queue_factor =
        max_queue_seconds /
        std::max(max_queue_seconds,
                 cost_model_.GetQueueSeconds(Priority::kBackground));
    window_seconds_ *=
        std::max(kMinPrefillFraction, queue_factor * queue_factor);
  }
  window_seconds_ = std::max(window_seconds_, 2 * cohort_seconds());
  service_rate_ =
      std::min(free_fraction,
               window_seconds_ / cost_model_.PredictPassSeconds(
                                     Priority::kBackground, cohort_load_));
}

// It needs a large excess of load, so that a newer prompt uses the time.
Duration PrefillPlanner::GetOverloadMargin(const Entry& entry) const {
  if (!entry.sequence->request.is_cluster_overloaded ||
      cost_model_.HasLocalExperts()) {
    return Duration::zero();
  }
  const double limit_seconds = ToSeconds(options_.first_token_limit);
  return FromSeconds(std::clamp(
      ToSeconds(entry.latest_start_time - entry.sequence->arrival_time) -
          kMinOverloadWaitFraction * limit_seconds,
      0.0, kOverloadMarginFraction * limit_seconds));
}

void PrefillPlanner::UpdatePlan() {
  UpdateWindow();
  std::erase_if(entries_, [](const Entry& entry) {
    const Sequence& sequence = *entry.sequence;
    return sequence.state > Sequence::State::kPrefilling ||
           sequence.GetUnscheduledLoad().empty();
  });
  PromoteOverflow();
  queued_seconds_ = overflow_sums_.queued_seconds;
  committed_seconds_ = overflow_sums_.committed_seconds;
  committed_position_count_ = overflow_sums_.committed_position_count;
  runnable_seconds_ = 0;
  // An overload would favor long prompts if they could wait longer than this.
  const Duration max_wait_time =
      options_.first_token_limit - PredictPrefillTime(RowLoad::FromRange(0, 1));
  for (Entry& entry : entries_) {
    const RowLoad load = entry.sequence->GetUnscheduledLoad();
    entry.can_expire &= entry.sequence->is_waiting();
    entry.is_protected =
        IsOverloaded() && entry.sequence->request.is_new() &&
        flood_detector_.IsFloodedByOthers(entry.sequence->request.tenant) &&
        fair_queue_.IsBelowShare(*entry.sequence->account);
    entry.service_seconds = GetServiceSeconds(load);
    entry.latest_start_time =
        entry.sequence->deadline - PredictPrefillTime(load);
    if (entry.has_wait_limit && entry.can_expire) {
      entry.latest_start_time =
          std::min(entry.latest_start_time,
                   entry.sequence->arrival_time + max_wait_time);
    }
    if (entry.can_expire) entry.latest_start_time -= GetOverloadMargin(entry);
    entry.launch_duration = FromSeconds(entry.service_seconds / service_rate_);
    queued_seconds_ += entry.service_seconds;
    if (!entry.can_expire) committed_seconds_ += entry.service_seconds;
    const bool is_waiting = entry.sequence->is_waiting();
    if (is_waiting && entry.sequence->account->is_waiting_for_memory) continue;
    runnable_seconds_ += entry.service_seconds;
    if (is_waiting && !entry.can_expire)
      committed_position_count_ += entry.sequence->tokens.size();
  }
}

std::optional<Duration> PrefillPlanner::GetMaxLaunchSlack(
    int active_cohort_count, RowLoad active_load, TimePoint now) const {
  const auto has_room = [&](double window_seconds) {
    // The count makes short prompts wait to share a cohort.
    return GetServiceSeconds(active_load) +
                   std::min(queued_seconds_, cohort_seconds()) / 2 <=
               window_seconds &&
           active_cohort_count <= window_seconds / cohort_seconds() + 0.5;
  };
  const bool is_paced = !cost_model_.HasLocalExperts() && !IsOverloaded();
  if (has_room(window_seconds_) &&
      (!is_paced || active_load.empty() || now >= paced_launch_time_)) {
    return Duration::max();
  }
  if (cost_model_.HasLocalExperts() ||
      !has_room(kUrgentWindowCount * window_seconds_)) {
    return std::nullopt;
  }
  // In an overload, only an admitted prompt can run without slack.
  return FromSeconds(is_paced * kUrgentSlackFraction *
                     ToSeconds(options_.first_token_limit));
}

// A window that is filled at once stays closed for a whole pass, which is
// longer than a new prompt can wait. So launches are paced, with a burst of one
// cohort.
void PrefillPlanner::RecordLaunch(RowLoad load, TimePoint now) {
  const double pacing_rate =
      std::max(1.0, window_seconds_ / cost_model_.PredictPassSeconds(
                                          Priority::kBackground, cohort_load_));
  const Duration interval = FromSeconds(cohort_seconds() / pacing_rate);
  paced_launch_time_ =
      std::clamp(paced_launch_time_, now - interval, now + interval) +
      FromSeconds(GetServiceSeconds(load) / pacing_rate);
}

Duration PrefillPlanner::PredictPrefillTime(RowLoad load) const {
  const double seconds = GetServiceSeconds(load);
  const double last_fraction = std::min(1.0, cohort_seconds() / seconds);
  // The end of the prompt may have to wait for one more cohort.
  const double launch_seconds =
      ((1 - last_fraction) * seconds + cohort_seconds()) / service_rate_;
  return cost_model_.prefill_error() +
         FromSeconds(launch_seconds +
                     cost_model_.PredictPassSeconds(Priority::kBackground,
                                                    load * last_fraction) +
                     options_.headroom * ToSeconds(options_.first_token_limit));
}

// A refusal is a certain miss, so in a burst a prompt may use up the margins of
// PredictPrefillTime(). In an overload, another prompt can use the time
// instead, and with local experts a late prompt delays all that follow it.
Duration PrefillPlanner::GetGraceTime() const {
  if (IsOverloaded() || cost_model_.HasLocalExperts()) return Duration::zero();
  return cost_model_.prefill_error() +
         FromSeconds(options_.headroom * ToSeconds(options_.first_token_limit));
}

// A flood always has a newer prompt, so it would take the turn of any that
// expires between two launches. A refusal must still precede the deadline.
bool PrefillPlanner::IsLate(const Entry& entry, TimePoint now) const {
  return entry.can_expire && now > entry.latest_start_time + GetGraceTime() &&
         !(entry.is_protected &&
           now < entry.sequence->deadline -
                     options_.first_token_limit * kRefusalMarginFraction);
}

Duration PrefillPlanner::PredictWaitTime(RowLoad in_flight_load) const {
  // Cohorts in flight are half done, and the excess of an overload will expire.
  return FromSeconds(
             (committed_seconds_ + GetServiceSeconds(in_flight_load) / 2) /
             service_rate_) +
         std::min(options_.first_token_limit,
                  FromSeconds((queued_seconds_ - committed_seconds_) /
                              service_rate_));
}

// A cohort cannot be interrupted, so that of a flooding tenant is small.
bool PrefillPlanner::ShouldYield(const Sequence& sequence,
                                 RowLoad cohort_load) const {
  return IsDeferrable(sequence.request) &&
         cohort_load.row_count >= kMinCohortRowCount;
}

bool PrefillPlanner::HasBacklog(RowLoad in_flight_load) const {
  // On one machine, a prompt queues behind this orchestrator's decode tasks.
  const double wait_seconds =
      cost_model_.HasLocalExperts() && !in_flight_load.empty()
          ? cost_model_.GetQueueSeconds(Priority::kBackground)
          : 0;
  return wait_seconds + runnable_seconds_ + GetServiceSeconds(in_flight_load) >
         window_seconds_ / 2;
}

// A late request then delays no other, so it is served instead of refused.
bool PrefillPlanner::IsNearlyIdle(RowLoad in_flight_load) const {
  // Its stream would displace that of a request that can be on time.
  if (IsOverloaded() && decode_planner_.GetUtilization() > 0) return false;
  return HasIdlePrefill(in_flight_load);
}

bool PrefillPlanner::HasIdlePrefill(RowLoad in_flight_load) const {
  return in_flight_load.empty() ||
         GetServiceSeconds(in_flight_load) + runnable_seconds_ <
             kMinPrefillFraction * kPrefillWindowSeconds;
}

bool PrefillPlanner::HasExcessBacklog(const TenantAccount& account) const {
  return FromSeconds(GetServiceSeconds(account.prompt_load)) >
         options_.first_token_limit;
}

bool PrefillPlanner::CanMeetDeadlines(const EntryList& entries,
                                      TimePoint start_time) const {
  return std::ranges::all_of(entries, [&](const Entry* entry) {
    return std::exchange(start_time, start_time + entry->launch_duration) <=
           entry->latest_start_time;
  });
}

std::shared_ptr<Sequence> PrefillPlanner::SelectSequence(
    Predicate can_admit, RowLoad in_flight_load, TimePoint now,
    Duration max_slack) const {
  const bool is_nearly_idle = IsNearlyIdle(in_flight_load);
  EntryList candidates;
  for (const Entry& entry : entries_) {
    const Sequence& sequence = *entry.sequence;
    const Duration slack = entry.latest_start_time - now;
    const bool is_deferred = IsDeferrable(sequence.request) &&
                             slack > options_.first_token_limit &&
                             !in_flight_load.empty();
    const bool is_late = IsLate(entry, now) && !is_nearly_idle;
    if (!entry.should_redirect && !is_deferred && !is_late &&
        slack <= max_slack && !sequence.is_stopped() &&
        !sequence.GetUnscheduledLoad().empty() &&
        (!sequence.is_waiting() || can_admit(sequence))) {
      candidates.push_back(&entry);
    }
  }
  if (candidates.empty()) return nullptr;
  std::ranges::stable_sort(candidates, {}, [](const Entry* entry) {
    return entry->latest_start_time + entry->launch_duration;
  });
  const bool needs_fairness =
      std::ranges::any_of(candidates, [this](const Entry* entry) {
        const TenantAccount& account = *entry->sequence->account;
        return HasExcessBacklog(account) ||
               (entry->sequence->request.is_accepted() &&
                !fair_queue_.HasReplayCredit(account));
      });
  return (IsOverloaded() ||
                  (needs_fairness && !CanMeetDeadlines(candidates, now))
              ? SelectByFairShare(candidates, now)
              : SelectForFewestRefusals(candidates, now - GetGraceTime()))
      ->sequence;
}

// The Moore-Hodgson algorithm: in the order of deadlines, leave out the longest
// prompt so far whenever one would be late.
const PrefillPlanner::Entry* PrefillPlanner::SelectForFewestRefusals(
    const EntryList& candidates, TimePoint start_time) {
  EntryList schedule;
  int expirable_count = 0;
  for (const Entry* entry : candidates) {
    schedule.push_back(entry);
    expirable_count += entry->can_expire;
    while (start_time > entry->latest_start_time && expirable_count > 0) {
      const Entry* longest =
          std::ranges::max(schedule, {}, [](const Entry* scheduled) {
            return std::pair(scheduled->can_expire, scheduled->launch_duration);
          });
      --expirable_count;
      start_time -= longest->launch_duration;
      std::erase(schedule, longest);
      if (longest == entry) break;
    }
    start_time += entry->launch_duration;
  }
  return schedule.empty() ? candidates.front() : schedule.front();
}

double PrefillPlanner::GetFairRank(const Entry& entry, TimePoint now) const {
  const Sequence& sequence = *entry.sequence;
  const double wait_fraction =
      std::min(1.0, ToSeconds(now - sequence.arrival_time) /
                        ToSeconds(options_.first_token_limit));
  double cached_count = sequence.cached_token_count;
  if (cached_count > 0 && !cost_model_.HasLocalExperts())
    cached_count = std::max(cached_count,
                            kMinRankedCacheFraction * sequence.tokens.size());
  const double cache_rank_seconds = cost_model_.HasLocalExperts()
                                        ? kLocalCacheRankSeconds
                                        : kRemoteCacheRankSeconds;
  return fair_queue_.GetStartTag(*sequence.account,
                                 sequence.request.is_accepted()) +
         entry.can_expire *
             (kWaitRankSeconds * wait_fraction -
              cache_rank_seconds * cached_count / sequence.tokens.size()) /
             sequence.account->weight;
}

const PrefillPlanner::Entry* PrefillPlanner::SelectByFairShare(
    const EntryList& candidates, TimePoint now) const {
  EntryList waiting;
  EntryList admitted;
  for (const Entry* entry : candidates) {
    (entry->sequence->is_waiting() ? waiting : admitted).push_back(entry);
  }
  if (waiting.empty()) return admitted.front();
  const auto get_rank = [&](const Entry* entry) {
    return GetFairRank(*entry, now);
  };
  const Entry* next = std::ranges::min(waiting, {}, get_rank);
  // A tenant with more backlog than the limit allows cannot hold up the others.
  std::erase_if(admitted, [&](const Entry* entry) {
    return HasExcessBacklog(*entry->sequence->account) &&
           !HasExcessBacklog(*next->sequence->account);
  });
  const bool can_pass =
      admitted.empty() ||
      (fair_queue_.IsFarBehind(*next->sequence->account,
                               next->sequence->request.is_accepted(),
                               *admitted.front()->sequence->account) &&
       next->latest_start_time < admitted.front()->latest_start_time &&
       CanMeetDeadlines(admitted, now + next->launch_duration));
  return can_pass ? next : admitted.front();
}

std::vector<std::shared_ptr<Sequence>> PrefillPlanner::ListExpiredSequences(
    Predicate can_admit, RowLoad in_flight_load, TimePoint now) const {
  std::vector<std::shared_ptr<Sequence>> sequences;
  for (const Entry& entry : entries_) {
    if (!entry.can_expire || !entry.sequence->is_waiting()) continue;
    if (entry.should_redirect ||
        (IsLate(entry, now) &&
         !(IsNearlyIdle(in_flight_load) && can_admit(*entry.sequence)))) {
      sequences.push_back(entry.sequence);
    }
  }
  return sequences;
}

}  // namespace moeserve
