#include "orchestrator/scheduling/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/heap.h"
#include "protocol/session/limits.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""min;

// A decode cohort may exceed its equal share of the streams by this factor.
constexpr double kMaxCohortShare = 1.25;
// The part of its window that decoding may fill, which leaves time for prefill.
constexpr double kMaxDecodeFraction = 0.9;
// A deferred prompt joins the others when it has this much more time left than
// a new, short prompt.
constexpr Duration kPromotionMargin = 1000ms;
constexpr double kFullPressure = 0.95;
constexpr int kPromptTokensWithinLimit = 1000;
constexpr Duration kDelayPerExtraPromptToken = 1ms;
// Leaves time for detecting the failure within a stall of 5 s. A replay also
// precedes every request that arrives after it.
constexpr Duration kRecoveryDeadline = 2500ms;
constexpr Duration kPrefixLifetime = 5min;
constexpr Duration kMemoryCheckInterval = 500ms;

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
      cost_model_(decoder.config()),
      pacing_policy_(decoder.config(), options),
      prefill_planner_(decoder, pacing_policy_),
      decode_timer_(event_loop),
      memory_timer_(event_loop, kMemoryCheckInterval,
                    [this] { ReleaseUnusedMemory(); }),
      pipelines_{CreatePipeline(event_loop, Priority::kUrgent),
                 CreatePipeline(event_loop, Priority::kBackground)} {}

LayerPipeline Scheduler::CreatePipeline(boost::asio::io_context& event_loop,
                                        Priority priority) {
  LayerPipeline::Handlers handlers{
      .on_pass_complete =
          std::bind_front(&Scheduler::CompletePass, this, priority),
      .on_sequence_failure =
          [this](Sequence& sequence, const absl::Status& status) {
            StopSequence(sequence);
            sequence.request.on_failure(status);
          },
      .on_capacity_available = [this] { LaunchCohorts(); }};
  return {event_loop, decoder_, expert_client_,
          executor_,  priority, std::move(handlers)};
}

absl::StatusOr<std::shared_ptr<Sequence>> Scheduler::StartSequence(
    SequenceRequest request) {
  const TimePoint now = Clock::now();
  const std::span<const TokenId> prompt = request.generation.prompt;
  // The last prompt token is always computed, to get its logits.
  PrefixCache::Match match = kv_cache_.prefix_cache().FindPrefix(
      request.tenant, prompt.first(prompt.size() - 1), now);
  // A flooding tenant's deadline follows that of the longest prompt.
  const int extra_token_count =
      request.is_tenant_flooding
          ? decoder_.config().context_length
          : std::max<int>(0, prompt.size() - kPromptTokensWithinLimit);
  const TimePoint deadline =
      now + (request.is_recovery
                 ? std::min(kRecoveryDeadline, options_.first_token_limit) -
                       request.stall_time
                 : options_.first_token_limit +
                       extra_token_count * kDelayPerExtraPromptToken);
  const AdmissionPolicy::Request charge{
      request.tenant, request.tenant_weight,
      GetWork(match.token_count, request.GetMaxPositionCount()),
      request.has_alternative, request.gateway_refused_fraction};
  if (absl::Status status =
          CheckAdmission(request, charge, match.token_count, deadline, now);
      !status.ok()) {
    ++statistics_.refused_request_count;
    return status;
  }

  auto sequence = std::make_shared<Sequence>(std::move(request), kv_cache_);
  sequence->charge = charge;
  sequence->cached_token_count = match.token_count;
  sequence->scheduled_count = match.token_count;
  sequence->projected_counts.assign(decoder_.config().layer_count,
                                    match.token_count);
  statistics_.cached_token_count += match.token_count;
  sequence->page_table.AdoptPrefix(std::move(match));
  ++statistics_.admitted_request_count;
  ++statistics_.running_sequence_count;
  UpdateDecodeCost(*sequence);
  prefill_planner_.AddSequence(sequence, deadline);
  LaunchCohorts();
  return sequence;
}

