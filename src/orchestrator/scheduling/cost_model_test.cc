#include "orchestrator/scheduling/cost_model.h"

#include <random>

#include "gtest/gtest.h"
#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

class CostModelTest : public PlannerFixture {
 protected:
  double PredictPass(RowLoad cohort) const {
    return cost_model_.PredictPassSeconds(Priority::kUrgent, cohort);
  }
};

TEST_F(CostModelTest, PredictsLargerCohortThanItHasSeen) {
  std::mt19937 random(1);
  for (int index = 0; index < 5000; ++index) {
    const double row_count = 1 + random() % 100;
    cost_model_.RecordLayer(
        Priority::kUrgent,
        MakeSample({row_count, row_count * (random() % 2000)}));
  }

  const RowLoad cohort = {300, 900'000};
  const double expected_seconds =
      config_.layer_count * ToSeconds(MakeSample(cohort).latency);
  EXPECT_NEAR(PredictPass(cohort), expected_seconds, 0.1 * expected_seconds);
}

TEST_F(CostModelTest, RoundTripsLengthenPassButNotServiceTime) {
  TrainModel();
  const double pass_seconds = PredictPass(kTrainingLoad);
  const double busy_seconds =
      cost_model_.GetBusySeconds(Priority::kUrgent, kTrainingLoad);

  TrainModel(/*round_trip_seconds=*/0.003);

  EXPECT_NEAR(PredictPass(kTrainingLoad), pass_seconds + 0.072, 0.002);
  EXPECT_NEAR(cost_model_.GetBusySeconds(Priority::kUrgent, kTrainingLoad),
              busy_seconds, 1e-4);
}

TEST_F(CostModelTest, BlockLoadsAndOneStallAreNotLoad) {
  TrainModel();
  const double pass_seconds = PredictPass(kTrainingLoad);
  LayerSample sample = MakeSample(kTrainingLoad);
  sample.latency += std::chrono::seconds(2);

  cost_model_.RecordLayer(Priority::kUrgent, sample);
  sample.call.load_time = std::chrono::seconds(2);
  for (int layer = 0; layer < 100; ++layer)
    cost_model_.RecordLayer(Priority::kUrgent, sample);

  EXPECT_NEAR(PredictPass(kTrainingLoad), pass_seconds, 0.002);
}

TEST_F(CostModelTest, FollowsLongerRoundTripsSoonerThanShorterOnes) {
  RecordRemotePasses(400, kTrainingLoad, /*round_trip_seconds=*/0.003);
  const double near_seconds = PredictPass(kTrainingLoad);
  const double far_seconds = near_seconds + config_.layer_count * 0.002;

  RecordRemotePasses(40, kTrainingLoad, 0.005);
  EXPECT_NEAR(PredictPass(kTrainingLoad), far_seconds, 0.005);
  RecordRemotePasses(400, kTrainingLoad, 0.005);
  RecordRemotePasses(40, kTrainingLoad, 0.003);
  EXPECT_GT(PredictPass(kTrainingLoad), (near_seconds + far_seconds) / 2);
  RecordRemotePasses(400, kTrainingLoad, 0.003);
  EXPECT_NEAR(PredictPass(kTrainingLoad), near_seconds, 0.002);
}

TEST_F(CostModelTest, RemotePrefillDelaysDecayWithoutSamples) {
  LayerSample sample = MakeSample(kTrainingLoad);
  sample.call.is_local = false;
  sample.latency += std::chrono::milliseconds(20);
  for (int index = 0; index < 100; ++index) {
    cost_model_.RecordLayer(Priority::kBackground, sample);
    cost_model_.RecordPrefillError(std::chrono::milliseconds(500));
  }
  ASSERT_GT(cost_model_.GetQueueSeconds(Priority::kBackground), 0.4);

  for (int index = 0; index < 4; ++index) cost_model_.DecayPrefillDelays();

  EXPECT_LT(cost_model_.GetQueueSeconds(Priority::kBackground), 0.05);
  EXPECT_LT(cost_model_.prefill_error(), std::chrono::milliseconds(150));
}

TEST_F(CostModelTest, PauseDuringSamplingIsNotLoad) {
  TrainModel();
  const double pass_seconds = PredictPass({1, 1000});

  cost_model_.RecordSampling(/*row_count=*/1, std::chrono::seconds(1));

  EXPECT_NEAR(PredictPass({1, 1000}), pass_seconds, 0.002);
}

TEST_F(CostModelTest, TracksHighQuantileOfPrefillErrors) {
  std::mt19937 random(1);
  for (int index = 0; index < 5000; ++index) {
    cost_model_.RecordPrefillError(std::chrono::milliseconds(random() % 400));
  }

  EXPECT_NEAR(ToMilliseconds(cost_model_.prefill_error()), 380, 30);
}

}  // namespace
}  // namespace moeserve
