#include "model/kernels/portable_math.h"

#include <cmath>

#include "gtest/gtest.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

TEST(PortableMathTest, ExpAndLogAreCloseToLibm) {
  for (int step = -7000; step <= 7000; ++step) {
    const double x = step / 10.0;
    EXPECT_NEAR(ComputeExp(x) / std::exp(x), 1, 1e-12) << "x " << x;
    EXPECT_NEAR(ComputeLog(std::exp(x)), x, 1e-12) << "x " << x;
  }
}

TEST(PortableMathTest, Exp2IsWithinItsErrorBound) {
  for (int step = 0; step <= 400000; ++step) {
    const float x = step / -10000.0F;
    ASSERT_NEAR(scalar::ComputeExp2(x) / std::exp2(double{x}), 1, 3e-7)
        << "x " << x;
  }
}

TEST(PortableMathTest, Exp2IsExactAtZeroAndClampsItsArgument) {
  EXPECT_EQ(scalar::ComputeExp2(0), 1);
  EXPECT_EQ(scalar::ComputeExp2(-INFINITY), 0x1p-40F);
}

}  // namespace
}  // namespace moeserve
