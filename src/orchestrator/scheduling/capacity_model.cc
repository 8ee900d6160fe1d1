#include "orchestrator/scheduling/capacity_model.h"

#include <algorithm>
#include <cmath>

#include "orchestrator/scheduling/prefill_planner.h"

namespace moeserve {
namespace {

constexpr int kStreamSearchStepCount = 10;
constexpr double kTypicalPrefillRowCount = 256;
// The part of the most feasible streams that run while prompts take the rest of
// the time.
constexpr double kTypicalStreamFraction = 0.7;
// The fraction of the cost model's throughput that a saturated machine reaches.
// The rest of its time goes to messages and queues.
constexpr double kModeledTimeFraction = 0.72;

}  // namespace

SchedulerCapacity PredictCapacity(const CostModel& cost_model,
                                  const DecodePlanner& decode_planner,
                                  RowLoad streams, double max_position_count,
                                  bool shares_machine_with_host) {
  const RowLoad row = streams.empty() ? RowLoad{1, kPromptTokensWithinLimit}
                                      : streams * (1 / streams.row_count);
  double stream_count = 1;
  double upper_bound = std::max(1.0, max_position_count / row.position_count);
  for (int step = 0; step < kStreamSearchStepCount; ++step) {
    const double count = std::sqrt(stream_count * upper_bound);
    const bool is_feasible =
        decode_planner.IsFeasible(row * (count / kModeledTimeFraction));
    (is_feasible ? stream_count : upper_bound) = count;
  }
  const auto get_seconds_per_row = [&](Priority priority, double row_count) {
    const RowLoad cohort = row * std::max(1.0, row_count);
    const double seconds =
        shares_machine_with_host
            ? cost_model.PredictPassSeconds(priority, cohort) -
                  cost_model.GetNetworkSeconds(priority) -
                  cost_model.GetQueueSeconds(priority)
            : cost_model.GetBusySeconds(priority, cohort);
    return seconds / (kModeledTimeFraction * cohort.row_count);
  };
  const double typical_count = kTypicalStreamFraction * stream_count;
  const int cohort_count =
      decode_planner.PlanLoad(row * typical_count).cohort_count;
  return {
      stream_count / decode_planner.PlanLoad(row * stream_count).pass_seconds,
      get_seconds_per_row(Priority::kUrgent, typical_count / cohort_count),
      get_seconds_per_row(Priority::kBackground, kTypicalPrefillRowCount)};
}

}  // namespace moeserve
