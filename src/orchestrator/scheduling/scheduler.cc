#include "orchestrator/scheduling/scheduler.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "base/latency_limits.h"

namespace moeserve {
namespace {

using State = Sequence::State;

// Unused memory is released within two of these.
constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);
// Refusals and prediction errors are forgotten within two of these.
constexpr Duration kExpiryInterval = std::chrono::seconds(5);

}  // namespace

Scheduler::Scheduler(boost::asio::io_context& event_loop,
                     const Decoder& decoder, KvCache& kv_cache,
                     ExpertClient& expert_client, Executor& executor,
                     const SchedulerOptions& options,
                     std::unique_ptr<KvPeers> peers)
    : context_{.event_loop = event_loop,
               .decoder = decoder,
               .expert_client = expert_client,
               .executor = executor,
               .options = options,
               .on_pass_complete =
                   std::bind_front(&Scheduler::CompletePass, this),
               .fail_sequence = std::bind_front(&Scheduler::FailSequence, this),
               .on_capacity_available = [this] { LaunchCohorts(); }},
      memory_(kv_cache, options.headroom,
              std::bind_front(&Scheduler::PreemptSequence, this)),
      publisher_(event_loop, kv_cache.prefix_cache(),
                 std::bind_front(&Scheduler::FetchPrefix, this)),
      launch_timer_(event_loop),
      maintenance_timer_(event_loop, kMaintenanceInterval,
                         [this] { RunMaintenance(); }) {
  if (peers == nullptr) return;
  exchange_ = std::make_unique<KvExchange>(
      context_, memory_, publisher_, std::move(peers),
      std::bind_front(&Scheduler::QueueSequence, this),
      /*on_store=*/[this] { last_activity_time_ = Clock::now(); });
}

std::shared_ptr<Sequence> Scheduler::StartSequence(SequenceRequest request) {
  auto sequence =
      std::make_shared<Sequence>(std::move(request), memory_.kv_cache());
  sequence->account = context_.fair_queue.GetAccount(
      sequence->request.tenant, sequence->request.tenant_weight);
  sequence->arrival_time = Clock::now();
  publisher_.AwaitPrefix(sequence);
  return sequence;
}

void Scheduler::FetchPrefix(const std::shared_ptr<Sequence>& sequence) {
  const TimePoint now = Clock::now();
  if (sequence->request.is_fork &&
      memory_.TryReserveForTransfer(sequence, now)) {
    ShareComputedPrefix(*sequence);
    sequence->FindPrefix(memory_.kv_cache().prefix_cache(), now);
    return QueueSequence(sequence);
  }
  if (!exchange_ || sequence->request.prefix_source.empty())
    return QueueSequence(sequence);
  if (prefill_.TryRefuseBeforeFetch(sequence, now)) return ScheduleLaunch(now);
  if (!memory_.TryReserveForTransfer(sequence, now))
    return QueueSequence(sequence);
  sequence->TransitionTo(State::kReceivingKv);
  exchange_->fetcher().StartFetch(sequence);
}

// The source may be writing the later positions of a partial page.
void Scheduler::ShareComputedPrefix(Sequence& sequence) {
  auto [position_count, pages] = memory_.FindComputedPrefix(
      sequence.request.tenant, sequence.GetReusableTokens());
  const int partial_count = position_count % kKvPagePositionCount;
  const auto full_pages =
      std::span(pages).first(position_count / kKvPagePositionCount);
  KvCache::PageTable& table = sequence.page_table;
  table.AdoptPrefix(
      {position_count - partial_count, {full_pages.begin(), full_pages.end()}});
  if (partial_count == 0) return;
  table.ExtendPrefix(position_count);
  context_.decoder.CopyKvPositions(partial_count, pages.back().get(),
                                   table.pages().back().get(),
                                   KvCopyDirection::kPageToPage);
}

// A longer wait for a prefix, as in a fetch, does not count toward the
// deadline, so it causes no refusal.
void Scheduler::QueueSequence(const std::shared_ptr<Sequence>& sequence) {
  const TimePoint now = Clock::now();
  if (sequence->state == State::kReceivingKv)
    sequence->FindPrefix(memory_.kv_cache().prefix_cache(), now);
  prefill_.AddSequence(
      sequence,
      std::max(sequence->arrival_time, now - PendingPrefixes::kWaitTimeout),
      now);
  ScheduleLaunch(now);
}

