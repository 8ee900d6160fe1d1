#include "protocol/expert/random_inputs.h"

#include <algorithm>
#include <vector>

#include "protocol/cluster/cluster_table.h"
#include "protocol/expert/expert_mask.h"

namespace moeserve {

SharedBuffer MakeRandomInputs(const ModelConfig& config, int row_count,
                              ExpertMask experts, std::mt19937_64& random) {
  std::vector<uint8_t> choices;
  ForEachExpert(experts & MakeLayerMask(config.expert_count),
                [&](int expert) { choices.push_back(expert); });
  const ExpertRowLayout layout(config);
  SharedBuffer inputs(row_count * layout.input_byte_size());
  std::uniform_real_distribution<float> fraction(0.01, 1);
  for (int index = 0; index < row_count; ++index) {
    const ExpertInput input = layout.InitializeInput(inputs.data(), index);
    std::sample(choices.begin(), choices.end(), input.experts.begin(),
                layout.slot_count(), random);
    std::ranges::generate(input.gates, [&] { return fraction(random); });
    input.activation.scale = fraction(random) / 50;
    std::generate_n(input.activation.values(), config.hidden_size,
                    [&] { return static_cast<int>(random() % 255) - 127; });
  }
  return inputs;
}

}  // namespace moeserve
