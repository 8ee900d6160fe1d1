#include "base/contention_monitor.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

class ContentionMonitorTest : public testing::Test {
 protected:
  // Returns the fraction of `duration` in which the thread polled.
  double RunFor(Duration duration, int wait_percent) {
    Duration poll_time{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time;
         now_ += 1ms) {
      if (!monitor_.ShouldPoll(now_)) continue;
      poll_time += 1ms;
      wait_time_ += Duration(1ms) * wait_percent / 100;
    }
    return ToSeconds(poll_time) / ToSeconds(duration);
  }

  TimePoint now_ = TimePoint(100s);
  Duration wait_time_{};
  ContentionMonitor monitor_{0.35, [this] { return wait_time_; }};
};

TEST_F(ContentionMonitorTest, StopsPollingOnlyWhileCoreIsShared) {
  EXPECT_EQ(RunFor(10s, 10), 1);
  EXPECT_LT(RunFor(10s, 50), 0.05);
  EXPECT_GT(RunFor(10s, 0), 0.89);
}

TEST_F(ContentionMonitorTest, IgnoresOccasionalTimeSlice) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(RunFor(4ms, 100), 1);
    EXPECT_EQ(RunFor(30ms, 0), 1);
  }
}

TEST_F(ContentionMonitorTest, IgnoresSingleLongPreemption) {
  EXPECT_EQ(RunFor(10ms, 100), 1);
  EXPECT_EQ(RunFor(300ms, 0), 1);
}

}  // namespace
}  // namespace moeserve
