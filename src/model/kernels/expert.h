#ifndef MOESERVE_MODEL_KERNELS_EXPERT_H_
#define MOESERVE_MODEL_KERNELS_EXPERT_H_

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/kernels/matrix.h"
#include "model/kernels/quantized_vector.h"

namespace moeserve {

struct ExpertShape {
  // The gate and up matrices are packed as one, with interleaved rows.
  constexpr MatrixShape GetGateUpShape() const {
    return {.row_count = 2 * intermediate_size, .column_count = hidden_size};
  }
  constexpr MatrixShape GetDownShape() const {
    return {.row_count = hidden_size, .column_count = intermediate_size};
  }
  // Returns a multiple of 64.
  constexpr size_t GetPackedByteSize() const {
    return GetGateUpShape().GetPackedByteSize() +
           GetDownShape().GetPackedByteSize();
  }

  int hidden_size = 0;
  int intermediate_size = 0;
};

// `values` holds the row-major gate, up and down matrices, in that order:
// 3 * hidden_size * intermediate_size elements. `scales` holds their row
// scales: 2 * intermediate_size + hidden_size elements. `packed` is 64-byte
// aligned.
void PackExpert(ExpertShape shape, const int8_t* values, const float* scales,
                std::byte* packed);

// One expert and its rows.
struct ExpertInvocation {
  const std::byte* weights;
  std::span<const QuantizedVector* const> inputs;
  std::span<QuantizedVector* const> outputs;  // One for each input.
};

// Stores the SwiGLU expert's output for each input. A result never depends on
// the other inputs. The weights of invocations with few rows are read while
// those with many compute, so a call is fastest with both kinds. Calls
// TaskPool::YieldToUrgentTasks(), as does RunExpertPart().
void RunExperts(ExpertShape shape,
                std::span<const ExpertInvocation> invocations);

inline void RunExpert(ExpertShape shape, const std::byte* weights,
                      std::span<const QuantizedVector* const> inputs,
                      std::span<QuantizedVector* const> outputs) {
  const ExpertInvocation invocation = {weights, inputs, outputs};
  RunExperts(shape, std::span(&invocation, 1));
}

// An invocation can run as shorter parts: `count` that each compute a range of
// the activations, and then the down projection.
struct ExpertPart {
  // Return the range of the activations that the part computes. May be empty.
  constexpr int GetBegin(ExpertShape shape) const {
    return shape.intermediate_size / kDimensionMultiple * index / count *
           kDimensionMultiple;
  }
  constexpr int GetEnd(ExpertShape shape) const {
    return ExpertPart{is_down, index + 1, count}.GetBegin(shape);
  }

  bool is_down = false;
  int index = 0;
  int count = 1;
};

// Together, the parts give the result of RunExperts(). They share
// `activations`, which has `intermediate_size` elements per input. The
// activation parts may run in parallel.
void RunExpertPart(ExpertShape shape, const ExpertInvocation& invocation,
                   ExpertPart part, float* activations);

// Quantizes the sum of gates[i] * outputs[i], added in the given order, which
// is ascending expert order. `combined` may be one of `outputs`.
void CombineExpertOutputs(int hidden_size,
                          std::span<const QuantizedVector* const> outputs,
                          std::span<const float> gates,
                          QuantizedVector* combined);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_EXPERT_H_
