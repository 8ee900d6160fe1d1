#include "orchestrator/scheduling/decode_scheduler.h"

#include <algorithm>
#include <utility>

namespace moeserve {

DecodeScheduler::DecodeScheduler(SchedulingContext& context)
    : context_(context),
      planner_(context.cost_model, context.fair_queue, context.options),
      pipeline_(context.CreatePipeline(
          Priority::kUrgent,
          [this](const SegmentList& segments, Duration sampling_time) {
            context_.cost_model.RecordSampling(segments.size(), sampling_time);
          })) {}

int DecodeScheduler::CountActiveCohorts() const {
  return pipeline_
      .GetActivity(std::min(kCohortStallTime, context_.options.gap_limit / 2))
      .cohort_count;
}

TimePoint DecodeScheduler::LaunchCohorts(TimePoint now, bool is_paced,
                                         bool is_overloaded) {
  planner_.set_is_overloaded(is_overloaded);
  const CostModel& cost_model = context_.cost_model;
  const int cohort_count = planner_.UpdatePlan().cohort_count;
  while (!planner_.empty() && (CountActiveCohorts() < cohort_count ||
                               planner_.IsLaunchOverdue(now))) {
    const TimePoint launch_time = planner_.GetLaunchTime(is_paced);
    if (launch_time > now && !planner_.IsLaunchOverdue(now)) return launch_time;
    SegmentList segments;
    for (std::shared_ptr<Sequence>& sequence : planner_.TakeCohort(now)) {
      context_.fair_queue.RecordService(
          *sequence->account, cost_model.GetMarginalSeconds(
                                  Priority::kUrgent, sequence->decode_load));
      segments.push_back(std::make_unique<Segment>(std::move(sequence),
                                                   context_.decoder, cost_model,
                                                   Priority::kUrgent));
    }
    if (segments.empty()) break;
    ++context_.statistics.cohort_count;
    pipeline_.Launch(std::move(segments));
  }
  return TimePoint::max();
}

}  // namespace moeserve
