#include "gateway/request_latency.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;

// Returns a request with limits of 1 s and 50 ms.
RequestLatency MakeRequestLatency(Duration first_token_delay, int gap_count = 0,
                                  Duration gap = {}) {
  RequestLatency latency;
  latency.SetLimits(1000ms, 50ms);
  latency.RecordToken(/*is_first=*/true, first_token_delay);
  for (int index = 0; index < gap_count; ++index) {
    latency.RecordToken(/*is_first=*/false, gap);
  }
  return latency;
}

TEST(RequestLatencyTest, FirstTokenLimitGrowsWithThePrompt) {
  const RequestLatency latency = MakeRequestLatency(1200ms);

  EXPECT_EQ(latency.GetVerdict(1199), RequestVerdict::kLateFirstToken);
  EXPECT_EQ(latency.GetVerdict(1200), RequestVerdict::kGood);
}

TEST(RequestLatencyTest, LimitsTheMeanGapAndTheLongestGap) {
  EXPECT_EQ(MakeRequestLatency(1ms, 9, 50ms).GetVerdict(1),
            RequestVerdict::kGood);
  EXPECT_EQ(MakeRequestLatency(1ms, 9, 51ms).GetVerdict(1),
            RequestVerdict::kLateGaps);

  RequestLatency latency = MakeRequestLatency(1ms, 100, 1ms);
  latency.RecordToken(/*is_first=*/false, 501ms);
  EXPECT_EQ(latency.GetVerdict(1), RequestVerdict::kLateGaps);
}

TEST(RequestLatencyTest, UnfinishedWaitCountsOnlyAsTheLongestGap) {
  RequestLatency latency = MakeRequestLatency(1ms, 1, 50ms);

  latency.RecordWait(/*is_first=*/false, 500ms);
  EXPECT_EQ(latency.GetVerdict(1), RequestVerdict::kGood);
  latency.RecordWait(/*is_first=*/false, 501ms);
  EXPECT_EQ(latency.GetVerdict(1), RequestVerdict::kLateGaps);
}

TEST(RequestLatencyTest, RequestWithoutTokenHasVerdictOnlyPastAKnownLimit) {
  RequestLatency latency;
  latency.RecordWait(/*is_first=*/true, 1001ms);
  EXPECT_EQ(latency.GetVerdict(1), std::nullopt);

  latency.SetLimits(1000ms, 50ms);
  EXPECT_EQ(latency.GetVerdict(1), RequestVerdict::kLateFirstToken);
}

}  // namespace
}  // namespace moeserve
