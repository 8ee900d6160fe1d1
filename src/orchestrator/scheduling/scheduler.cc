#include "orchestrator/scheduling/scheduler.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "base/heap.h"

namespace moeserve {
namespace {

using State = Sequence::State;
using Verdict = AdmissionPolicy::Verdict;

// A cohort whose call has been pending for this long waits for a block load or
// a failover. It uses no core, so it does not keep others from starting.
constexpr Duration kStallTime = std::chrono::milliseconds(100);
// Prefill windows that may be stalled before a tenant's next prompt must wait.
constexpr double kMaxStalledWindowCount = 4;
// A cached page expires this long after its last use.
constexpr Duration kPrefixLifetime = std::chrono::minutes(5);
// Unused memory is released within two of these.
constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(500);
// A finished sequence that still awaits its bill after this long loses its
// reservation.
constexpr Duration kFinishedReservationLifetime = std::chrono::seconds(1);
// How often the timeouts of requests that wait for a prefix are checked.
constexpr Duration kDeferralCheckInterval = std::chrono::milliseconds(50);
// Refusals and prediction errors are forgotten within two of these.
constexpr Duration kExpiryInterval = std::chrono::seconds(5);
// After a replay is preempted in its prefill, those of its tenant may not use
// the headroom for this long: half of the default recovery timeout.
constexpr Duration kReplayBackoffTime = std::chrono::seconds(10);

absl::Status MakeRefusal(Verdict verdict) {
  return absl::ResourceExhaustedError(
      verdict == Verdict::kKvMemoryFull ? "KV memory is full"
      : verdict == Verdict::kDecodingFull
          ? "another stream would miss the gap limit"
          : "the prefill queue is full");
}

void RemovePromptLoad(Sequence& sequence) {
  sequence.account->prompt_load -= std::exchange(sequence.prompt_load, {});
  sequence.account->admitted_prompt_count -=
      sequence.state == State::kPrefilling;
}

// Returns the positions that may be cached along with `output_token_count`
// output tokens.
size_t CountCacheablePositions(const Sequence& sequence,
                               size_t output_token_count) {
  const size_t position_count =
      std::min(sequence.request.generation.prompt.size() + output_token_count,
               sequence.tokens.size() - 1);
  // A running sequence still writes to its last page.
  return sequence.is_stopped()
             ? position_count
             : position_count - position_count % kKvPagePositionCount;
}

}  // namespace

Scheduler::Scheduler(boost::asio::io_context& event_loop,
                     const Decoder& decoder, KvCache& kv_cache,
                     ExpertClient& expert_client, Executor& executor,
                     const SchedulerOptions& options)
    : decoder_(decoder),
      kv_cache_(kv_cache),
      expert_client_(expert_client),
      executor_(executor),
      options_(options),
      cost_model_(decoder.config(), executor.worker_count()),
      reservations_(kv_cache,
                    std::bind_front(&Scheduler::PreemptSequence, this)),
      launch_timer_(event_loop),
      deferral_timer_(event_loop),
      memory_timer_(event_loop, kMemoryCheckInterval,
                    [this] {
                      ReleaseUnusedMemory();
                      ScheduleDeferredSequences();
                      ExpireHistory();
                    }),
      pipelines_{CreatePipeline(event_loop, Priority::kUrgent),
                 CreatePipeline(event_loop, Priority::kBackground)} {}

LayerPipeline Scheduler::CreatePipeline(boost::asio::io_context& event_loop,
                                        Priority priority) {
  LayerPipeline::Handlers handlers{
      .on_layer_complete =
          std::bind_front(&CostModel::RecordLayer, &cost_model_, priority),
      .on_pass_complete =
          std::bind_front(&Scheduler::CompletePass, this, priority),
      .on_sequence_failure = std::bind_front(&Scheduler::FailSequence, this),
      .on_capacity_available = [this] { LaunchCohorts(); }};
  return {event_loop, decoder_, expert_client_,
          executor_,  priority, std::move(handlers)};
}

std::shared_ptr<Sequence> Scheduler::StartSequence(SequenceRequest request) {
  auto sequence = std::make_shared<Sequence>(std::move(request), kv_cache_);
  sequence->account = fair_queue_.GetAccount(sequence->request.tenant,
                                             sequence->request.tenant_weight);
  sequence->arrival_time = Clock::now();
  if (!TryQueueSequence(sequence)) {
    deferred_sequences_.push_back(sequence);
    if (deferred_sequences_.size() == 1)
      ScheduleDeferredSequences(kDeferralCheckInterval);
  }
  return sequence;
}

// A next turn's longer wait for its prefix does not count toward the deadline,
// so it causes no refusal.
bool Scheduler::TryQueueSequence(const std::shared_ptr<Sequence>& sequence) {
  const TimePoint now = Clock::now();
  FindPrefix(*sequence, now);
  if (!sequence->request.is_recovery &&
      pending_prefixes_.ShouldWait(*sequence, now)) {
    return false;
  }
  const TimePoint start_time = std::max(
      sequence->arrival_time, now - PendingPrefixes::kSharedPrefixWaitTimeout);
  sequence->arrival_time = start_time - sequence->request.wait_time;
  sequence->deadline =
      prefill_planner_.ComputeDeadline(sequence->request, start_time);
  sequence->prompt_load = sequence->GetUnscheduledLoad();
  sequence->account->prompt_load += sequence->prompt_load;
  const bool should_redirect =
      sequence->request.has_alternative && !sequence->request.is_recovery &&
      !HasCapacity(sequence->deadline - now -
                   prefill_planner_.PredictPrefillTime(sequence->prompt_load));
  prefill_planner_.AddSequence(sequence, should_redirect);
  ScheduleLaunch(now);
  return true;
}

// The plan must not change during a launch, which may release sequences.
void Scheduler::ScheduleDeferredSequences(Duration delay) {
  if (deferred_sequences_.empty()) return;
  deferral_timer_.expires_at(Clock::now() + delay);
  deferral_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    std::erase_if(deferred_sequences_, [this](const auto& sequence) {
      return sequence->is_stopped() || TryQueueSequence(sequence);
    });
    ScheduleDeferredSequences(kDeferralCheckInterval);
  });
}

