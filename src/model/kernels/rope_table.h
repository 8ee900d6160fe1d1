#ifndef MOESERVE_MODEL_KERNELS_ROPE_TABLE_H_
#define MOESERVE_MODEL_KERNELS_ROPE_TABLE_H_

#include <vector>

namespace moeserve {

// The cosines and sines of rotary position embedding. Element `i` of a head is
// rotated with element `i + head_size / 2`.
class RopeTable {
 public:
  // Requires theta >= 1.
  RopeTable(int head_size, int position_count, float theta);

  // Returns head_size / 2 cosines followed by as many sines.
  const float* GetRow(int position) const {
    return &values_[position * head_size_];
  }

 private:
  int head_size_;
  std::vector<float> values_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ROPE_TABLE_H_
