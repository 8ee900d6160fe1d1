#include "model/kernels/roofline.h"

#include <chrono>
#include <cmath>

#include "gtest/gtest.h"
#include "model/kernels/random_inputs_testing.h"

namespace moeserve {
namespace {

TEST(RooflineTest, ReturnsPositiveFiniteRates) {
  const auto limits =
      MeasureCoreLimits(kTinyExpert, 2, std::chrono::milliseconds(1));

  ASSERT_TRUE(limits.ok()) << limits.status();
  for (const double rate :
       {limits->expert_macs_per_second, limits->memory_bytes_per_second}) {
    EXPECT_TRUE(rate > 0 && std::isfinite(rate)) << rate;
  }
}

}  // namespace
}  // namespace moeserve