void Scheduler::AddPendingPrefix(const std::shared_ptr<Sequence>& sequence) {
  const SequenceRequest& request = sequence->request;
  if (sequence->is_released ||
      request.publication_time < (sequence->is_stopped()
                                      ? wire::PUBLICATION_TIME_LAST_TOKEN
                                      : wire::PUBLICATION_TIME_EVERY_TOKEN)) {
    return;
  }
  const size_t output_count =
      sequence->tokens.size() - request.generation.prompt.size();
  pending_prefixes_.Add(sequence,
                        CountCacheablePositions(*sequence, output_count));
  if (request.on_pending_prefix &&
      (output_count == 1 || sequence->is_stopped())) {
    request.on_pending_prefix();
  }
}

// Returns whether a new request would be launched within `slack`.
bool Scheduler::HasCapacity(Duration slack) const {
  return MakeAdmissionPolicy().verdict() == Verdict::kFeasible &&
         prefill_planner_.PredictWaitTime({}) <=
             std::max(Duration::zero(), slack);
}

PrefixCache::Match Scheduler::FindPrefix(Sequence& sequence, TimePoint now) {
  const std::span<const TokenId> prompt = sequence.request.generation.prompt;
  // The last prompt token is always computed, to get its logits.
  PrefixCache::Match match = kv_cache_.prefix_cache().FindPrefix(
      sequence.request.tenant, prompt.first(prompt.size() - 1), now);
  sequence.cached_token_count = sequence.scheduled_count = match.token_count;
  return match;
}

AdmissionPolicy Scheduler::MakeAdmissionPolicy() const {
  return {cost_model_,           decode_planner_,
          fair_queue_,           reservations_.load(),
          GetMaxPositionCount(), decoder_.config().context_length};
}

// A replay of the largest tenant is the next to be preempted. In the headroom,
// that can happen again and again before its prefill ends.
bool Scheduler::ShouldAwaitHeadroom(const Sequence& sequence,
                                    TimePoint now) const {
  const auto get_usage = [](const TenantAccount& account) {
    return account.reserved_load.position_count / account.weight;
  };
  const auto is_larger = [&](const TenantAccount& account) {
    return get_usage(account) > get_usage(*sequence.account);
  };
  return sequence.request.is_recovery &&
         now < sequence.account->replay_backoff_end_time &&
         IsAboveMinShare(*sequence.account) &&
         reservations_.load().position_count + sequence.tokens.size() >
             GetMaxPositionCount() &&
         fair_queue_.ListAccounts(is_larger).empty();
}

