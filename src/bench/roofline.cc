#include "bench/roofline.h"

#include <cmath>

#include "base/status_macros.h"
#include "model/kernels/instruction_set.h"

namespace moeserve::bench {

namespace {

constexpr std::chrono::milliseconds kProbeDuration(500);

}  // namespace

double ComputeRoofline(const ModelConfig& config,
                       const WorkloadOptions& workload,
                       const CoreLimits& limits) {
  const double query_size = config.head_count * config.head_size;
  const double kv_size = 2.0 * config.kv_head_count * config.head_size;
  const double layer_macs =
      config.hidden_size *
      (3.0 * config.experts_per_token * config.intermediate_size +
       2 * query_size + kv_size + config.expert_count);
  const double decode_macs = config.layer_count * layer_macs +
                             config.hidden_size * config.vocabulary_size;

  const double shared_fraction = workload.shared_prefix_fraction;
  const double prefill_position =
      workload.prompt_mean * (1 + shared_fraction) / 2;
  const double prefill_macs =
      config.layer_count * (layer_macs + 2 * query_size * prefill_position);
  const double prefilled_tokens_per_token =
      workload.prompt_mean * (1 - shared_fraction) / workload.output_mean;

  // Most output tokens belong to long outputs: the length-biased mean applies.
  const double decode_position =
      workload.prompt_mean +
      workload.output_mean * std::exp(std::pow(workload.output_sigma, 2)) / 2;
  const double kv_bytes = config.layer_count * kv_size * decode_position;
  return 1 / ((decode_macs + prefilled_tokens_per_token * prefill_macs) /
                  limits.expert_macs_per_second +
              kv_bytes / limits.memory_bytes_per_second);
}

absl::StatusOr<json::object> MeasureRoofline(const ModelConfig& config,
                                             const WorkloadOptions& workload,
                                             const CoreSet& cores,
                                             double goodput_per_core) {
  const AffinityGuard guard;
  RETURN_IF_ERROR(SetAffinity(cores));
  ASSIGN_OR_RETURN(
      const CoreLimits limits,
      MeasureCoreLimits({config.hidden_size, config.intermediate_size},
                        static_cast<int>(cores.size()), kProbeDuration));
  const double roofline = ComputeRoofline(config, workload, limits);
  return json::object{
      {"instruction_set", GetInstructionSet()},
      {"expert_gmacs_per_core", limits.expert_macs_per_second / 1e9},
      {"memory_gb_per_core", limits.memory_bytes_per_second / 1e9},
      {"tokens_per_core", roofline},
      {"goodput_fraction", goodput_per_core / roofline}};
}

}  // namespace moeserve::bench
