#include "orchestrator/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/heap.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""min;

// Passes aim below the gap limit because their times vary.
constexpr double kTargetGapFraction = 0.88;
// Where round trips alone approach the gap limit, the target follows them.
constexpr double kMinTargetOverNetworkTime = 1.4;
// A cohort may exceed its equal share of the window by this factor.
constexpr double kMaxCohortShare = 1.2;
// The part of the window that decoding may fill; the rest is for prefill.
constexpr double kMaxDecodeFraction = 0.9;
constexpr int kPromptTokensWithinLimit = 1000;
constexpr Duration kDelayPerExtraPromptToken = 1ms;
// Leaves time for detecting the failure within a stall of 5 s.
constexpr Duration kRecoveryDeadline = 2500ms;
constexpr Duration kPrefixLifetime = 5min;
constexpr Duration kMemoryCheckInterval = 500ms;

}  // namespace

Scheduler::Scheduler(boost::asio::io_context& event_loop,
                     const Decoder& decoder, KvCache& kv_cache,
                     ExpertClient& expert_client,
                     const SchedulerOptions& options)
    : decoder_(decoder),
      kv_cache_(kv_cache),
      expert_client_(expert_client),
      options_(options),
      cost_model_(decoder.config()),
      // Starts as if the expert hosts had as many threads, all 70% busy.
      window_(1.4 * options.threads.count * ToSeconds(options.gap_limit) /
                  decoder.config().layer_count,
              cost_model_.GetTotalCost(0, kKvPagePositionCount / 2)),
      prefill_queue_(cost_model_),
      memory_timer_(event_loop, kMemoryCheckInterval,
                    [this] { ReleaseUnusedMemory(); }),
      pipeline_(event_loop, decoder, expert_client, options.threads,
                {.on_pass_complete =
                     [this](SegmentList segments) {
                       CompletePass(std::move(segments));
                     },
                 .on_sequence_failure =
                     [this](Sequence& sequence, const absl::Status& status) {
                       StopSequence(sequence);
                       sequence.request.on_failure(status);
                     },
                 .on_capacity_available = [this] { LaunchCohorts(); }}) {}

absl::StatusOr<std::shared_ptr<Sequence>> Scheduler::StartSequence(
    SequenceRequest request) {
  const TimePoint now = Clock::now();
  const std::span<const TokenId> prompt = request.generation.prompt;
  // The last prompt token is always computed, to get its logits.
  PrefixCache::Match match = kv_cache_.prefix_cache().FindPrefix(
      request.tenant, prompt.first(prompt.size() - 1), now);
  const int extra_token_count =
      std::max<int>(0, prompt.size() - kPromptTokensWithinLimit);
  const TimePoint deadline =
      now + (request.is_recovery
                 ? kRecoveryDeadline
                 : options_.first_token_limit +
                       extra_token_count * kDelayPerExtraPromptToken);
  if (absl::Status status =
          CheckAdmission(request, match.token_count, deadline, now);
      !status.ok()) {
    ++statistics_.refused_request_count;
    return status;
  }

  auto sequence = std::make_shared<Sequence>(std::move(request), kv_cache_);
  sequence->cached_token_count = match.token_count;
  sequence->scheduled_count = match.token_count;
  sequence->projected_counts.assign(decoder_.config().layer_count,
                                    match.token_count);
  statistics_.cached_token_count += match.token_count;
  sequence->page_table.AdoptPrefix(std::move(match));
  ++statistics_.admitted_request_count;
  ++statistics_.running_sequence_count;
  UpdateDecodeCost(*sequence);
  prefill_queue_.Add(sequence, deadline);
  LaunchCohorts();
  return sequence;
}

absl::Status Scheduler::CheckAdmission(const SequenceRequest& request,
                                       int cached_token_count,
                                       TimePoint deadline, TimePoint now) {
  ResourcePressure pressure{.kv_memory = kv_cache_.GetReservedFraction(
                                request.GetMaxPositionCount())};
  if (request.is_recovery) {
    return pressure.kv_memory <= 1
               ? absl::OkStatus()
               : absl::ResourceExhaustedError("KV memory is full");
  }
  const int prompt_size = request.generation.prompt.size();
  // Nothing would be gained by refusing a request that has no competition.
  if (statistics_.running_sequence_count > 0) {
    pressure.decode = (decode_cost_ + cost_model_.GetDecodeCost(prompt_size)) /
                      (kMaxDecodeFraction * window_.size());
  }
  if (prefill_queue_.GetNext() != nullptr) {
    // The last chunk needs a pass of its own after it is launched.
    const TimePoint launch_deadline =
        deadline - std::min(2 * GetTargetPassTime(), (deadline - now) / 2);
    pressure.prefill =
        prefill_queue_.GetRequiredRate(
            cost_model_.GetTotalCost(cached_token_count, prompt_size),
            launch_deadline, now) /
        GetPrefillRate();
  }
  const double work =
      CountExpertCalls(decoder_.config().layer_count, prompt_size,
                       cached_token_count, request.generation.max_tokens);
  return admission_policy_.AdmitRequest(
      {request.tenant, request.tenant_weight, work}, pressure, now);
}

