#ifndef MOESERVE_MODEL_IMPORT_WEIGHT_CONVERTER_H_
#define MOESERVE_MODEL_IMPORT_WEIGHT_CONVERTER_H_

#include "absl/status/status.h"
#include "model/import/architecture.h"
#include "model/import/checkpoint.h"
#include "model/safetensors.h"

namespace moeserve {

// Converts a checkpoint's tensors to those of `config`, as docs/model.md
// specifies. The arguments must outlive it. Thread-safe.
class WeightConverter {
 public:
  WeightConverter(const Checkpoint& checkpoint,
                  const Architecture& architecture, const ModelConfig& config)
      : checkpoint_(checkpoint), architecture_(architecture), config_(config) {}

  // Returns an error if a tensor is absent, has another shape or is not used.
  // The other methods require that it succeeded.
  absl::Status CheckTensors() const;

  absl::Status WriteParameter(const DenseParameter& parameter,
                              SafetensorsWriter& writer) const;
  absl::Status WriteExpert(int layer, int expert,
                           SafetensorsWriter& writer) const;

 private:
  // The side of a matrix that gets the Hadamard transform.
  enum class Transform { kNone, kInputs, kOutputs };

  struct Rows {
    std::vector<int8_t> values;
    std::vector<float> scales;
  };

  absl::Status AppendRows(const TensorSource& source, Transform transform,
                          Rows& rows) const;

  const Checkpoint& checkpoint_;
  const Architecture& architecture_;
  const ModelConfig& config_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_IMPORT_WEIGHT_CONVERTER_H_
