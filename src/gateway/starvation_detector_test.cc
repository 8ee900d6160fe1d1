#include "gateway/starvation_detector.h"

#include <gtest/gtest.h>

namespace moeserve {
namespace {

using std::chrono::milliseconds;

class StarvationDetectorTest : public testing::Test {
 protected:
  // Returns is_starved() after `duration` of probes that are each `lag` late.
  bool RecordLags(Duration lag, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += StarvationDetector::kProbeInterval + lag;
      detector_.RecordLag(lag, now_);
    }
    return detector_.is_starved();
  }

  StarvationDetector detector_;
  TimePoint now_;
};

TEST_F(StarvationDetectorTest, IgnoresSmallLagAndSinglePause) {
  EXPECT_FALSE(RecordLags(milliseconds(1), milliseconds(5000)));
  EXPECT_FALSE(RecordLags(milliseconds(3000), milliseconds(3000)));
}

TEST_F(StarvationDetectorTest, IgnoresLongTurnsOfMostlyIdleLoop) {
  for (int frame = 0; frame < 100; ++frame) {
    ASSERT_FALSE(RecordLags(milliseconds(35), milliseconds(40)));
    RecordLags(milliseconds(0), milliseconds(60));
  }
}

TEST_F(StarvationDetectorTest, StarvesQuicklyAndRecoversSlowly) {
  EXPECT_TRUE(RecordLags(milliseconds(20), milliseconds(800)));
  EXPECT_TRUE(RecordLags(milliseconds(4), milliseconds(5000)));
  EXPECT_TRUE(RecordLags(milliseconds(0), milliseconds(900)));
  EXPECT_FALSE(RecordLags(milliseconds(0), milliseconds(300)));
}

}  // namespace
}  // namespace moeserve
