#ifndef MOESERVE_MODEL_KERNELS_QUANTIZED_VECTOR_H_
#define MOESERVE_MODEL_KERNELS_QUANTIZED_VECTOR_H_

#include <cstddef>
#include <cstdint>

namespace moeserve {

// The header of a variable-size record: a scale followed by int8 values.
// Element `i` stands for scale * values()[i]. Records have this layout in
// memory and on the network, and are 4-byte aligned.
struct QuantizedVector {
  static constexpr size_t GetByteSize(int element_count) {
    return sizeof(QuantizedVector) + element_count;
  }

  int8_t* values() { return reinterpret_cast<int8_t*>(this + 1); }
  const int8_t* values() const {
    return reinterpret_cast<const int8_t*>(this + 1);
  }

  float scale;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_QUANTIZED_VECTOR_H_
