#include "orchestrator/scheduling/default_limits.h"

#include <chrono>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(DefaultLimitsTest, GrowOnlyWithTheSizeOfAnImportedModel) {
  // Granite 3.1 1B-A400M.
  ModelConfig config{.layer_count = 24,
                     .hidden_size = 1024,
                     .intermediate_size = 512,
                     .head_count = 16,
                     .kv_head_count = 8,
                     .head_size = 64,
                     .vocabulary_size = 49155,
                     .experts_per_token = 8};
  const auto expect_limits = [&](int gap_milliseconds,
                                 int first_token_seconds) {
    const DefaultLimits limits = GetDefaultLimits(config);
    EXPECT_EQ(limits.gap, std::chrono::milliseconds(gap_milliseconds));
    EXPECT_EQ(limits.first_token, std::chrono::seconds(first_token_seconds));
  };
  expect_limits(50, 1);
  config.arithmetic = Arithmetic::kTrained;
  expect_limits(150, 3);
  config.intermediate_size = 8192;
  expect_limits(250, 10);
  config.hidden_size = 1;
  expect_limits(50, 1);
}

}  // namespace
}  // namespace moeserve
