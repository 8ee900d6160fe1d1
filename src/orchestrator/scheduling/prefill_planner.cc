#include "orchestrator/scheduling/prefill_planner.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// The cost of a cohort, as parts of the window.
constexpr double kMinPrefillCohortFraction = 0.125;
constexpr double kMaxPrefillCohortFraction = 0.5;
// Another tenant's prompt competes with at most this much deferred work.
constexpr double kMaxDeferredCohortFraction = 0.25;
constexpr auto kPartialDeferredCohortInterval = std::chrono::milliseconds(300);
// Deferred cost over ordinary cost, while both kinds are queued.
constexpr double kDeferredShare = 0.02;
// Prefill pauses only if this part of its rate would still meet all deadlines.
constexpr double kPausedPrefillRateFraction = 0.75;

}  // namespace

PrefillPlanner::PrefillPlanner(const Decoder& decoder,
                               const PacingPolicy& pacing_policy)
    : decoder_(decoder),
      pacing_policy_(pacing_policy),
      cost_model_(decoder.config()),
      queue_(cost_model_),
      deferred_queue_(cost_model_) {}

void PrefillPlanner::AddSequence(std::shared_ptr<Sequence> sequence,
                                 TimePoint deadline) {
  const bool is_deferred =
      sequence->request.is_tenant_flooding && !sequence->request.is_recovery;
  (is_deferred ? deferred_queue_ : queue_).Add(std::move(sequence), deadline);
}

void PrefillPlanner::RemoveSequence(const Sequence& sequence) {
  queue_.Update(sequence);
  deferred_queue_.Update(sequence);
}

SegmentList PrefillPlanner::FormCohort(double in_flight_cost, bool is_decoding,
                                       TimePoint now) {
  if (!queue_.empty()) {
    SegmentList segments =
        TakeSegments(queue_, kMaxPrefillCohortFraction, in_flight_cost);
    if (!segments.empty()) AppendDeferredShare(segments);
    return segments;
  }
  if (deferred_queue_.empty() || in_flight_cost > 0) return {};
  // Short prompts wait to share one read of the experts.
  if (is_decoding &&
      deferred_cost() < kMaxDeferredCohortFraction *
                            pacing_policy_.GetWindow(Priority::kBackground) &&
      now - deferred_launch_time_ < kPartialDeferredCohortInterval) {
    return {};
  }
  deferred_launch_time_ = now;
  return TakeSegments(deferred_queue_, kMaxDeferredCohortFraction, 0);
}

// A cohort can exceed its limit by one segment and the deferred share.
int PrefillPlanner::GetMaxCohortRowCount() const {
  return pacing_policy_.GetMaxPrefillRowCount() + 3 * kKvPagePositionCount;
}

Duration PrefillPlanner::PredictPassTime() const {
  return FromSeconds(
      pacing_policy_.GetPrefillSlowdown() *
      ToSeconds(pacing_policy_.GetTargetPassTime(Priority::kBackground)));
}

double PrefillPlanner::PredictRate() const {
  return pacing_policy_.GetPrefillRate() / pacing_policy_.GetPrefillSlowdown();
}

TimePoint PrefillPlanner::GetLatestResumeTime() const {
  return queue_.GetLatestStartTime(kPausedPrefillRateFraction * PredictRate()) -
         PredictPassTime();
}

SegmentList PrefillPlanner::TakeSegments(PrefillQueue& queue,
                                         double window_fraction,
                                         double in_flight_cost) const {
  const double window = pacing_policy_.GetWindow(Priority::kBackground);
  const double max_cost =
      std::min(window * window_fraction, window - in_flight_cost);
  SegmentList segments;
  // A small remainder of the window is not worth a cohort of its own.
  if (max_cost < kMinPrefillCohortFraction * window &&
      queue.total_cost() > max_cost)
    return segments;
  double cost = 0;
  int row_count = 0;
  while (const std::shared_ptr<Sequence> sequence = queue.GetNext()) {
    const double segment_cost = cost_model_.GetTotalCost(
        sequence->scheduled_count, Segment::GetNextEnd(*sequence));
    // Rounds to the nearest segment. One is always allowed to be in flight.
    if (row_count >= pacing_policy_.GetMaxPrefillRowCount() ||
        (cost + segment_cost / 2 > max_cost && cost + in_flight_cost > 0)) {
      break;
    }
    cost += segment_cost;
    row_count += segments.emplace_back(TakeSegment(queue))->row_count();
  }
  return segments;
}

std::unique_ptr<Segment> PrefillPlanner::TakeSegment(
    PrefillQueue& queue) const {
  auto segment =
      std::make_unique<Segment>(queue.GetNext(), decoder_, cost_model_);
  queue.Update(*segment->sequence);
  return segment;
}

void PrefillPlanner::AppendDeferredShare(SegmentList& segments) {
  for (const auto& segment : segments)
    deferred_excess_cost_ -= kDeferredShare * segment->total_cost;
  while (deferred_excess_cost_ < 0 && !deferred_queue_.empty()) {
    deferred_excess_cost_ +=
        segments.emplace_back(TakeSegment(deferred_queue_))->total_cost;
  }
  deferred_excess_cost_ = std::max(deferred_excess_cost_, 0.0);
}

}  // namespace moeserve