void Scheduler::StopSequence(Sequence& sequence) {
  if (std::exchange(sequence.is_stopped, true)) return;
  decode_cost_ -= sequence.decode_cost;
  if (--statistics_.running_sequence_count == 0) decode_cost_ = 0;
  last_activity_time_ = Clock::now();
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
  statistics.pipeline = pipeline_.GetStatistics();
  statistics.prefill_delay =
      FromSeconds(prefill_queue_.GetTotalCost() / GetPrefillRate());
  statistics.utilization = pipeline_.in_flight_cost() / window_.size();
  return statistics;
}

void Scheduler::LaunchCohorts() {
  const int cohort_count = GetCohortCount();
  while (pipeline_.GetActiveCohortCount(GetTargetPassTime()) < cohort_count) {
    SegmentList segments = FormCohort(cohort_count);
    if (segments.empty()) return;
    ++statistics_.cohort_count;
    pipeline_.Launch(std::move(segments));
  }
}

SegmentList Scheduler::FormCohort(int cohort_count) {
  const double max_cost =
      kMaxCohortShare * std::max(window_.size(), decode_cost_) / cohort_count;
  SegmentList segments;
  double cost = 0;
  while (!decode_queue_.empty() && cost < kMaxCohortShare * max_cost) {
    cost += decode_queue_.front()->total_cost;
    segments.push_back(std::move(decode_queue_.front()));
    decode_queue_.pop_front();
  }
  // Sequences with a common prefix become adjacent and share its cache lines.
  std::ranges::sort(segments, {}, [](const auto& segment) {
    return segment->rows[0].kv_pages[0];
  });

  const double prefill_limit =
      std::min(max_cost, window_.size() - pipeline_.in_flight_cost());
  while (std::shared_ptr<Sequence> sequence = prefill_queue_.GetNext()) {
    const double segment_cost = cost_model_.GetTotalCost(
        sequence->scheduled_count, Segment::GetNextEnd(*sequence));
    // Rounds to the nearest segment. One is always allowed to be in flight.
    if (cost + segment_cost / 2 > prefill_limit &&
        cost + pipeline_.in_flight_cost() > 0) {
      break;
    }
    cost += segment_cost;
    segments.push_back(TakeSegment(std::move(sequence)));
    statistics_.prefilled_token_count += segments.back()->row_count();
  }
  return segments;
}

std::unique_ptr<Segment> Scheduler::TakeSegment(
    std::shared_ptr<Sequence> sequence) {
  return std::make_unique<Segment>(std::move(sequence), decoder_, cost_model_,
                                   Clock::now());
}

void Scheduler::CompletePass(SegmentList segments) {
  const TimePoint now = Clock::now();
  double cohort_cost = 0;
  Duration total_pass_time{};
  for (const auto& segment : segments) {
    cohort_cost += segment->total_cost;
    total_pass_time += now - segment->creation_time;
    Sequence& sequence = *segment->sequence;
    if (!segment->samples_token || sequence.is_stopped) continue;
    ++statistics_.generated_token_count;
    sequence.tokens.push_back(segment->sampled_token.token);
    const int output_position =
        segment->end - sequence.request.generation.prompt.size();
    if (sequence.request.on_token(output_position, segment->sampled_token)) {
      UpdateDecodeCost(sequence);
      decode_queue_.push_back(TakeSegment(segment->sequence));
    } else {
      StopSequence(sequence);
    }
  }
  window_.RecordPass(cohort_cost, cohort_cost + pipeline_.in_flight_cost(),
                     total_pass_time / segments.size(), GetTargetPassTime());
  LaunchCohorts();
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
  prefill_queue_.RemoveStopped();
  kv_cache_.prefix_cache().EvictPagesUnusedSince(
      is_idle ? now : now - kPrefixLifetime);
  const size_t resident_bytes = kv_cache_.pool().GetResidentBytes();
  kv_cache_.pool().ReleaseUnusedSlabs();
  if (resident_bytes > 0 && kv_cache_.pool().GetResidentBytes() == 0) {
    ReleaseFreedHeapMemory();
  }
}

// Enough cohorts to keep the threads busy while others are on the network or
// on expert hosts, and no more, because larger cohorts use experts better.
int Scheduler::GetCohortCount() const {
  if (options_.cohort_count > 0) return options_.cohort_count;
  const double network_fraction =
      decoder_.config().layer_count *
      ToSeconds(expert_client_.GetNetworkRoundTripTime()) /
      ToSeconds(GetTargetPassTime());
  return std::lround(2.6 / (1 - network_fraction));
}

Duration Scheduler::GetTargetPassTime() const {
  return FromSeconds(
      std::max(kTargetGapFraction * ToSeconds(options_.gap_limit),
               kMinTargetOverNetworkTime * decoder_.config().layer_count *
                   ToSeconds(expert_client_.GetNetworkRoundTripTime())));
}

// Returns the cost per second that decoding leaves for prefill.
double Scheduler::GetPrefillRate() const {
  return std::max(window_.size() - decode_cost_,
                  (1 - kMaxDecodeFraction) * window_.size()) /
         ToSeconds(GetTargetPassTime());
}

}  // namespace moeserve
