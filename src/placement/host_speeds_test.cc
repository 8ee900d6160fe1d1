#include "placement/host_speeds.h"

#include <vector>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

// Three hosts do the same work; the first is busy for a different time.
void UpdateSpeeds(HostSpeeds& speeds, double first_utilization,
                  double other_utilization) {
  speeds.Update(std::vector<HostThroughput>{{"a", 100, first_utilization},
                                            {"b", 100, other_utilization},
                                            {"c", 100, other_utilization}});
}

TEST(HostSpeedsTest, IgnoresLightLoadAndSmallDifferences) {
  HostSpeeds speeds;

  UpdateSpeeds(speeds, 0.4, 0.2);
  EXPECT_EQ(speeds.GetSpeed("a"), 1);

  UpdateSpeeds(speeds, 0.83, 0.8);
  EXPECT_EQ(speeds.GetSpeed("a"), 1);
}

TEST(HostSpeedsTest, FollowsASlowHostAlsoAfterTheLoadFalls) {
  HostSpeeds speeds;

  UpdateSpeeds(speeds, 0.8, 0.4);
  EXPECT_DOUBLE_EQ(speeds.GetSpeed("a"), 0.5);
  EXPECT_EQ(speeds.GetSpeed("b"), 1);

  UpdateSpeeds(speeds, 0.3, 0.3);
  EXPECT_DOUBLE_EQ(speeds.GetSpeed("a"), 1);
}

}  // namespace
}  // namespace moeserve
