#include "bench/simulation/simulated_model.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "gtest/gtest.h"
#include "model/generator/presets.h"

namespace moeserve::simulation {
namespace {

constexpr TokenId kInputToken = 700;
constexpr int kInputPosition = 9;

// At `stale_layer`, the row gets the previous layer's result again.
TokenId GenerateToken(std::optional<int> stale_layer) {
  const SimulatedDecoder decoder(*GetPresetConfig("standard"));
  const ModelConfig& config = decoder.config();
  std::vector<float> residual(config.hidden_size);
  const TokenRow row{.residual = residual.data(), .position = kInputPosition};
  const ExpertRowLayout layout(config);
  const SharedBuffer record(layout.input_byte_size());
  const ExpertInput input = layout.GetInput(record.data(), 0);
  QuantizedVector output{};
  const std::array inputs = {&input.activation};
  const std::array outputs = {&output};
  const ExpertInvocation invocation{nullptr, inputs, outputs};

  decoder.EmbedToken(kInputToken, row.residual);
  for (int layer = 0; layer < config.layer_count; ++layer) {
    decoder.AttendAndRoute(layer, {&row, 1}, record.data());
    if (layer != stale_layer)
      GetSimulatedExpertKernels().run_experts({}, {&invocation, 1});
    decoder.AddExpertResult(
        input, {.outputs = {&output, &output, &output, &output}}, row.residual);
  }
  std::vector<float> logits(config.vocabulary_size);
  decoder.ComputeLogits({&row, 1}, logits.data());
  return std::ranges::max_element(logits) - logits.begin();
}

TEST(SimulatedModelTest, GeneratesExpectedTokenOnlyFromOwnExpertResults) {
  const TokenId expected = GetNextToken(kInputToken, kInputPosition);

  EXPECT_EQ(GenerateToken(/*stale_layer=*/std::nullopt), expected);
  EXPECT_NE(GenerateToken(/*stale_layer=*/5), expected);
}

}  // namespace
}  // namespace moeserve::simulation