absl::Status Scheduler::CheckAdmission(const SequenceRequest& request,
                                       const AdmissionPolicy::Request& charge,
                                       int cached_token_count,
                                       TimePoint deadline, TimePoint now) {
  ResourcePressure pressure{.kv_memory = kv_cache_.GetReservedFraction(
                                request.GetMaxPositionCount())};
  const int prompt_size =
      request.generation.prompt.size() + request.known_tokens.size();
  const double prefill_cost =
      cost_model_.GetTotalCost(cached_token_count, prompt_size);
  if (request.is_recovery) {
    if (request.can_wait && GetPrefillDelay() > kMaxReplayQueueDelay) {
      return absl::ResourceExhaustedError("the prefill queue is full");
    }
    if (pressure.kv_memory > 1) {
      return absl::ResourceExhaustedError("KV memory is full");
    }
    return admission_policy_.AdmitReplay(
        charge, FromSeconds(prefill_cost / pacing_policy_.GetPrefillRate()),
        GetPrefillDelay(), now);
  }
  // Nothing would be gained by refusing a request that has no competition.
  if (statistics_.running_sequence_count > 0) {
    const double decode_cost =
        decode_cost_ + cost_model_.GetDecodeCost(prompt_size);
    pressure.decode = decode_cost / GetDecodeCapacity();
    pressure.sustained_decode =
        decode_cost / pacing_policy_.GetSustainableDecodeCost();
  }
  // Only a deferred request waits for the other deferred ones.
  const double deferred_cost =
      request.is_tenant_flooding ? prefill_planner_.deferred_cost() : 0;
  const double queued_cost =
      prefill_planner_.queue().total_cost() + deferred_cost;
  if (queued_cost > 0) {
    // The last chunk needs a pass of its own after it is launched.
    const Duration pass_time = std::min(prefill_planner_.PredictPassTime(),
                                        options_.first_token_limit / 2);
    const double rate = prefill_planner_.PredictRate();
    pressure.backlog =
        queued_cost / rate / ToSeconds(options_.first_token_limit - pass_time);
    pressure.prefill =
        prefill_planner_.queue().GetRequiredRate(prefill_cost + deferred_cost,
                                                 deadline, now + pass_time) /
        rate;
  }
  return admission_policy_.AdmitRequest(charge, pressure, now);
}

double Scheduler::GetWork(int begin, int end) const {
  return kExpertsPerToken * decoder_.config().layer_count * (end - begin);
}

void Scheduler::StopSequence(Sequence& sequence) {
  if (std::exchange(sequence.is_stopped, true)) return;
  const double work =
      GetWork(sequence.cached_token_count, sequence.scheduled_count);
  admission_policy_.CorrectWork(sequence.charge, work);
  sequence.charge.work = work;
  // Resetting to zero discards the accumulated rounding error.
  decode_cost_ = --statistics_.running_sequence_count == 0
                     ? 0
                     : decode_cost_ - sequence.decode_cost;
  last_activity_time_ = Clock::now();
  prefill_planner_.RemoveSequence(sequence);
}

void Scheduler::ContinueSequence(const std::shared_ptr<Sequence>& sequence) {
  sequence->is_stopped = false;
  sequence->decode_cost = 0;
  sequence->pacing_time = Clock::now();
  ++statistics_.running_sequence_count;
  EnqueueDecode(sequence);
  LaunchCohorts();
}

void Scheduler::PublishPrefix(const Sequence& sequence) {
  const GenerationRequest& request = sequence.request.generation;
  if (sequence.request.is_recovery ||
      sequence.tokens.size() == request.prompt.size()) {
    return;
  }
  kv_cache_.prefix_cache().Insert(sequence.request.tenant, request.prompt,
                                  sequence.page_table.pages(), Clock::now());
}

