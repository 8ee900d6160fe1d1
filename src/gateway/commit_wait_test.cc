#include "gateway/commit_wait.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using enum CommitWait::State;

class CommitWaitTest : public testing::Test {
 protected:
  CommitWait::State RecordAge(int time_ms, int age_ms) {
    return wait_.RecordRenewalAge(
        TimePoint() + std::chrono::milliseconds(time_ms),
        std::chrono::milliseconds(age_ms), std::chrono::seconds(1));
  }

  CommitWait wait_{TimePoint()};
};

TEST_F(CommitWaitTest, OutageBeforeTheFirstReadNeedsFurtherRenewals) {
  EXPECT_EQ(RecordAge(2400, 0), kPending);
  EXPECT_EQ(RecordAge(3400, 2500), kPending);
  EXPECT_EQ(RecordAge(3600, 100), kPending);
  EXPECT_EQ(RecordAge(4700, 100), kCommitted);
}

TEST_F(CommitWaitTest, OutageBetweenTwoReadsNeedsAFurtherRenewal) {
  EXPECT_EQ(RecordAge(10, 900), kPending);
  EXPECT_EQ(RecordAge(3500, 50), kPending);
  EXPECT_EQ(RecordAge(4600, 50), kCommitted);
}

TEST_F(CommitWaitTest, SlowReadsEndTheWait) {
  EXPECT_EQ(RecordAge(2000, 500), kPending);
  EXPECT_EQ(RecordAge(4000, 500), kPending);
  EXPECT_EQ(RecordAge(6000, 500), kCommitted);
}

}  // namespace
}  // namespace moeserve
