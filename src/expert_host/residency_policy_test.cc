#include "expert_host/residency_policy.h"

#include "gmock/gmock.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using ::testing::ElementsAre;

constexpr TimePoint kStart(1000s);
constexpr ExpertMask kBlock = 0b1111;

class ResidencyPolicyTest : public testing::Test {
 protected:
  // Loads the first block of `layer`, and returns the evictions.
  std::vector<LayerExperts> LoadBlock(int layer, TimePoint now) {
    const auto plan = policy_.StartLoads({layer, kBlock, 4}, now).value();
    ForEachExpert(plan.loads, [&](int expert) {
      policy_.FinishLoad(layer, expert, true, now);
    });
    return plan.evictions;
  }

  ResidencyPolicy policy_{{.layer_count = 4,
                           .expert_count = 8,
                           .capacity = 8,
                           .idle_timeout = 60s}};
};

TEST_F(ResidencyPolicyTest, LoadsEachExpertOnce) {
  EXPECT_EQ(policy_.StartLoads({0, kBlock, 4}, kStart)->loads, kBlock);
  policy_.FinishLoad(0, 1, true, kStart);

  EXPECT_EQ(policy_.StartLoads({0, 0xff, 4}, kStart)->loads, 0xf0);
  EXPECT_EQ(policy_.GetWarmExperts(0), 0b10);
  EXPECT_EQ(policy_.GetLoadingExperts(0), 0b11111101);
}

TEST_F(ResidencyPolicyTest, ReleasesBlockOneTimeoutAfterLatestRecordedUse) {
  LoadBlock(0, kStart);
  policy_.RecordUse(0, kBlock, kStart + 30s);
  policy_.RecordUse(0, kBlock, kStart + 20s);

  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 90s - 1ms), 0);
  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 90s), kBlock);
}

TEST_F(ResidencyPolicyTest, ReleasesBlockOneTimeoutAfterLastCall) {
  LoadBlock(0, kStart);
  policy_.Pin(0, kBlock);
  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 90s), 0);
  EXPECT_EQ(policy_.ReleaseExperts(0, kBlock), 0);
  policy_.Unpin(0, kBlock, kStart + 100s);

  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 160s - 1ms), 0);
  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 160s), kBlock);
  EXPECT_EQ(policy_.GetWarmExperts(0), 0);
}

TEST_F(ResidencyPolicyTest, PrewarmInheritsIdleTimeAndNeverExtendsIt) {
  policy_.StartLoads({.blocks = 1, .idle_time = 50s}, kStart);
  policy_.FinishLoad(0, 0, true, kStart + 2s);
  policy_.StartLoads({.blocks = 1}, kStart + 5s);

  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 9s), 0);
  EXPECT_EQ(policy_.ReleaseIdleExperts(0, kStart + 10s), 1);
}

TEST_F(ResidencyPolicyTest, EvictsMostRecentBlockOfCycle) {
  LoadBlock(0, kStart);
  LoadBlock(1, kStart + 1s);

  EXPECT_THAT(LoadBlock(2, kStart + 2s), ElementsAre(LayerExperts{1, kBlock}));
}

TEST_F(ResidencyPolicyTest, EvictsStaleBlockFirst) {
  LoadBlock(0, kStart);
  LoadBlock(1, kStart + 30s);

  EXPECT_THAT(LoadBlock(2, kStart + 31s), ElementsAre(LayerExperts{0, kBlock}));
}

TEST_F(ResidencyPolicyTest, ChangesNothingIfLoadDoesNotFit) {
  LoadBlock(0, kStart);
  LoadBlock(1, kStart);
  policy_.Pin(0, kBlock);

  EXPECT_FALSE(policy_.StartLoads({2, 0xff, 4}, kStart));
  EXPECT_FALSE(policy_.StartLoads({2, kBlock, 4, /*may_evict=*/false}, kStart));
  EXPECT_EQ(policy_.GetWarmExperts(1), kBlock);
  EXPECT_EQ(policy_.GetLoadingExperts(2), 0);
}

TEST_F(ResidencyPolicyTest, RetriesFailedExpertAfterTimeout) {
  policy_.StartLoads({0, 1, 1}, kStart);
  policy_.FinishLoad(0, 0, false, kStart);
  EXPECT_EQ(policy_.GetFailedExperts(0, kStart + 1s), 1);
  EXPECT_EQ(policy_.StartLoads({0, 1, 1}, kStart + 1s)->loads, 0);

  const TimePoint later = kStart + kLoadFailureTimeout;
  EXPECT_EQ(policy_.GetFailedExperts(0, later), 0);
  EXPECT_EQ(policy_.StartLoads({0, 1, 1}, later)->loads, 1);
}

TEST(EarlyReleaseTest, KeepsExpertsForAnIdleTimeoutAfterTheirLoad) {
  ResidencyPolicy policy({.layer_count = 1,
                          .expert_count = 2,
                          .capacity = 2,
                          .idle_timeout = 60s});
  for (const int expert : {0, 1}) {
    const TimePoint load_time(expert * 10s);
    policy.StartLoads({.blocks = ExpertMask{1} << expert}, load_time);
    policy.FinishLoad(0, expert, /*is_valid=*/true, load_time);
  }

  EXPECT_EQ(policy.ReleaseExpertsEarly(0, 0x3, TimePoint(59s)), 0);
  EXPECT_EQ(policy.ReleaseExpertsEarly(0, 0x3, TimePoint(60s)), 0x1);
  EXPECT_EQ(policy.GetWarmExperts(0), 0x2);
}

}  // namespace
}  // namespace moeserve
