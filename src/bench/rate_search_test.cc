#include "bench/rate_search.h"

#include "base/status_testing.h"

namespace moeserve::bench {

namespace {

TEST(RateSearchTest, FindsCapacityInFewSteps) {
  for (const double capacity : {3.0, 40.0, 55.0, 90.0, 400.0}) {
    int step_count = 0;
    ASSERT_OK_AND_ASSIGN(const double found,
                         FindHighestRate(50, [&](double rate, RunMode) {
                           ++step_count;
                           return rate <= capacity;
                         }));

    EXPECT_LE(found, capacity);
    EXPECT_GE(found, capacity / 1.06);
    EXPECT_LE(step_count, 12);
  }
}

TEST(RateSearchTest, ReturnsOnlyAConfirmedRate) {
  ASSERT_OK_AND_ASSIGN(const double found,
                       FindHighestRate(50, [](double rate, RunMode mode) {
                         return rate <= (mode == RunMode::kProbe ? 100 : 85);
                       }));

  EXPECT_LE(found, 85);
  EXPECT_GE(found, 75);
}

TEST(RateSearchTest, FailsIfNoRatePasses) {
  EXPECT_THAT(FindHighestRate(50, [](double, RunMode) { return false; }),
              HasError(absl::StatusCode::kFailedPrecondition, "no rate"));
}

}  // namespace

}  // namespace moeserve::bench
