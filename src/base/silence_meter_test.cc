#include "base/silence_meter.h"

#include <chrono>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(SilenceMeterTest, ReportsThePartOfALongIntervalAfterTheStartTime) {
  using std::chrono::milliseconds;
  const auto get_time = [](int count) {
    return TimePoint(milliseconds(10'000 + count));
  };
  SilenceMeter meter;
  for (const int count : {0, 100, 200}) meter.RecordEvent(get_time(count));
  EXPECT_EQ(meter.GetSilence(get_time(0), get_time(300)), milliseconds(0));
  EXPECT_EQ(meter.GetSilence(get_time(0), get_time(800)), milliseconds(600));

  for (const int count : {800, 900}) meter.RecordEvent(get_time(count));

  EXPECT_EQ(meter.GetSilence(get_time(0), get_time(900)), milliseconds(600));
  EXPECT_EQ(meter.GetSilence(get_time(500), get_time(900)), milliseconds(300));
  EXPECT_EQ(meter.GetSilence(get_time(700), get_time(900)), milliseconds(0));
}

}  // namespace
}  // namespace moeserve
