#include "orchestrator/scheduling/prefill_scheduler.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

using Verdict = AdmissionPolicy::Verdict;

// Prefill windows that may be stalled before a tenant's next prompt must wait.
constexpr double kMaxStalledWindowCount = 4;
// A request that arrives with over this fraction of the first-token limit used
// has been refused elsewhere. In an overload, most such requests are again.
constexpr double kRetryWaitFraction = 0.25;

absl::Status MakeRefusal(Verdict verdict) {
  if (verdict == Verdict::kKvMemoryFull) return MakeKvMemoryFullError();
  return absl::ResourceExhaustedError(
      verdict == Verdict::kDecodingFull
          ? "another stream would miss the gap limit"
          : "the prefill queue is full");
}

}  // namespace

PrefillScheduler::PrefillScheduler(SchedulingContext& context,
                                   KvMemoryManager& memory,
                                   const DecodePlanner& decode_planner)
    : context_(context),
      memory_(memory),
      decode_planner_(decode_planner),
      planner_(context.cost_model, context.fair_queue, decode_planner,
               context.options),
      pipeline_(context.CreatePipeline(
          Priority::kBackground,
          [this](const SegmentList& segments, Duration /*sampling_time*/) {
            context_.cost_model.RecordPrefillError(
                GetPrefillClockTime(Clock::now()) -
                segments.front()->predicted_end_time);
          })) {}

void PrefillScheduler::AddSequence(const std::shared_ptr<Sequence>& sequence,
                                   TimePoint start_time, TimePoint now) {
  const SequenceRequest& request = sequence->request;
  sequence->arrival_time = start_time - request.wait_time;
  sequence->deadline = planner_.ComputeDeadline(request, start_time);
  sequence->TransitionTo(Sequence::State::kQueued);
  const bool should_redirect =
      request.has_alternative && !request.is_accepted() &&
      !HasCapacity(sequence->deadline - now -
                   planner_.PredictPrefillTime(sequence->prompt_load));
  planner_.AddSequence(sequence, should_redirect);
}

bool PrefillScheduler::HasCapacity(Duration slack) const {
  return MakeAdmissionPolicy(/*is_last_resort=*/false).verdict() ==
             Verdict::kFeasible &&
         planner_.PredictWaitTime({}) <= std::max(Duration::zero(), slack);
}

bool PrefillScheduler::TryRefuseBeforeFetch(
    const std::shared_ptr<Sequence>& sequence, TimePoint now) {
  const SequenceRequest& request = sequence->request;
  if (!request.is_new() || request.group_id != 0 ||
      request.wait_time <
          context_.options.first_token_limit * kRetryWaitFraction ||
      CanAdmit(MakeAdmissionPolicy(!planner_.IsSeverelyOverloaded()),
               *sequence)) {
    return false;
  }
  sequence->TransitionTo(Sequence::State::kQueued);
  sequence->deadline = now;
  planner_.AddSequence(sequence, /*should_redirect=*/true);
  return true;
}

AdmissionPolicy PrefillScheduler::MakeAdmissionPolicy(
    bool is_last_resort) const {
  return {context_.cost_model,
          decode_planner_,
          context_.fair_queue,
          memory_.load(),
          memory_.GetMaxPositionCount(),
          context_.decoder.config().context_length,
          is_last_resort};
}

Verdict PrefillScheduler::CheckSequence(const AdmissionPolicy& policy,
                                        const Sequence& sequence) const {
  if (sequence.state == Sequence::State::kAwaitingMemory)
    return Verdict::kKvMemoryFull;
  const SequenceRequest& request = sequence.request;
  if (request.reason == wire::START_REASON_RECOVERY) return Verdict::kFeasible;
  const Verdict verdict = request.fork_count > 0
                              ? policy.IncludeForks(request.fork_count)
                                    .CheckTenant(*sequence.account)
                              : policy.CheckTenant(*sequence.account);
  return verdict == Verdict::kKvMemoryFull && sequence.has_memory()
             ? Verdict::kFeasible
             : verdict;
}

bool PrefillScheduler::CanAdmit(const AdmissionPolicy& policy,
                                const Sequence& sequence) const {
  const bool is_stalled =
      planner_.GetServiceSeconds(pipeline_.in_flight_load()) >
      kMaxStalledWindowCount * planner_.window_seconds();
  return !(is_stalled && sequence.account->admitted_prompt_count > 0) &&
         CheckSequence(policy, sequence) == Verdict::kFeasible;
}

