#include "bench/roofline.h"

#include "base/status_testing.h"
#include "model/generator/presets.h"

namespace moeserve::bench {

namespace {

// By hand: 173 us of matmuls, 318 us of KV reads and 596 us of prefill.
TEST(RooflineTest, MatchesTheCalculationForPeakOnStandard) {
  ASSERT_OK_AND_ASSIGN(const ModelConfig config, GetPresetConfig("standard"));

  EXPECT_NEAR(ComputeRoofline(config, {}, {255e9, 11.5e9}), 920, 2);
}

}  // namespace

}  // namespace moeserve::bench
