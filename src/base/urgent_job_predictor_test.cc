#include "base/urgent_job_predictor.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(UrgentJobPredictorTest, JobIsDueOnlyNearEndOfTypicalPause) {
  using std::chrono_literals::operator""us;
  UrgentJobPredictor predictor(200us);
  TimePoint now;
  for (int job = 1; job <= 240; ++job) {
    predictor.IsRunningOrDue(false, now += 500us);
    now += job % 24 == 0 ? 20000us : 800us;
    EXPECT_TRUE(predictor.IsRunningOrDue(true, now));
  }

  EXPECT_FALSE(predictor.IsRunningOrDue(false, now));
  EXPECT_FALSE(predictor.IsRunningOrDue(false, now + 550us));
  EXPECT_TRUE(predictor.IsRunningOrDue(false, now + 650us));
  EXPECT_TRUE(predictor.IsRunningOrDue(false, now + 950us));
  EXPECT_FALSE(predictor.IsRunningOrDue(false, now + 1050us));
}

}  // namespace
}  // namespace moeserve
