#include "controller/placement/host_speeds.h"

#include <vector>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

class HostSpeedsTest : public testing::Test {
 protected:
  // Three hosts do the same work; the first is busy for a different time.
  void UpdateSpeeds(double first_utilization, double other_utilization,
                    int second_count = 1) {
    for (int second = 0; second < second_count; ++second) {
      now_ += std::chrono::seconds(1);
      speeds_.Update(std::vector<HostThroughput>{{"a", 100, first_utilization},
                                                 {"b", 100, other_utilization},
                                                 {"c", 100, other_utilization}},
                     now_);
    }
  }

  TimePoint now_;
  HostSpeeds speeds_;
};

TEST_F(HostSpeedsTest, IgnoresLightLoadAndSmallDifferences) {
  UpdateSpeeds(0.4, 0.2);
  EXPECT_EQ(speeds_.GetSpeed("a"), 1);

  UpdateSpeeds(0.83, 0.8);
  EXPECT_EQ(speeds_.GetSpeed("a"), 1);
}

TEST_F(HostSpeedsTest, FollowsASlowHostAlsoAfterTheLoadFalls) {
  UpdateSpeeds(0.8, 0.4);
  EXPECT_DOUBLE_EQ(speeds_.GetSpeed("a"), 0.5);
  EXPECT_EQ(speeds_.GetSpeed("b"), 1);

  UpdateSpeeds(0.3, 0.3, /*second_count=*/90);
  EXPECT_NEAR(speeds_.GetSpeed("a"), 1, 0.07);
}

TEST_F(HostSpeedsTest, CountsNoSampleDuringBlockLoads) {
  std::vector<HostThroughput> hosts;
  for (const auto& [address, work] :
       {std::pair("a", 64.0), std::pair("b", 100.0), std::pair("c", 100.0)}) {
    hosts.push_back({.address = address,
                     .work_per_thread_second = work,
                     .utilization = 0.3,
                     .orchestrator_utilization = 0.4});
  }
  hosts[2].load_time_fraction = 0.1;
  speeds_.Update(hosts, now_);
  EXPECT_EQ(speeds_.GetSpeed("a"), 1);

  hosts[2].load_time_fraction = 0.001;
  speeds_.Update(hosts, now_);
  EXPECT_DOUBLE_EQ(speeds_.GetSpeed("a"), 0.64);
  EXPECT_EQ(speeds_.GetSpeed("b"), 1);
}

TEST_F(HostSpeedsTest, FindsAVerySlowHostAmongNearlyIdleOnes) {
  UpdateSpeeds(0.6, 0.06);

  EXPECT_EQ(speeds_.GetLowestSpeed(), 0.25);
}

TEST_F(HostSpeedsTest, RestoresASlowHostThatIsTooIdleToMeasure) {
  UpdateSpeeds(0.8, 0.4);

  UpdateSpeeds(0.01, 0.4, /*second_count=*/90);

  EXPECT_NEAR(speeds_.GetSpeed("a"), 1, 0.07);
}

TEST_F(HostSpeedsTest, IgnoresAShortSlowdown) {
  UpdateSpeeds(0.6, 0.6);

  UpdateSpeeds(0.75, 0.6, /*second_count=*/5);

  EXPECT_EQ(speeds_.GetSpeed("a"), 1);
}

}  // namespace
}  // namespace moeserve
