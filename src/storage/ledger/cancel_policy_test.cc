#include "storage/ledger/cancel_policy.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

// Records a reply every 100 ms from `now`, and returns the time until `policy`
// allows superseding.
Duration MeasureSupersedeDelay(CancelPolicy& policy, TimePoint now) {
  Duration delay{};
  for (policy.RecordReply(now); !policy.CanSupersede();
       policy.RecordReply(now + delay)) {
    delay += std::chrono::milliseconds(100);
  }
  return delay;
}

TEST(CancelPolicyTest, GivesOwnerThreeSeconds) {
  CancelPolicy policy{TimePoint()};

  EXPECT_EQ(MeasureSupersedeDelay(policy, TimePoint()),
            std::chrono::seconds(3));
}

TEST(CancelPolicyTest, RestartsTimeoutAfterLateReply) {
  CancelPolicy policy{TimePoint()};

  EXPECT_EQ(
      MeasureSupersedeDelay(policy, TimePoint(std::chrono::milliseconds(3400))),
      std::chrono::seconds(3));
}

TEST(CancelPolicyTest, IsOverdueBeforeFiveSecondsOfPromptReplies) {
  TimePoint now;
  CancelPolicy policy(now);
  for (; !policy.IsOverdue(); policy.RecordReply(now))
    now += std::chrono::milliseconds(100);

  EXPECT_EQ(now - TimePoint(), std::chrono::milliseconds(4800));
  policy.RecordReply(now + std::chrono::seconds(2));
  EXPECT_FALSE(policy.IsOverdue());
}

}  // namespace
}  // namespace moeserve
