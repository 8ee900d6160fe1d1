#include "model/kernels/rope_table.h"

#include <cmath>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(RopeTableTest, IsAccurateToFloatPrecisionAtEveryPosition) {
  constexpr int kPairCount = 32;
  constexpr int kPositionCount = 32768;
  for (const float theta : {1e4F, 1e6F}) {
    const RopeTable table(2 * kPairCount, kPositionCount, theta);
    for (int pair = 0; pair < kPairCount; ++pair) {
      const double frequency =
          std::pow(double{theta}, -1.0 * pair / kPairCount);
      for (int position = 0; position < kPositionCount; ++position) {
        const float* row = table.GetRow(position);
        ASSERT_NEAR(row[pair], std::cos(position * frequency), 4e-8);
        ASSERT_NEAR(row[kPairCount + pair], std::sin(position * frequency),
                    4e-8);
      }
    }
  }
}

}  // namespace
}  // namespace moeserve
