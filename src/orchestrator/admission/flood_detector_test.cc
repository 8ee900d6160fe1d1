#include "orchestrator/admission/flood_detector.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(FloodDetectorTest, FloodOfTwoTenantsLastsUntilOthersOfferAsMuch) {
  FloodDetector detector;
  for (TenantId index = 0; index < 100; ++index) {
    detector.RecordPrompt(/*tenant=*/index % 2, /*token_count=*/1000,
                          /*stream_fraction=*/0);
    detector.RecordPrompt(/*tenant=*/2 + index % 10, /*token_count=*/200,
                          /*stream_fraction=*/0);
  }
  EXPECT_FALSE(detector.IsFloodedByOthers(0));
  EXPECT_FALSE(detector.IsFloodedByOthers(1));
  EXPECT_TRUE(detector.IsFloodedByOthers(2));
  EXPECT_TRUE(detector.IsFloodedByOthers(99));

  for (TenantId index = 0; index < 100; ++index) {
    detector.RecordPrompt(/*tenant=*/index % 2, /*token_count=*/1000,
                          /*stream_fraction=*/0);
    detector.RecordPrompt(/*tenant=*/2 + index % 10, /*token_count=*/1000,
                          /*stream_fraction=*/0);
  }
  EXPECT_FALSE(detector.IsFloodedByOthers(2));
}

TEST(FloodDetectorTest, TenantThatRoutingConcentratesIsNoFlood) {
  FloodDetector detector;

  detector.RecordPrompt(/*tenant=*/0, 1000, /*stream_fraction=*/0.15);
  EXPECT_FALSE(detector.IsFloodedByOthers(1));

  detector.RecordPrompt(/*tenant=*/0, 4000, /*stream_fraction=*/0.5);
  EXPECT_TRUE(detector.IsFloodedByOthers(1));
}

}  // namespace
}  // namespace moeserve
