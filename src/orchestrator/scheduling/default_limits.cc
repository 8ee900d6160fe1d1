#include "orchestrator/scheduling/default_limits.h"

#include <algorithm>
#include <cmath>

#include "base/latency_limits.h"
#include "orchestrator/scheduling/scheduler_options.h"

namespace moeserve {
namespace {

// Of the preset `standard`, for which the unscaled limits were chosen.
constexpr double kStandardWeightsPerToken = 44e6;

double CountWeightsPerToken(const ModelConfig& config) {
  const double layer_row_count =
      2.0 * config.head_size * (config.head_count + config.kv_head_count) +
      3.0 * config.experts_per_token * config.intermediate_size;
  return config.hidden_size *
         (config.layer_count * layer_row_count + config.vocabulary_size);
}

}  // namespace

DefaultLimits GetDefaultLimits(const ModelConfig& config) {
  // The square root, because a larger model also gets more cores.
  const int factor =
      config.IsImported()
          ? std::max(1,
                     static_cast<int>(std::sqrt(CountWeightsPerToken(config) /
                                                kStandardWeightsPerToken)))
          : 1;
  const SchedulerOptions unscaled;
  return {std::min(factor * unscaled.gap_limit, kMaxTokenGap / 2),
          factor * unscaled.first_token_limit};
}

}  // namespace moeserve
