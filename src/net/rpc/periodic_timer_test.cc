#include "net/rpc/periodic_timer.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;

TEST(PeriodicTimerTest, AlignedDelayEndsOnMultipleOfInterval) {
  EXPECT_EQ(GetAlignedDelay(1000ms, 250ms), 250ms);
  EXPECT_EQ(GetAlignedDelay(1003ms, 250ms), 247ms);
  EXPECT_EQ(GetAlignedDelay(1200ms, 250ms), 50ms);
}

TEST(PeriodicTimerTest, AlignedTimerThatExpiresEarlyDoesNotExpireTwice) {
  EXPECT_EQ(GetAlignedDelay(1249ms, 250ms), 251ms);
}

}  // namespace
}  // namespace moeserve
