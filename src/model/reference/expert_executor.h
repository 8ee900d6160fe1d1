#ifndef MOESERVE_MODEL_REFERENCE_EXPERT_EXECUTOR_H_
#define MOESERVE_MODEL_REFERENCE_EXPERT_EXECUTOR_H_

#include <span>

#include "absl/status/status.h"
#include "model/kernels/quantized_vector.h"

namespace moeserve {

// Runs experts synchronously in this process.
class ExpertExecutor {
 public:
  virtual ~ExpertExecutor() = default;

  // Makes one expert call per element of `inputs`, and writes its result to
  // the corresponding element of `outputs`.
  virtual absl::Status Execute(int layer, int expert,
                               std::span<const QuantizedVector* const> inputs,
                               std::span<QuantizedVector* const> outputs) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_EXPERT_EXECUTOR_H_
