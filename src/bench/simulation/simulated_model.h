#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_MODEL_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_MODEL_H_

#include <array>
#include <cstdint>
#include <vector>

#include "expert_host/expert_kernels.h"
#include "model/decoder.h"

namespace moeserve::simulation {

// Returns the configuration that the roles get in place of `config`. Its
// activations are shorter and its experts wider, with the same number of
// weights. Moving activations of full size would take most of a run's time.
ModelConfig ShortenActivations(ModelConfig config);

// Returns the factor by which that shrinks a row's call and reply together.
double GetExpertMessageScale(const ModelConfig& config);

// Returns the token that the simulated model generates after `token` at
// `position`. It has the same topic.
TokenId GetNextToken(TokenId token, int position);

// Charges the CPU time of the kernels instead of running them. Experts depend
// on the token's topic, with the skew of the generated models. Each row carries
// a tag through its experts, and generates a token other than GetNextToken() if
// it skips a layer or gets a result that is not its own.
class SimulatedDecoder final : public Decoder {
 public:
  // config() returns ShortenActivations(`config`).
  // While it exists, nominal costs on this thread do not depend on the real
  // CPU.
  explicit SimulatedDecoder(const ModelConfig& config);
  ~SimulatedDecoder() override;

  const ModelConfig& config() const override { return config_; }
  // Its pages have no contents. The network charges for their bytes.
  void CopyKvPositions(int /*position_count*/, const std::byte* /*source*/,
                       std::byte* /*destination*/,
                       KvCopyDirection /*direction*/) const override {}
  void EmbedToken(TokenId token, float* residual) const override;
  void ProjectQkv(int layer, std::span<const TokenRow> rows) const override;
  void Attend(int layer, std::span<const TokenRow> rows) const override;
  void Route(int layer, std::span<const TokenRow> rows,
             std::byte* expert_inputs) const override;
  void AddExpertResult(const ExpertInput& input, const ExpertResult& result,
                       float* residual) const override;
  void ComputeLogitSlice(std::span<const TokenRow> rows, int slice_index,
                         int slice_count, float* logits) const override;

 private:
  const ModelConfig config_;
  const int full_hidden_size_;
  // [layer_count, kTopicCount, kRoutesPerTopic]
  std::vector<std::array<uint8_t, kPresetExpertsPerToken>> routes_;
};

// The counterpart of SimulatedDecoder on an expert host.
ExpertKernels GetSimulatedExpertKernels();

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_MODEL_H_
