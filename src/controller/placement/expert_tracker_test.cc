#include "controller/placement/expert_tracker.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

// Returns the load of the last of two layers, which gets a quarter of the calls
// and 80% of the requested experts of the first.
double EstimateLastLayerLoad(uint64_t requested_expert_count) {
  ExpertTracker tracker({.layer_count = 2, .expert_count = 1, .block_size = 1});
  wire::ExpertHostReport report;
  tracker.RecordReport("host", report, {});
  for (const int layer : {0, 1}) {
    wire::LayerReport& layer_report = *report.add_layers();
    layer_report.set_layer(layer);
    layer_report.add_expert_call_counts(layer == 0 ? 4'000'000 : 1'000'000);
    layer_report.set_requested_experts_total(requested_expert_count *
                                             (layer == 0 ? 1 : 0.8));
  }
  tracker.RecordReport("host", report, {});
  return tracker.EstimateExpertLoads()[1][0];
}

TEST(ExpertTrackerTest, LastLayerLoadFollowsCallsWhenBatchesAreLarge) {
  EXPECT_NEAR(EstimateLastLayerLoad(1000), 0.25, 0.01);
}

TEST(ExpertTrackerTest, LastLayerLoadFollowsWeightReadsWhenBatchesAreSmall) {
  EXPECT_NEAR(EstimateLastLayerLoad(1'000'000), 0.72, 0.01);
}

}  // namespace
}  // namespace moeserve
