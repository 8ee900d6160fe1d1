#include "base/contention_monitor.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

class ContentionMonitorTest : public testing::Test {
 protected:
  // Returns the fraction of `duration` in which the thread polled.
  double RunFor(Duration duration, int cpu_percent) {
    Duration poll_time{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time;
         now_ += 1ms) {
      if (!monitor_.ShouldPoll(now_)) continue;
      poll_time += 1ms;
      cpu_time_ += Duration(1ms) * cpu_percent / 100;
    }
    return ToSeconds(poll_time) / ToSeconds(duration);
  }

  TimePoint now_ = TimePoint(100s);
  Duration cpu_time_{};
  ContentionMonitor monitor_{[this] { return cpu_time_; }};
};

TEST_F(ContentionMonitorTest, StopsPollingOnlyWhileCoreIsShared) {
  EXPECT_EQ(RunFor(10s, 90), 1);
  EXPECT_LT(RunFor(10s, 50), 0.05);
  EXPECT_GT(RunFor(10s, 100), 0.89);
}

TEST_F(ContentionMonitorTest, IgnoresTimeAsleep) {
  RunFor(10ms, 100);
  monitor_.RecordSleep();
  now_ += 1s;

  EXPECT_EQ(RunFor(1s, 100), 1);
}

}  // namespace
}  // namespace moeserve