SchedulerStatistics Scheduler::GetStatistics() const {
  SchedulerStatistics statistics = statistics_;
  statistics.busy_time = executor_.GetBusyTime();
  for (const Priority priority : kPriorities) {
    const LayerPipeline& pipeline = pipelines_[priority];
    statistics.pipelines[priority] = pipeline.statistics();
    statistics.busy_time += pipeline.statistics().inline_time;
    statistics.utilization = std::max(
        statistics.utilization,
        pipeline.in_flight_cost() / pacing_policy_.GetWindow(priority));
  }
  statistics.is_full =
      statistics.running_sequence_count > 0 &&
      (pacing_policy_.IsNearGapLimit() ||
       std::max(decode_cost_ / GetDecodeCapacity(),
                kv_cache_.GetReservedFraction()) > kFullPressure);
  statistics.prefill_delay = GetPrefillDelay();
  statistics.prefill_seconds_per_token =
      pacing_policy_.prefill_row_cost() / pacing_policy_.GetPrefillRate();
  return statistics;
}

void Scheduler::LaunchCohorts() {
  const TimePoint now = Clock::now();
  prefill_planner_.PromoteSequences(now + options_.first_token_limit +
                                    kPromotionMargin);
  pacing_policy_.Update(expert_client_.GetNetworkRoundTripTime(),
                        prefill_planner_.queue().total_cost() +
                            pipelines_.background.in_flight_cost(),
                        now);
  pacing_policy_.SetOverloadSeverity(admission_policy_.GetOverloadSeverity());
  LaunchDecodeCohorts();
  LaunchPrefillCohorts();
}

void Scheduler::LaunchDecodeCohorts() {
  const int cohort_count = pacing_policy_.ChooseDecodeCohortCount(
      decode_cost_, statistics_.running_sequence_count);
  while (!decode_queue_.empty() &&
         CanLaunchCohort(Priority::kUrgent, cohort_count)) {
    const TimePoint now = Clock::now();
    const Duration period = pacing_policy_.GetDecodePeriod();
    const TimePoint due_time =
        decode_queue_.front()->sequence->pacing_time + period;
    if (due_time > now) {
      if (decode_timer_.expiry() == due_time) return;
      decode_timer_.expires_at(due_time);
      decode_timer_.async_wait([this](boost::system::error_code error) {
        if (!error) LaunchCohorts();
      });
      return;
    }
    SegmentList segments;
    for (double cost = 0; !decode_queue_.empty() &&
                          cost * cohort_count <= kMaxCohortShare * decode_cost_;
         decode_queue_.pop_front()) {
      const Segment& segment =
          *segments.emplace_back(std::move(decode_queue_.front()));
      cost += segment.total_cost;
      // After a late pass the next one is due sooner, which keeps the mean gap.
      segment.sequence->pacing_time = std::max(due_time, now - 2 * period);
    }
    // Sequences with a common prefix become adjacent and share its cache lines.
    // The longest is first, so that each finds all of its prefix in cache.
    std::ranges::sort(segments, {}, [](const auto& segment) {
      return std::pair(segment->rows[0].kv_pages[0],
                       -segment->sequence->cached_token_count);
    });
    ++statistics_.cohort_count;
    pipelines_.urgent.Launch(std::move(segments));
  }
}

void Scheduler::LaunchPrefillCohorts() {
  pipelines_.background.set_max_row_count(
      prefill_planner_.GetMaxCohortRowCount());
  const bool is_decoding =
      !decode_queue_.empty() || pipelines_.urgent.in_flight_cost() > 0;
  while (CanLaunchCohort(Priority::kBackground,
                         pacing_policy_.GetPrefillCohortCount())) {
    SegmentList segments = prefill_planner_.FormCohort(
        pipelines_.background.in_flight_cost(), is_decoding, Clock::now());
    if (segments.empty()) return;
    ++statistics_.cohort_count;
    for (const auto& segment : segments)
      statistics_.prefilled_token_count += segment->row_count();
    pipelines_.background.Launch(std::move(segments));
    kv_cache_.pool().PrefaultSlabs(executor_);
  }
}

// A cohort that has stalled on one call does not keep others from starting.
bool Scheduler::CanLaunchCohort(Priority priority, int cohort_count) const {
  return pipelines_[priority].GetActiveCohortCount(
             pacing_policy_.GetTargetPassTime(priority) / 2) < cohort_count;
}

