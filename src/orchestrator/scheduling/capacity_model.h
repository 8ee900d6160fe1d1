#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_CAPACITY_MODEL_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_CAPACITY_MODEL_H_

#include "orchestrator/scheduling/decode_planner.h"

namespace moeserve {

// What an orchestrator could serve at full load, as in wire::CapacityReport.
struct SchedulerCapacity {
  double max_output_tokens_per_second = 0;
  double seconds_per_output_token = 0;
  double seconds_per_prompt_token = 0;
};

// Extrapolates the cost model to streams with the mean context of `streams`.
// With `shares_machine_with_host`, the machine also computes as many expert
// calls as this orchestrator makes.
SchedulerCapacity PredictCapacity(const CostModel& cost_model,
                                  const DecodePlanner& decode_planner,
                                  RowLoad streams, double max_position_count,
                                  bool shares_machine_with_host);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_CAPACITY_MODEL_H_
