#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_COST_MODEL_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_COST_MODEL_H_

#include <algorithm>

#include "model/config.h"
#include "model/kernels/instruction_set.h"

namespace moeserve {

// Returns the time that one nominal core takes to read all experts.
inline double GetExpertReadSeconds(const ModelConfig& config) {
  constexpr double kMatricesPerExpert = 3;
  return kMatricesPerExpert * config.layer_count * config.expert_count *
         config.hidden_size * config.intermediate_size /
         kNominalMemoryBytesPerSecond;
}

// Estimates work in core-seconds per layer on a nominal core. Only the ratios
// between estimates matter, because CostWindow measures the real capacity.
class CostModel {
 public:
  explicit CostModel(const ModelConfig& config) {
    const double macs_per_second = GetNominalMacsPerSecond();
    const int query_size = config.head_count * config.head_size;
    const int kv_size = config.kv_head_count * config.head_size;
    projection_cost_ = kRowOverhead + config.hidden_size *
                                          (2.0 * (query_size + kv_size) +
                                           config.expert_count) /
                                          macs_per_second;
    expert_cost_ = kRowOverhead + kExpertsPerToken * 3.0 * config.hidden_size *
                                      config.intermediate_size /
                                      macs_per_second;
    prefill_cost_per_position_ =
        2.0 * query_size / macs_per_second + config.head_count * kSoftmaxCost;
    decode_cost_per_position_ =
        std::max(prefill_cost_per_position_,
                 2.0 * kv_size / kNominalMemoryBytesPerSecond);
  }

  // Returns the orchestrator's part of positions [begin, end) of one sequence.
  // A single row is bound by reading the KV cache, several by arithmetic.
  double GetLocalCost(int begin, int end) const {
    const int row_count = end - begin;
    const double attention_cost =
        row_count == 1
            ? decode_cost_per_position_ * end
            : prefill_cost_per_position_ * row_count * (begin + end) / 2;
    return row_count * projection_cost_ + attention_cost;
  }

  // Adds the expert hosts' part.
  double GetTotalCost(int begin, int end) const {
    return GetLocalCost(begin, end) + (end - begin) * expert_cost_;
  }

  double GetDecodeCost(int position) const {
    return GetTotalCost(position, position + 1);
  }

 private:
  static constexpr double kRowOverhead = 0.4e-6;
  static constexpr double kSoftmaxCost = 0.2e-9;

  double projection_cost_;
  double expert_cost_;
  double prefill_cost_per_position_;
  double decode_cost_per_position_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_COST_MODEL_H_