void Scheduler::CompletePass(Priority priority, const SegmentList& segments) {
  const TimePoint now = Clock::now();
  const bool is_decode = priority == Priority::kUrgent;
  double cohort_cost = 0;
  Duration total_pass_time{};
  for (const auto& segment : segments) {
    cohort_cost += segment->total_cost;
    total_pass_time += now - segment->launch_time;
    Sequence& sequence = *segment->sequence;
    if (!segment->samples_token || sequence.is_stopped) continue;
    ++statistics_.generated_token_count;
    sequence.tokens.push_back(segment->sampled_token.token);
    const int output_position =
        segment->end - sequence.request.generation.prompt.size();
    if (!sequence.request.on_token(output_position, segment->sampled_token)) {
      StopSequence(sequence);
      continue;
    }
    const int remaining_count =
        sequence.request.generation.max_tokens - output_position - 1;
    if (!is_decode) {
      sequence.pacing_time = now;
      sequence.last_token_deadline = now + remaining_count * options_.gap_limit;
    }
    sequence.pacing_time =
        std::min(sequence.pacing_time,
                 pacing_policy_.GetLatestPacingTime(
                     remaining_count, sequence.last_token_deadline, now));
    if (output_position + 1 < sequence.request.unpaced_token_count) {
      sequence.pacing_time = TimePoint();
    }
    EnqueueDecode(segment->sequence);
  }
  pacing_policy_.RecordPass(
      priority, cohort_cost,
      is_decode ? std::max(cohort_cost, decode_cost_)
                : cohort_cost + pipelines_.background.in_flight_cost(),
      total_pass_time / segments.size(), now);
  if (is_decode) UpdatePrefillPause(now);
  LaunchCohorts();
}

// A stream can make up for a late pass, but a prompt has only one deadline.
void Scheduler::UpdatePrefillPause(TimePoint now) {
  const TimePoint resume_time = pacing_policy_.GetPrefillResumeTime();
  if (resume_time > now &&
      resume_time > prefill_planner_.GetLatestResumeTime()) {
    pacing_policy_.EndPrefillPause(now);
  }
  pipelines_.background.PauseUntil(pacing_policy_.GetPrefillResumeTime());
}

void Scheduler::EnqueueDecode(const std::shared_ptr<Sequence>& sequence) {
  UpdateDecodeCost(*sequence);
  decode_queue_.insert(
      std::ranges::upper_bound(
          decode_queue_, sequence->pacing_time, {},
          [](const auto& queued) { return queued->sequence->pacing_time; }),
      std::make_unique<Segment>(sequence, decoder_, cost_model_));
}

Duration Scheduler::GetPrefillDelay() const {
  return FromSeconds(prefill_planner_.queue().total_cost() /
                     pacing_policy_.GetPrefillRate());
}

double Scheduler::GetDecodeCapacity() const {
  return kMaxDecodeFraction * pacing_policy_.GetWindow(Priority::kUrgent);
}

void Scheduler::UpdateDecodeCost(Sequence& sequence) {
  const double cost = cost_model_.GetDecodeCost(sequence.tokens.size() - 1);
  decode_cost_ += cost - std::exchange(sequence.decode_cost, cost);
}

void Scheduler::ReleaseUnusedMemory() {
  const TimePoint now = Clock::now();
  const bool is_idle = statistics_.running_sequence_count == 0 &&
                       now - last_activity_time_ >=
                           options_.idle_timeout - 2 * kMemoryCheckInterval;
  kv_cache_.prefix_cache().EvictPagesUnusedSince(
      is_idle ? now : now - kPrefixLifetime);
  const size_t resident_bytes = kv_cache_.pool().GetResidentBytes();
  kv_cache_.pool().ReleaseUnusedSlabs();
  if (resident_bytes > 0 && kv_cache_.pool().GetResidentBytes() == 0) {
    ReleaseFreedHeapMemory();
  }
}

}  // namespace moeserve
