#include "model/kernels/rope_table.h"

#include "model/kernels/portable_math.h"

namespace moeserve {
namespace {

struct Rotation {
  double cosine = 1;
  double sine = 0;
};

// Sums the Taylor series of e^(i * angle). Requires `angle` in [0, 1].
Rotation ComputeRotation(double angle) {
  Rotation sum;
  for (int degree = 20; degree >= 1; --degree) {
    const double factor = angle / degree;
    sum = {.cosine = 1 - sum.sine * factor, .sine = sum.cosine * factor};
  }
  return sum;
}

}  // namespace

RopeTable::RopeTable(int head_size, int position_count, float theta)
    : head_size_(head_size), values_(position_count * head_size) {
  const int pair_count = head_size / 2;
  for (int pair = 0; pair < pair_count; ++pair) {
    const Rotation step =
        ComputeRotation(ComputeExp(-ComputeLog(theta) * pair / pair_count));
    Rotation rotation;
    for (int position = 0; position < position_count; ++position) {
      float* row = &values_[position * head_size];
      row[pair] = static_cast<float>(rotation.cosine);
      row[pair_count + pair] = static_cast<float>(rotation.sine);
      rotation = {
          .cosine = rotation.cosine * step.cosine - rotation.sine * step.sine,
          .sine = rotation.sine * step.cosine + rotation.cosine * step.sine};
    }
  }
}

}  // namespace moeserve