bool Scheduler::IsAboveMinShare(const TenantAccount& account) const {
  return account.reserved_load.position_count >
         kMinShareFraction * kv_cache_.GetPositionCapacity();
}

Reservations::Result Scheduler::TryAdmitSequence(
    const std::shared_ptr<Sequence>& sequence, TimePoint now) {
  const Reservations::Result result = ShouldAwaitHeadroom(*sequence, now)
                                          ? Reservations::Result::kFull
                                          : reservations_.TryAdmit(sequence);
  preemptor_ = result == Reservations::Result::kPending ? sequence : nullptr;
  if (result != Reservations::Result::kReserved) return result;
  sequence->is_backfill = !memory_waiters_.empty();
  const SequenceRequest& request = sequence->request;
  sequence->page_table.AdoptPrefix(FindPrefix(*sequence, now));
  sequence->projected_counts.assign(decoder_.config().layer_count,
                                    sequence->cached_token_count);
  sequence->state = State::kPrefilling;
  ++sequence->account->admitted_prompt_count;
  fair_queue_.RecordAdmission(
      *sequence->account, request.is_recovery,
      prefill_planner_.GetServiceSeconds(sequence->GetUnscheduledLoad()));
  prefill_planner_.RecordAdmission();
  if (request.group_id != 0) prefill_planner_.CommitGroup(request.group_id);
  // A migration is a replay that is no recovery.
  if (!request.is_recovery && request.known_tokens.empty())
    statistics_.cached_token_count += sequence->cached_token_count;
  ++statistics_.admitted_request_count;
  request.on_admission(sequence->cached_token_count);
  return result;
}

void Scheduler::MarkWaitingForMemory(
    const std::shared_ptr<TenantAccount>& account) {
  if (!std::exchange(account->is_waiting_for_memory, true))
    memory_waiters_.push_back(account);
}

void Scheduler::ClearMemoryWaits() {
  for (const auto& account : std::exchange(memory_waiters_, {})) {
    account->is_waiting_for_memory = false;
    account->max_replay_token_count = SIZE_MAX;
  }
  is_backfill_blocked_ = false;
}

std::shared_ptr<Sequence> Scheduler::GetPreemptor() const {
  const std::shared_ptr<Sequence> sequence = preemptor_.lock();
  return sequence && sequence->is_waiting() ? sequence : nullptr;
}

void Scheduler::StopSequence(Sequence& sequence) {
  if (sequence.is_stopped()) return;
  RemovePromptLoad(sequence);
  sequence.state = State::kStopped;
  decode_planner_.RemoveSequence(sequence);
  reservations_.RemoveLoad(sequence);
  last_activity_time_ = Clock::now();
  ScheduleLaunch(last_activity_time_);
}

void Scheduler::FailSequence(Sequence& sequence, const absl::Status& status) {
  StopSequence(sequence);
  if (!std::exchange(sequence.is_released, true))
    sequence.request.on_failure(status);
}

void Scheduler::ReleaseSequence(Sequence& sequence) {
  StopSequence(sequence);
  sequence.is_released = true;
  ScheduleDeferredSequences();
}

void Scheduler::PreemptSequence(Sequence& sequence) {
  statistics_.preempted_sequence_count += !sequence.is_stopped();
  if (sequence.request.is_recovery && sequence.state == State::kPrefilling) {
    sequence.account->replay_backoff_end_time =
        Clock::now() + kReplayBackoffTime;
  }
  FailSequence(sequence, MakeRefusal(Verdict::kKvMemoryFull));
}

void Scheduler::ContinueSequence(const std::shared_ptr<Sequence>& sequence) {
  assert(sequence->is_stopped() && !sequence->is_released);
  const TimePoint now = Clock::now();
  EnqueueDecode(sequence, now);
  ScheduleLaunch(now);
}

void Scheduler::PublishPrefix(Sequence& sequence, size_t output_token_count) {
  const SequenceRequest& request = sequence.request;
  const size_t prompt_length = request.generation.prompt.size();
  if (sequence.tokens.size() == prompt_length + request.known_tokens.size()) {
    return;
  }
  const size_t position_count =
      CountCacheablePositions(sequence, output_token_count);
  KvCache::PageTable& table = sequence.page_table;
  const size_t resident_count =
      std::min(position_count, table.pages().size() * kKvPagePositionCount);
  kv_cache_.prefix_cache().Insert(
      request.tenant, std::span(sequence.tokens).first(resident_count),
      table.pages(), Clock::now());
  if (table.is_evictable()) table.ReleaseReservation(Clock::now());
  pending_prefixes_.RecordPublication(sequence, position_count);
  ScheduleDeferredSequences();
}

