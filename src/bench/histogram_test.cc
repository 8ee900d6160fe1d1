#include "bench/histogram.h"

#include "gtest/gtest.h"

namespace moeserve::bench {

namespace {

TEST(HistogramTest, PercentileIsAtMostOnePercentAboveTheValue) {
  for (double seconds = 2e-4; seconds < 1000; seconds *= 1.37) {
    Histogram histogram;
    histogram.Record(seconds);

    EXPECT_GE(histogram.GetPercentileMs(50), seconds * 1e3);
    EXPECT_LE(histogram.GetPercentileMs(50), seconds * 1e3 * 1.01);
  }
}

TEST(HistogramTest, UsesNearestRank) {
  Histogram histogram;
  EXPECT_EQ(histogram.GetPercentileMs(99), 0);
  for (int i = 0; i < 99; ++i) histogram.Record(0.001);
  histogram.Record(1);
  EXPECT_LT(histogram.GetPercentileMs(99), 2);

  histogram.Record(1);

  EXPECT_GE(histogram.GetPercentileMs(99), 1000);
  EXPECT_EQ(histogram.CountAbove(0.5), 2);
  EXPECT_EQ(histogram.GetCount(), 101);
}

}  // namespace

}  // namespace moeserve::bench
