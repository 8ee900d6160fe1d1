#include "orchestrator/scheduling/prefill_pause.h"

#include <algorithm>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

class PrefillPauseTest : public testing::Test {
 protected:
  // Returns the paused fraction of the time.
  double RunPasses(int pass_count, Duration unpaused_time,
                   Duration paused_time) {
    const TimePoint start_time = now_;
    Duration total_paused_time{};
    for (int pass = 0; pass < pass_count; ++pass) {
      const Duration pass_time = IsPaused() ? paused_time : unpaused_time;
      if (IsPaused())
        total_paused_time += std::min(pass_time, pause_.end_time() - now_);
      now_ += pass_time;
      pause_.RecordPass(1, pass_time - 47ms, now_);
    }
    return ToSeconds(total_paused_time) / ToSeconds(now_ - start_time);
  }

  bool IsPaused() const { return now_ < pause_.end_time(); }

  TimePoint now_ = TimePoint(100s);
  PrefillPause pause_;
};

TEST_F(PrefillPauseTest, IgnoresLatenessThatNextPassRecovers) {
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(RunPasses(1, 52ms, 36ms), 0);
    EXPECT_EQ(RunPasses(1, 42ms, 29ms), 0);
  }
}

TEST_F(PrefillPauseTest, SpendsCreditOfEarlyPassesBeforePausing) {
  pause_.set_max_credit(50ms);
  RunPasses(100, 40ms, 40ms);

  RunPasses(5, 57ms, 57ms);
  EXPECT_FALSE(IsPaused());
  RunPasses(1, 57ms, 57ms);
  EXPECT_TRUE(IsPaused());
}

TEST_F(PrefillPauseTest, HoldsMeanPassTimeAtTarget) {
  const TimePoint start_time = now_;

  EXPECT_LT(RunPasses(100, 55ms, 38ms), 0.45);

  EXPECT_LE(now_ - start_time, 100 * 47ms);
}

TEST_F(PrefillPauseTest, LeavesPrefillHalfOfTimeIfPausesDoNotHelp) {
  EXPECT_NEAR(RunPasses(1000, 50ms, 50ms), 0.5, 0.01);
}

TEST_F(PrefillPauseTest, RecoversOnlyPartOfLongStall) {
  RunPasses(1, 2s, 2s);
  EXPECT_TRUE(IsPaused());

  RunPasses(5, 44ms, 30ms);
  EXPECT_FALSE(IsPaused());
}

TEST_F(PrefillPauseTest, CorrectsOnlyPausedPartOfPass) {
  RunPasses(1, 60ms, 60ms);

  EXPECT_EQ(pause_.EstimateUnpausedTime(40ms, now_), 40ms);
  EXPECT_NEAR(ToMilliseconds(pause_.EstimateUnpausedTime(40ms, now_ + 20ms)),
              49, 0.01);
}

}  // namespace
}  // namespace moeserve
