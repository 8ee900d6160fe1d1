#include "orchestrator/admission/admission_policy.h"

#include "gtest/gtest.h"
#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

class SlowStreamAdmissionTest : public PlannerFixture {
 protected:
  // Returns the verdict beside one stream whose layers take 2.5 ms.
  AdmissionPolicy::Verdict GetVerdict(Duration expert_time) {
    constexpr RowLoad kLoad = {1, 100};
    LayerSample sample = MakeSample(kLoad);
    sample.call.expert_count = 4;
    sample.call.compute_time = expert_time;
    sample.latency = std::chrono::microseconds(2500);
    for (int index = 0; index < 2000; ++index) {
      cost_model_.RecordLayer(Priority::kUrgent, sample);
    }
    return AdmissionPolicy(cost_model_, decode_planner_, fair_queue_, kLoad,
                           /*max_position_count=*/1e6, config_.context_length)
        .verdict();
  }
};

TEST_F(SlowStreamAdmissionTest, AdmitsIfTheStreamOnlyWaitsForCores) {
  EXPECT_EQ(GetVerdict(std::chrono::microseconds(50)),
            AdmissionPolicy::Verdict::kFeasible);
}

TEST_F(SlowStreamAdmissionTest, RefusesIfItsExpertsTakeMuchOfThePeriod) {
  EXPECT_EQ(GetVerdict(std::chrono::milliseconds(1)),
            AdmissionPolicy::Verdict::kDecodingFull);
}

class RemoteAdmissionTest : public PlannerFixture {
 protected:
  // Returns the most streams that are admitted.
  int CountAdmittedStreams(bool is_last_resort, int fork_count = 0) const {
    int count = 0;
    while (AdmissionPolicy(cost_model_, decode_planner_, fair_queue_,
                           RowLoad{1, 1000} * count, /*max_position_count=*/1e9,
                           config_.context_length, is_last_resort)
               .IncludeForks(fork_count)
               .verdict() == AdmissionPolicy::Verdict::kFeasible) {
      ++count;
    }
    return count;
  }
};

TEST_F(RemoteAdmissionTest, OnlyALastResortUsesTheHeadroom) {
  RecordRemotePasses(100, kTrainingLoad, /*round_trip_seconds=*/0.0015);

  const int count = CountAdmittedStreams(/*is_last_resort=*/false);

  EXPECT_LE(decode_planner_.PlanLoad(RowLoad{1, 1000} * count).pass_seconds,
            0.048);
  EXPECT_GT(CountAdmittedStreams(/*is_last_resort=*/true), count);
}

TEST_F(RemoteAdmissionTest, FurtherChoicesCountUpToAQuarterOfTheStreams) {
  RecordRemotePasses(100, kTrainingLoad, /*round_trip_seconds=*/0.0015);
  const int count = CountAdmittedStreams(/*is_last_resort=*/false);
  ASSERT_GT(count, 20);

  EXPECT_EQ(CountAdmittedStreams(false, /*fork_count=*/3), count - 3);
  EXPECT_NEAR(CountAdmittedStreams(false, /*fork_count=*/10000), count * 0.8,
              1);
}

TEST_F(RemoteAdmissionTest, AdmitsASmallLoadIfNoStreamCanMeetTheLimit) {
  RecordRemotePasses(100, kTrainingLoad, /*round_trip_seconds=*/0.002);

  EXPECT_GT(CountAdmittedStreams(/*is_last_resort=*/false), 5);
}

}  // namespace
}  // namespace moeserve