bool PrefillScheduler::TryAdmitSequence(
    const std::shared_ptr<Sequence>& sequence, TimePoint now) {
  if (!memory_.TryAdmit(sequence, now)) return false;
  const SequenceRequest& request = sequence->request;
  sequence->AdoptPrefix(memory_.kv_cache().prefix_cache(), now);
  sequence->projected_counts.assign(context_.decoder.config().layer_count + 1,
                                    sequence->cached_token_count);
  sequence->TransitionTo(Sequence::State::kPrefilling);
  context_.fair_queue.RecordAdmission(
      *sequence->account, request.is_accepted(),
      planner_.GetServiceSeconds(sequence->GetUnscheduledLoad()));
  planner_.RecordAdmission();
  if (request.group_id != 0) planner_.CommitGroup(request.group_id);
  if (request.is_new()) {
    context_.statistics.cached_token_count += sequence->cached_token_count;
    ++context_.statistics.admitted_request_count;
  }
  request.on_admission(sequence->cached_token_count);
  return true;
}

void PrefillScheduler::ClearMemoryWaits() {
  for (const auto& account : std::exchange(memory_waiters_, {}))
    account->is_waiting_for_memory = false;
}

void PrefillScheduler::LaunchCohorts(TimePoint now) {
  if (planner_.queued_seconds() == 0) ClearMemoryWaits();
  while (planner_.queued_seconds() > 0 && TryLaunchCohort(now))
    planner_.UpdatePlan();
  RefuseExpiredSequences(now);
}

bool PrefillScheduler::TryLaunchCohort(TimePoint now) {
  const auto [cohort_count, active_load] = GetActivity();
  const std::optional<Duration> max_slack =
      planner_.GetMaxLaunchSlack(cohort_count, active_load, now);
  if (!max_slack) return false;
  SegmentList segments = FormCohort(active_load, now, *max_slack);
  if (segments.empty()) return false;
  ++context_.statistics.cohort_count;
  pipeline_.set_max_row_count(planner_.cohort_row_count());
  pipeline_.Launch(std::move(segments));
  memory_.kv_cache().pool().PrefaultSlabs(context_.executor);
  return true;
}

SegmentList PrefillScheduler::FormCohort(RowLoad active_load, TimePoint now,
                                         Duration max_slack) {
  SegmentList segments;
  RowLoad load;
  const auto has_room = [&] {
    return load.row_count < planner_.cohort_row_count() &&
           planner_.GetServiceSeconds(load) < planner_.cohort_seconds();
  };
  ClearMemoryWaits();
  while (has_room()) {
    const AdmissionPolicy policy =
        MakeAdmissionPolicy(!planner_.IsSeverelyOverloaded());
    const std::shared_ptr<Sequence> sequence = planner_.SelectSequence(
        [&](const Sequence& waiting) {
          if (CanAdmit(policy, waiting)) return true;
          if (CheckSequence(policy, waiting) == Verdict::kKvMemoryFull &&
              !std::exchange(waiting.account->is_waiting_for_memory, true)) {
            memory_waiters_.push_back(waiting.account);
          }
          return false;
        },
        active_load + load, now, max_slack);
    if (!sequence) break;
    if (sequence->is_waiting() && !TryAdmitSequence(sequence, now)) continue;
    while (has_room() && !sequence->GetUnscheduledLoad().empty()) {
      segments.push_back(std::make_unique<Segment>(sequence, context_.decoder,
                                                   context_.cost_model,
                                                   Priority::kBackground));
      load += segments.back()->GetLoad();
      if (planner_.ShouldYield(*sequence, load)) break;
    }
  }
  const TimePoint end_time = GetPrefillClockTime(now) +
                             FromSeconds(context_.cost_model.PredictPassSeconds(
                                 Priority::kBackground, load));
  for (const auto& segment : segments) segment->predicted_end_time = end_time;
  if (!load.empty()) planner_.RecordLaunch(load, now);
  context_.statistics.prefilled_token_count += load.row_count;
  return segments;
}

void PrefillScheduler::RefuseExpiredSequences(TimePoint now) {
  if (planner_.queued_seconds() == 0) return;
  const AdmissionPolicy policy =
      MakeAdmissionPolicy(!planner_.IsSeverelyOverloaded());
  const auto can_admit = [&](const Sequence& waiting) {
    return CanAdmit(policy, waiting);
  };
  const RowLoad active_load = GetActivity().load;
  for (const auto& sequence :
       planner_.ListExpiredSequences(can_admit, active_load, now)) {
    ++context_.statistics.refused_request_count;
    // A refusal that only the overload causes must not prolong it.
    if (!sequence->request.has_alternative &&
        !(planner_.HasIdlePrefill(active_load) && can_admit(*sequence))) {
      planner_.RecordRefusal();
    }
    context_.fail_sequence(*sequence,
                           MakeRefusal(CheckSequence(policy, *sequence)));
  }
}

}  // namespace moeserve
