#include "orchestrator/scheduling/prefill_planner.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

namespace moeserve {
namespace {

// Added to the deadline of a tenant that offers many times its quota, so that
// it follows that of any other prompt.
constexpr auto kFloodingTenantDelay = std::chrono::seconds(4);
// Rows of a full cohort. Smaller ones spend most of their time reading weights.
// Larger ones gain nothing per row.
constexpr int kMinCohortRowCount = 256;
constexpr int kMaxCohortRowCount = 2048;
// The same between machines, where each call has a fixed CPU cost, and a long
// message delays decode calls.
constexpr int kRemoteCohortRowCount = 512;
// Seconds of a prefill pass in queues, above which more work in flight would
// only delay first tokens.
constexpr double kMaxQueueSeconds = 0.13;
// The least fraction of the machine that prefill plans with, and of the window
// that queues can close. It keeps cohorts efficient at any load.
constexpr double kMinPrefillFraction = 0.25;

// Seconds of service that count in a prompt's rank for each second that it can
// wait. Otherwise, an overload would favor the lengths that can wait longest.
constexpr double kSlackRankWeight = 0.02;

}  // namespace

PrefillPlanner::PrefillPlanner(const CostModel& cost_model,
                               const FairQueue& fair_queue,
                               const DecodePlanner& decode_planner,
                               const SchedulerOptions& options)
    : cost_model_(cost_model),
      fair_queue_(fair_queue),
      decode_planner_(decode_planner),
      options_(options) {
  UpdatePlan();
}

TimePoint PrefillPlanner::ComputeDeadline(const SequenceRequest& request,
                                          TimePoint now) const {
  const TimePoint deadline =
      now - request.wait_time + options_.first_token_limit;
  if (request.is_recovery) return deadline;
  const int token_count = std::max<int>(request.generation.prompt.size(),
                                        request.group_token_count);
  return deadline +
         std::max<Duration>(
             std::chrono::milliseconds(token_count - kPromptTokensWithinLimit),
             request.is_tenant_flooding * kFloodingTenantDelay);
}

void PrefillPlanner::AddSequence(std::shared_ptr<Sequence> sequence,
                                 bool should_redirect) {
  queued_seconds_ += GetServiceSeconds(sequence->GetUnscheduledLoad());
  const bool can_expire = !sequence->request.is_recovery;
  entries_.push_back({std::move(sequence), can_expire, should_redirect});
}

void PrefillPlanner::CommitGroup(uint64_t group_id) {
  for (Entry& entry : entries_) {
    if (entry.sequence->request.group_id == group_id) entry.can_expire = false;
  }
}

// The window has no memory, so a slow period cannot leave it closed.
void PrefillPlanner::UpdateWindow() {
  const double free_fraction =
      std::max(kMinPrefillFraction, 1 - decode_planner_.GetUtilization());
  window_seconds_ =
      free_fraction * (kPrefillWindowSeconds +
                       cost_model_.GetNetworkSeconds(Priority::kBackground));
  if (!cost_model_.HasLocalExperts()) {
    // Other orchestrators share the hosts, and decode messages the network.
    const double queue_factor =
        kMaxQueueSeconds /
        std::max(kMaxQueueSeconds,
                 cost_model_.GetQueueSeconds(Priority::kBackground));
    const double decode_factor = std::lerp(
        1, kMinPrefillFraction, decode_planner_.GetUsedHeadroomFraction());
    window_seconds_ *= std::max(kMinPrefillFraction,
                                queue_factor * queue_factor * decode_factor);
  }
  const RowLoad row = {1, kPromptTokensWithinLimit};
  const double row_seconds = GetServiceSeconds(row);
  cohort_load_ =
      row * (cost_model_.HasLocalExperts()
                 ? std::clamp<double>(window_seconds_ / 2 / row_seconds,
                                      kMinCohortRowCount, kMaxCohortRowCount)
                 : kRemoteCohortRowCount);
  window_seconds_ = std::max(window_seconds_, 2 * cohort_seconds());
  service_rate_ =
      std::min(free_fraction,
               window_seconds_ / cost_model_.PredictPassSeconds(
                                     Priority::kBackground, cohort_load_));
}

void PrefillPlanner::UpdatePlan() {
  UpdateWindow();
  std::erase_if(entries_, [](const Entry& entry) {
    const Sequence& sequence = *entry.sequence;
    return sequence.state > Sequence::State::kPrefilling ||
           sequence.GetUnscheduledLoad().empty();
  });
  queued_seconds_ = committed_seconds_ = 0;
  for (Entry& entry : entries_) {
    const RowLoad load = entry.sequence->GetUnscheduledLoad();
    entry.can_expire &= entry.sequence->is_waiting();
    entry.service_seconds = GetServiceSeconds(load);
    entry.latest_start_time =
        entry.sequence->deadline - PredictPrefillTime(load);
    queued_seconds_ += entry.service_seconds;
    if (!entry.can_expire) committed_seconds_ += entry.service_seconds;
  }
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
  return sequence.request.is_tenant_flooding &&
         cohort_load.row_count >= kMinCohortRowCount;
}

bool PrefillPlanner::HasBacklog(RowLoad in_flight_load) const {
  // On one machine, a prompt queues behind this orchestrator's decode tasks.
  const double wait_seconds =
      cost_model_.HasLocalExperts() && !in_flight_load.empty()
          ? cost_model_.GetQueueSeconds(Priority::kBackground)
          : 0;
  return wait_seconds + queued_seconds_ + GetServiceSeconds(in_flight_load) >
         window_seconds_ / 2;
}

// A late request then delays no other, so it is served instead of refused.
bool PrefillPlanner::IsNearlyIdle(RowLoad in_flight_load) const {
  return in_flight_load.empty() ||
         GetServiceSeconds(in_flight_load) + queued_seconds_ <
             kMinPrefillFraction * kPrefillWindowSeconds;
}

bool PrefillPlanner::HasExcessBacklog(const TenantAccount& account) const {
  return FromSeconds(GetServiceSeconds(account.prompt_load)) >
         options_.first_token_limit;
}

bool PrefillPlanner::CanMeetDeadlines(const EntryList& entries,
                                      TimePoint start_time) const {
  return std::ranges::all_of(entries, [&](const Entry* entry) {
    return std::exchange(start_time,
                         start_time + FromSeconds(entry->service_seconds /
                                                  service_rate_)) <=
           entry->latest_start_time;
  });
}

std::shared_ptr<Sequence> PrefillPlanner::SelectSequence(Predicate can_admit,
                                                         RowLoad in_flight_load,
                                                         TimePoint now) const {
  const bool is_nearly_idle = IsNearlyIdle(in_flight_load);
  EntryList candidates;
  for (const Entry& entry : entries_) {
    const Sequence& sequence = *entry.sequence;
    const Duration slack = entry.latest_start_time - now;
    const bool is_deferred = sequence.request.is_tenant_flooding &&
                             slack > options_.first_token_limit &&
                             !in_flight_load.empty();
    const bool is_late =
        entry.can_expire && slack < Duration::zero() && !is_nearly_idle;
    if (!entry.should_redirect && !is_deferred && !is_late &&
        !sequence.is_stopped() && !sequence.GetUnscheduledLoad().empty() &&
        (!sequence.is_waiting() || can_admit(sequence))) {
      candidates.push_back(&entry);
    }
  }
  if (candidates.empty()) return nullptr;
  std::ranges::stable_sort(candidates, {}, &Entry::latest_start_time);
  if (CanMeetDeadlines(candidates, now)) return candidates.front()->sequence;

  EntryList waiting;
  EntryList admitted;
  for (const Entry* entry : candidates) {
    (entry->sequence->is_waiting() ? waiting : admitted).push_back(entry);
  }
  if (waiting.empty()) return admitted.front()->sequence;
  const Entry* next = SelectByFairShare(waiting, now);
  // A tenant with more backlog than the limit allows cannot hold up the others.
  std::erase_if(admitted, [&](const Entry* entry) {
    const auto& account = entry->sequence->account;
    return HasExcessBacklog(*account) &&
           !HasExcessBacklog(*next->sequence->account);
  });
  const bool can_pass =
      admitted.empty() ||
      (next->latest_start_time < admitted.front()->latest_start_time &&
       CanMeetDeadlines(
           admitted, now + FromSeconds(next->service_seconds / service_rate_)));
  return can_pass ? next->sequence : admitted.front()->sequence;
}

const PrefillPlanner::Entry* PrefillPlanner::SelectByFairShare(
    const EntryList& waiting, TimePoint now) const {
  const auto get_rank = [&](const Entry* entry) {
    const Sequence& sequence = *entry->sequence;
    const double slack_seconds =
        ToSeconds(entry->latest_start_time - sequence.arrival_time);
    return std::tuple(
        fair_queue_.GetStartTag(*sequence.account,
                                sequence.request.is_recovery) +
            kSlackRankWeight * slack_seconds / sequence.account->weight,
        entry->can_expire);
  };
  const Entry* first = std::ranges::min(waiting, {}, get_rank);
  EntryList peers;
  std::ranges::copy_if(
      waiting, std::back_inserter(peers), [&](const Entry* entry) {
        return entry->sequence->account == first->sequence->account &&
               entry->can_expire == first->can_expire;
      });
  if (!first->can_expire || CanMeetDeadlines(peers, now)) return peers.front();
  // Some of these will expire in any order. The newest has the most slack in
  // which other tenants' prompts can pass it.
  return std::ranges::max(peers, {}, [](const Entry* entry) {
    return entry->sequence->arrival_time;
  });
}

std::vector<std::shared_ptr<Sequence>> PrefillPlanner::ListExpiredSequences(
    Predicate can_admit, RowLoad in_flight_load, TimePoint now) const {
  std::vector<std::shared_ptr<Sequence>> sequences;
  for (const Entry& entry : entries_) {
    if (!entry.can_expire || !entry.sequence->is_waiting()) continue;
    if (entry.should_redirect ||
        (entry.latest_start_time < now &&
         !(IsNearlyIdle(in_flight_load) && can_admit(*entry.sequence)))) {
      sequences.push_back(entry.sequence);
    }
  }
  return sequences;
}

}  // namespace moeserve