int64_t Scheduler::CountFreePositions() const {
  if (is_backfill_blocked_) return 0;
  return GetMaxPositionCount() - reservations_.load().position_count -
         prefill_planner_.committed_position_count();
}

SchedulerStatistics Scheduler::GetStatistics() const {
  SchedulerStatistics statistics = statistics_;
  statistics.busy_time = executor_.GetBusyTime();
  for (const Priority priority : kPriorities) {
    statistics.pipelines[priority] = pipelines_[priority].statistics();
    statistics.busy_time += statistics.pipelines[priority].inline_time;
  }
  const RowLoad in_flight_load = pipelines_.background.in_flight_load();
  const RowLoad typical_prompt =
      RowLoad::FromRange(0, kPromptTokensWithinLimit);
  statistics.running_sequence_count = reservations_.load().row_count;
  statistics.round_trip_time =
      FromSeconds(cost_model_.GetNetworkSeconds(Priority::kUrgent) /
                  decoder_.config().layer_count);
  statistics.is_full =
      !HasCapacity(options_.first_token_limit -
                   prefill_planner_.PredictPrefillTime(typical_prompt));
  statistics.free_position_count = CountFreePositions();
  statistics.prefill_delay = prefill_planner_.PredictWaitTime(in_flight_load);
  statistics.prefill_seconds_per_token =
      prefill_planner_.GetServiceSeconds(typical_prompt) /
      prefill_planner_.service_rate() / typical_prompt.row_count;
  const RowLoad streams =
      reservations_.load() + RowLoad{1, kPromptTokensWithinLimit};
  statistics.stream_capacity =
      streams.row_count * ToSeconds(options_.gap_limit) /
      cost_model_.GetMarginalSeconds(Priority::kUrgent, streams);
  statistics.min_pass_seconds = cost_model_.PredictPassSeconds(
      Priority::kUrgent, {1, kPromptTokensWithinLimit});
  statistics.utilization = std::lerp(
      decode_planner_.GetUtilization(), 1,
      std::min(1.0, prefill_planner_.GetServiceSeconds(in_flight_load) /
                        prefill_planner_.window_seconds()));
  return statistics;
}

LayerPipeline::Activity Scheduler::GetActivity(Priority priority) const {
  return pipelines_[priority].GetActivity(
      priority == Priority::kUrgent
          ? std::min(kStallTime, options_.gap_limit / 2)
          : kStallTime);
}

void Scheduler::ScheduleLaunch(TimePoint time) {
  if (time >= launch_time_) return;
  launch_time_ = time;
  launch_timer_.expires_at(time);
  launch_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    launch_time_ = TimePoint::max();
    LaunchCohorts();
  });
}

void Scheduler::LaunchCohorts() {
  const TimePoint now = Clock::now();
  prefill_planner_.UpdatePlan();
  LaunchDecodeCohorts(now);
  LaunchPrefillCohorts(now);
  RefuseExpiredSequences(now);
}

// Streams run ahead unless prompts need the time. Each pass reads most experts,
// so it then starts as late as the deadlines allow.
void Scheduler::LaunchDecodeCohorts(TimePoint now) {
  const bool is_paced =
      prefill_planner_.HasBacklog(GetActivity(Priority::kBackground).load);
  const int cohort_count = decode_planner_.UpdatePlan().cohort_count;
  while (!decode_planner_.empty() &&
         (GetActivity(Priority::kUrgent).cohort_count < cohort_count ||
          decode_planner_.IsLaunchOverdue(now))) {
    const TimePoint launch_time = decode_planner_.GetLaunchTime(is_paced);
    if (launch_time > now && !decode_planner_.IsLaunchOverdue(now))
      return ScheduleLaunch(launch_time);
    SegmentList segments;
    for (std::shared_ptr<Sequence>& sequence :
         decode_planner_.TakeCohort(now)) {
      fair_queue_.RecordService(*sequence->account,
                                cost_model_.GetMarginalSeconds(
                                    Priority::kUrgent, sequence->decode_load));
      segments.push_back(std::make_unique<Segment>(
          std::move(sequence), decoder_, cost_model_, Priority::kUrgent));
    }
    if (segments.empty()) return;
    ++statistics_.cohort_count;
    pipelines_.urgent.Launch(std::move(segments));
  }
}

