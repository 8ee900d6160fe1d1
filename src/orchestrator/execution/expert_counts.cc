#include "orchestrator/execution/expert_counts.h"

namespace moeserve {

void CountRouterChoices(const ModelConfig& config, LayerStep& step) {
  const auto offset = GetSignatureOffset(step.layer(), config.layer_count);
  if (!offset) return;
  const size_t input_size = ExpertInput::GetByteSize(config.hidden_size);
  for (int index = 0; index < step.segments().size(); ++index) {
    ExpertSignature& counts = step.segments()[index]->sequence->expert_counts;
    for (int row = step.GetBatchRowIndex(index);
         row < step.GetBatchRowIndex(index + 1); ++row) {
      const auto& input = *reinterpret_cast<const ExpertInput*>(
          step.batch()->inputs.data() + row * input_size);
      for (const int expert : input.experts) ++counts[*offset + expert];
    }
  }
}

}  // namespace moeserve