void Scheduler::StopSequence(Sequence& sequence, State state) {
  const bool was_stopped = sequence.is_stopped();
  if (!sequence.is_released()) sequence.TransitionTo(state);
  memory_.RecordStop(sequence);
  if (was_stopped && !memory_.has_waiters()) return;
  decode_.RemoveSequence(sequence);
  last_activity_time_ = Clock::now();
  ScheduleLaunch(last_activity_time_);
}

void Scheduler::FailSequence(Sequence& sequence, const absl::Status& status) {
  if (sequence.is_released()) return;
  StopSequence(sequence, State::kReleased);
  sequence.request.on_failure(status);
}

void Scheduler::ReleaseSequence(Sequence& sequence) {
  StopSequence(sequence, State::kReleased);
  publisher_.ScheduleCheck();
}

void Scheduler::PreemptSequence(Sequence& sequence) {
  context_.statistics.preempted_sequence_count += !sequence.is_stopped();
  FailSequence(sequence, MakeKvMemoryFullError());
}

void Scheduler::ContinueSequence(const std::shared_ptr<Sequence>& sequence) {
  const TimePoint now = Clock::now();
  EnqueueDecode(sequence, now);
  ScheduleLaunch(now);
}

SchedulerStatistics Scheduler::GetStatistics() const {
  const CostModel& cost_model = context_.cost_model;
  const PrefillPlanner& prefill_planner = prefill_.planner();
  SchedulerStatistics statistics = context_.statistics;
  statistics.pipelines.urgent = decode_.pipeline().statistics();
  statistics.pipelines.background = prefill_.pipeline().statistics();
  statistics.busy_time = context_.executor.GetBusyTime() +
                         statistics.pipelines.urgent.inline_time +
                         statistics.pipelines.background.inline_time;
  const RowLoad in_flight_load = prefill_.pipeline().in_flight_load();
  const RowLoad typical_prompt =
      RowLoad::FromRange(0, kPromptTokensWithinLimit);
  statistics.running_sequence_count = memory_.load().row_count;
  statistics.round_trip_time =
      FromSeconds(cost_model.GetNetworkSeconds(Priority::kUrgent) /
                  context_.decoder.config().layer_count);
  statistics.is_full =
      !prefill_.HasCapacity(context_.options.first_token_limit -
                            prefill_planner.PredictPrefillTime(typical_prompt));
  statistics.free_position_count =
      memory_.CountFreePositions(prefill_planner.committed_position_count());
  statistics.prefill_delay = prefill_planner.PredictWaitTime(in_flight_load);
  statistics.prefill_seconds_per_token =
      prefill_planner.GetServiceSeconds(typical_prompt) /
      prefill_planner.service_rate() / typical_prompt.row_count;
  const RowLoad streams = memory_.load() + RowLoad{1, kPromptTokensWithinLimit};
  statistics.stream_capacity =
      streams.row_count * ToSeconds(context_.options.gap_limit) /
      cost_model.GetMarginalSeconds(Priority::kUrgent, streams);
  statistics.min_pass_seconds = cost_model.PredictPassSeconds(
      Priority::kUrgent, {1, kPromptTokensWithinLimit});
  statistics.current_pass_seconds = cost_model.GetCurrentDecodePassSeconds();
  statistics.utilization = std::lerp(
      decode_.planner().GetUtilization(), 1,
      std::min(1.0, prefill_planner.GetServiceSeconds(in_flight_load) /
                        prefill_planner.window_seconds()));
  return statistics;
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

// Streams run ahead unless prompts need the time. Each pass reads most experts,
// so it then starts as late as the deadlines allow.
void Scheduler::LaunchCohorts() {
  const TimePoint now = Clock::now();
  memory_.ServeWaiters(now);
  prefill_.UpdatePlan();
  ScheduleLaunch(decode_.LaunchCohorts(now, /*is_paced=*/prefill_.HasBacklog(),
                                       prefill_.planner().IsOverloaded()));
  prefill_.LaunchCohorts(now);
}

// Returns whether the load is infeasible although it would be small with one
// stream less. Admission then refuses every further stream.
bool Scheduler::IsLimitedByRoundTrips() const {
  const RowLoad load = memory_.load();
  return !load.empty() && prefill_.pipeline().in_flight_load().empty() &&
         IsSmallLoad(context_.cost_model, decode_.planner(),
                     load * (1 - 1 / load.row_count),
                     context_.decoder.config().context_length) &&
         !decode_.planner().IsFeasible(load);
}

void Scheduler::CompletePass(Priority priority, const SegmentList& segments) {
  const TimePoint now = Clock::now();
  if (priority == Priority::kUrgent && IsLimitedByRoundTrips())
    context_.cost_model.RecordMinNetworkTime();
  for (const auto& segment : segments) {
    Sequence& sequence = *segment->sequence;
    if (sequence.state == State::kPrefilling) RecordPrefill(*segment);
    if (!segment->samples_token || sequence.is_stopped()) continue;
    assert(segment->end == sequence.tokens.size());
    ++context_.statistics.generated_token_count;
    if (priority == Priority::kUrgent &&
        now - sequence.last_token_time > kMaxTokenGap)
      ReportLongGap(*segment, now);
    sequence.tokens.push_back(segment->sampled_token.token);
    memory_.RecordToken(segment->sequence);
    if (sequence.request.on_token(
            segment->end - sequence.request.generation.prompt.size(),
            segment->sampled_token)) {
      EnqueueDecode(segment->sequence, now);
    } else {
      StopSequence(sequence, sequence.finish_time == TimePoint::max()
                                 ? State::kPaused
                                 : State::kFinished);
    }
    publisher_.RecordToken(segment->sequence);
  }
  LaunchCohorts();
}

// A replay may precede sequences that arrived before it. An endless series of
// later new requests is no progress of theirs.
void Scheduler::RecordPrefill(const Segment& segment) {
  Sequence& sequence = *segment.sequence;
  min_advanced_arrival_time_ =
      std::min(min_advanced_arrival_time_, sequence.request.is_accepted()
                                               ? TimePoint::min()
                                               : sequence.arrival_time);
  publisher_.PublishReplay(sequence, segment.end);
}

void Scheduler::ReportLongGap(const Segment& segment, TimePoint now) const {
  const Sequence& sequence = *segment.sequence;
  if (!sequence.request.on_long_gap) return;
  const TimePoint start_time = sequence.last_token_time;
  sequence.request.on_long_gap(
      {.position = segment.end -
                   static_cast<int>(sequence.request.generation.prompt.size()),
       .queue_time = segment.launch_time - start_time,
       .pass_time = now - segment.launch_time,
       .pause_time =
           decode_.pipeline().pause_meter().GetSilence(start_time, now),
       .is_tenant_slowed = sequence.slowed_time >= start_time,
       .stream_count = static_cast<int>(memory_.load().row_count),
       .cohort_count = decode_.planner().plan().cohort_count,
       .delays = segment.delays ? *segment.delays : PassDelays()});
}

void Scheduler::EnqueueDecode(const std::shared_ptr<Sequence>& sequence,
                              TimePoint now) {
  sequence->TransitionTo(State::kDecoding);
  if (memory_.ExtendOrPreempt(sequence, now))
    decode_.AddSequence(sequence, now);
}

void Scheduler::RunMaintenance() {
  const TimePoint now = Clock::now();
  context_.cost_model.set_idle_round_trip_time(
      context_.expert_client.GetIdleRoundTripTime());
  context_.fair_queue.RemoveIdleAccounts();
  publisher_.RemoveDestroyedSequences();
  memory_.ReleaseUnusedMemory(
      now, /*is_idle=*/memory_.load().empty() &&
               now - last_activity_time_ >=
                   context_.options.idle_timeout - 2 * kMaintenanceInterval);
  publisher_.ScheduleCheck();
  if (memory_.has_waiters()) ScheduleLaunch(now);
  if (prefill_.pipeline().in_flight_load().empty())
    context_.cost_model.DecayPrefillDelays();
  if (now < last_expiry_time_ + kExpiryInterval) return;
  last_expiry_time_ = now;
  context_.cost_model.ExpireSamples();
  prefill_.ExpireRefusals();
}

}  // namespace moeserve
