#include "gateway/session_client/stream_pace.h"

#include <chrono>
#include <initializer_list>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

class StreamPaceTest : public testing::Test {
 protected:
  using Risk = StreamPace::Risk;

  // Returns the result of the last gap, and expects kNone of the others.
  Risk RecordGaps(std::initializer_list<int> gaps_ms) {
    Risk risk = Risk::kNone;
    for (const int gap_ms : gaps_ms) {
      EXPECT_EQ(risk, Risk::kNone);
      risk = pace_.RecordGap(std::chrono::milliseconds(gap_ms),
                             std::chrono::milliseconds(120));
    }
    return risk;
  }

  StreamPace pace_;
};

TEST_F(StreamPaceTest, SlackDefersOnlyTheRiskToTheMeanGap) {
  EXPECT_EQ(RecordGaps({170, 170, 170, 170}), Risk::kMeanGap);
  for (int index = 0; index < 500; ++index) RecordGaps({80});

  EXPECT_EQ(RecordGaps({170, 170, 170, 170, 170}), Risk::kNone);
  EXPECT_EQ(RecordGaps({240}), Risk::kMaxGap);
}

TEST_F(StreamPaceTest, IgnoresSingleStalls) {
  EXPECT_EQ(RecordGaps({80, 450, 0, 450, 140, 80}), Risk::kNone);
}

TEST_F(StreamPaceTest, IgnoresTheGapOfAMove) {
  EXPECT_EQ(RecordGaps({250, 250}), Risk::kMaxGap);
  EXPECT_EQ(RecordGaps({300}), Risk::kNone);

  pace_.RecordMove();

  EXPECT_EQ(RecordGaps({400, 210, 210}), Risk::kMaxGap);
}

}  // namespace
}  // namespace moeserve
