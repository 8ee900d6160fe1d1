#include "orchestrator/expert_client/liveness_monitor.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;

TEST(LivenessMonitorTest, PingsOnceThenStallsThenSuspects) {
  LivenessMonitor monitor(200ms);
  monitor.AddUnresponsiveTime(49ms);
  EXPECT_FALSE(monitor.StartPing(/*has_late_call=*/false));
  monitor.AddUnresponsiveTime(1ms);
  EXPECT_TRUE(monitor.StartPing(/*has_late_call=*/false));
  EXPECT_FALSE(monitor.StartPing(/*has_late_call=*/true));
  EXPECT_FALSE(monitor.IsStalled());

  monitor.AddUnresponsiveTime(149ms);
  EXPECT_TRUE(monitor.IsStalled());
  EXPECT_FALSE(monitor.IsSuspected());
  monitor.AddUnresponsiveTime(1ms);
  EXPECT_TRUE(monitor.IsSuspected());

  monitor.RecordMessage();
  EXPECT_FALSE(monitor.IsStalled());
  EXPECT_FALSE(monitor.IsSuspected());
  EXPECT_TRUE(monitor.StartPing(/*has_late_call=*/true));
}

}  // namespace
}  // namespace moeserve