void Scheduler::LaunchPrefillCohorts(TimePoint now) {
  const PrefillPlanner& planner = prefill_planner_;
  if (const auto preemptor = GetPreemptor()) {
    ClearMemoryWaits();
    TryAdmitSequence(preemptor, now);
  }
  if (planner.queued_seconds() == 0) ClearMemoryWaits();
  while (planner.queued_seconds() > 0) {
    const auto [cohort_count, active_load] = GetActivity(Priority::kBackground);
    const std::optional<Duration> max_slack =
        planner.GetMaxLaunchSlack(cohort_count, active_load, now);
    if (!max_slack) return;
    SegmentList segments = FormPrefillCohort(active_load, now, *max_slack);
    if (segments.empty()) return;
    ++statistics_.cohort_count;
    pipelines_.background.set_max_row_count(planner.cohort_row_count());
    pipelines_.background.Launch(std::move(segments));
    kv_cache_.pool().PrefaultSlabs(executor_);
    prefill_planner_.UpdatePlan();
  }
}

SegmentList Scheduler::FormPrefillCohort(RowLoad active_load, TimePoint now,
                                         Duration max_slack) {
  const PrefillPlanner& planner = prefill_planner_;
  SegmentList segments;
  RowLoad load;
  const auto has_room = [&] {
    return load.row_count < planner.cohort_row_count() &&
           planner.GetServiceSeconds(load) < planner.cohort_seconds();
  };
  ClearMemoryWaits();
  while (has_room()) {
    const AdmissionPolicy policy = MakeAdmissionPolicy();
    const std::shared_ptr<Sequence> sequence = planner.SelectSequence(
        [&](const Sequence& waiting) {
          if (CanAdmit(policy, waiting)) return true;
          if (CheckSequence(policy, waiting) == Verdict::kKvMemoryFull)
            MarkWaitingForMemory(waiting.account);
          return false;
        },
        active_load + load, now, max_slack);
    if (!sequence) break;
    if (sequence->is_waiting() &&
        TryAdmitSequence(sequence, now) != Reservations::Result::kReserved) {
      MarkWaitingForMemory(sequence->account);
      // Halving bounds the attempts for a tenant with many replays.
      sequence->account->max_replay_token_count = sequence->tokens.size() / 2;
      // Other tenants may use the free memory, but not starve a small tenant.
      is_backfill_blocked_ |= !IsAboveMinShare(*sequence->account) &&
                              reservations_.HasExcessBackfill();
      continue;
    }
    while (has_room() && !sequence->GetUnscheduledLoad().empty()) {
      segments.push_back(std::make_unique<Segment>(
          sequence, decoder_, cost_model_, Priority::kBackground));
      load += segments.back()->GetLoad();
      if (planner.ShouldYield(*sequence, load)) break;
    }
  }
  const TimePoint end_time =
      GetPrefillClockTime(now) +
      FromSeconds(cost_model_.PredictPassSeconds(Priority::kBackground, load));
  for (const auto& segment : segments) segment->predicted_end_time = end_time;
  if (!load.empty()) prefill_planner_.RecordLaunch(load, now);
  statistics_.prefilled_token_count += load.row_count;
  return segments;
}

TimePoint Scheduler::GetPrefillClockTime(TimePoint now) const {
  return now - pipelines_.background.load_wait_time();
}

Verdict Scheduler::CheckSequence(const AdmissionPolicy& policy,
                                 const Sequence& sequence) const {
  const TenantAccount& account = *sequence.account;
  const bool is_blocked_by_own_tenant =
      sequence.request.is_recovery
          ? sequence.tokens.size() > account.max_replay_token_count
          : account.is_waiting_for_memory;
  return is_blocked_by_own_tenant || is_backfill_blocked_ || GetPreemptor()
             ? Verdict::kKvMemoryFull
             : policy.CheckTenant(account);
}

bool Scheduler::CanAdmit(const AdmissionPolicy& policy,
                         const Sequence& sequence) const {
  const bool is_stalled =
      prefill_planner_.GetServiceSeconds(
          pipelines_.background.in_flight_load()) >
      kMaxStalledWindowCount * prefill_planner_.window_seconds();
  return !(is_stalled && sequence.account->admitted_prompt_count > 0) &&
         CheckSequence(policy, sequence) <= (sequence.request.is_recovery
                                                 ? Verdict::kDecodingFull
                                                 : Verdict::kFeasible);
}

