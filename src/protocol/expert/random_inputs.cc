#include "protocol/expert/random_inputs.h"

#include <algorithm>
#include <vector>

#include "protocol/expert/expert_mask.h"

namespace moeserve {

SharedBuffer MakeRandomInputs(const ModelConfig& config, int row_count,
                              ExpertMask experts, std::mt19937_64& random) {
  std::vector<uint8_t> choices;
  ForEachExpert(experts, [&](int expert) { choices.push_back(expert); });
  const size_t input_size = ExpertInput::GetByteSize(config.hidden_size);
  SharedBuffer inputs(row_count * input_size);
  std::uniform_real_distribution<float> fraction(0.01, 1);
  for (int index = 0; index < row_count; ++index) {
    auto& input =
        *reinterpret_cast<ExpertInput*>(inputs.data() + index * input_size);
    std::sample(choices.begin(), choices.end(), input.experts.begin(),
                kExpertsPerToken, random);
    std::ranges::generate(input.gates, [&] { return fraction(random); });
    input.activation.scale = fraction(random) / 50;
    std::generate_n(input.activation.values(), config.hidden_size,
                    [&] { return static_cast<int>(random() % 255) - 127; });
  }
  return inputs;
}

}  // namespace moeserve
