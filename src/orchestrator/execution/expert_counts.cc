#include "orchestrator/execution/expert_counts.h"

namespace moeserve {

void CountRouterChoices(const ModelConfig& config, LayerStep& step) {
  const auto offset = GetSignatureOffset(step.layer(), config.layer_count);
  if (!offset) return;
  const ExpertRowLayout layout(config);
  for (int index = 0; index < step.segments().size(); ++index) {
    ExpertSignature& counts = step.segments()[index]->sequence->expert_counts;
    for (int row = step.GetBatchRowIndex(index);
         row < step.GetBatchRowIndex(index + 1); ++row) {
      const ExpertInput input =
          layout.GetInput(step.batch()->inputs.data(), row);
      for (const int expert : input.experts)
        ++counts[*offset + expert % kSignatureExpertCount];
    }
  }
}

}  // namespace moeserve