void Scheduler::RefuseExpiredSequences(TimePoint now) {
  if (prefill_planner_.queued_seconds() == 0) return;
  const AdmissionPolicy policy = MakeAdmissionPolicy();
  const auto can_admit = [&](const Sequence& waiting) {
    return CanAdmit(policy, waiting);
  };
  const RowLoad active_load = GetActivity(Priority::kBackground).load;
  for (const auto& sequence :
       prefill_planner_.ListExpiredSequences(can_admit, active_load, now)) {
    if (sequence == GetPreemptor()) continue;
    ++statistics_.refused_request_count;
    // A refusal that only the overload causes must not prolong it.
    if (!sequence->request.has_alternative &&
        !(prefill_planner_.HasIdlePrefill(active_load) &&
          can_admit(*sequence))) {
      prefill_planner_.RecordRefusal();
    }
    FailSequence(*sequence, MakeRefusal(CheckSequence(policy, *sequence)));
  }
}

// Refusals then keep the load one stream above a small one.
bool Scheduler::IsLimitedByRoundTrips() const {
  const RowLoad load = reservations_.load();
  return !load.empty() && pipelines_.background.in_flight_load().empty() &&
         IsSmallLoad(cost_model_, decode_planner_,
                     load * (1 - 1 / load.row_count),
                     decoder_.config().context_length) &&
         !decode_planner_.IsFeasible(load);
}

void Scheduler::CompletePass(Priority priority, const SegmentList& segments,
                             Duration sampling_time) {
  const TimePoint now = Clock::now();
  if (priority == Priority::kBackground) {
    cost_model_.RecordPrefillError(GetPrefillClockTime(now) -
                                   segments.front()->predicted_end_time);
  } else {
    cost_model_.RecordSampling(segments.size(), sampling_time);
    if (IsLimitedByRoundTrips()) cost_model_.RecordMinNetworkTime();
  }
  for (const auto& segment : segments) {
    Sequence& sequence = *segment->sequence;
    if (!segment->samples_token || sequence.is_stopped()) continue;
    assert(segment->end == sequence.tokens.size());
    ++statistics_.generated_token_count;
    sequence.tokens.push_back(segment->sampled_token.token);
    if (sequence.request.on_token(
            segment->end - sequence.request.generation.prompt.size(),
            segment->sampled_token)) {
      EnqueueDecode(segment->sequence, now);
    } else {
      StopSequence(sequence);
    }
    AddPendingPrefix(segment->sequence);
  }
  LaunchCohorts();
}

void Scheduler::EnqueueDecode(const std::shared_ptr<Sequence>& sequence,
                              TimePoint now) {
  RemovePromptLoad(*sequence);
  sequence->state = State::kDecoding;
  if (!reservations_.TryExtend(*sequence)) return PreemptSequence(*sequence);
  decode_planner_.AddSequence(sequence, now);
}

void Scheduler::ExpireHistory() {
  const TimePoint now = Clock::now();
  if (now < last_expiry_time_ + kExpiryInterval) return;
  last_expiry_time_ = now;
  cost_model_.ExpireSamples();
  prefill_planner_.ExpireRefusals();
}

void Scheduler::ReleaseUnusedMemory() {
  fair_queue_.RemoveIdleAccounts();
  reservations_.RemoveDestroyedSequences();
  pending_prefixes_.RemoveDestroyedSequences();
  const TimePoint now = Clock::now();
  const bool is_idle = reservations_.load().empty() &&
                       now - last_activity_time_ >=
                           options_.idle_timeout - 2 * kMemoryCheckInterval;
  kv_cache_.prefix_cache().EvictPagesUnusedSince(
      is_idle ? now : now - kPrefixLifetime);
  reservations_.ReleaseFinishedSequences(now - kFinishedReservationLifetime);
  // Their responses are still being sent, so the idle timeout does not apply.
  kv_cache_.TrimEvictableTables(now - kPrefixLifetime);
  const size_t resident_bytes = kv_cache_.pool().GetResidentBytes();
  kv_cache_.pool().ReleaseUnusedSlabs();
  if (resident_bytes > 0 && kv_cache_.pool().GetResidentBytes() == 0) {
    ReleaseFreedHeapMemory();
  }
}

}  // namespace moeserve
