#include "bench/service_level.h"

#include "bench/record_testing.h"
#include "gtest/gtest.h"

namespace moeserve::bench {

namespace {

constexpr double kGapLimit = 0.05;

Verdict Judge(const RequestRecord& record) {
  return ClassifyRequest(record, kGapLimit);
}

TEST(ServiceLevelTest, FirstTokenCountsFromScheduledArrival) {
  EXPECT_EQ(Judge(BuildRecord(5, 0.99, 0.01)), Verdict::kGood);
  RequestRecord late = BuildRecord(5, 1.01, 0.01);
  late.send_time_s = 5.9;

  EXPECT_EQ(Judge(late), Verdict::kFirstToken);
}

TEST(ServiceLevelTest, LongPromptAddsOneMillisecondPerToken) {
  RequestRecord record = BuildRecord(0, 2.5, 0.01);
  record.request.prompt.resize(2510);
  EXPECT_EQ(Judge(record), Verdict::kGood);
  record.request.prompt.resize(2490);
  EXPECT_EQ(Judge(record), Verdict::kFirstToken);
}

TEST(ServiceLevelTest, LimitsMeanGap) {
  EXPECT_EQ(Judge(BuildRecord(0, 0.1, 0.049)), Verdict::kGood);
  EXPECT_EQ(Judge(BuildRecord(0, 0.1, 0.051)), Verdict::kMeanGap);
  EXPECT_EQ(ClassifyRequest(BuildRecord(0, 0.1, 0.051), 0.12), Verdict::kGood);
  EXPECT_EQ(Judge(BuildRecord(0, 0.1, 9, /*token_count=*/1)), Verdict::kGood);
}

TEST(ServiceLevelTest, LimitsLongestGap) {
  RequestRecord record = BuildRecord(0, 0.1, 0.001, 100);
  record.token_times_s.back() += 0.49;
  EXPECT_EQ(Judge(record), Verdict::kGood);
  record.token_times_s.back() += 0.02;
  EXPECT_EQ(Judge(record), Verdict::kMaxGap);
}

TEST(ServiceLevelTest, RefusalsErrorsAndViolationsAreMisses) {
  RequestRecord record = BuildRecord(0, 0.1, 0.01);
  for (const auto& [outcome, verdict] :
       {std::pair(Outcome::kThrottled, Verdict::kThrottled),
        {Outcome::kOverloaded, Verdict::kOverloaded},
        {Outcome::kError, Verdict::kError},
        {Outcome::kDisconnected, Verdict::kDisconnected}}) {
    record.outcome = outcome;
    EXPECT_EQ(Judge(record), verdict);
  }
  record.outcome = Outcome::kCompleted;
  record.AddViolation("wrong token");
  EXPECT_EQ(Judge(record), Verdict::kViolation);
}

TEST(ServiceLevelTest, NonStreamingRequestHasOneDeadline) {
  RequestRecord record = BuildRecord(0, 1.44, 0);
  record.is_streaming = false;
  EXPECT_EQ(Judge(record), Verdict::kGood);
  record.end_time_s = 1.46;
  EXPECT_EQ(Judge(record), Verdict::kTotalTime);
}

TEST(ServiceLevelTest, UnfinishedRequestIsJudgedOnItsProgress) {
  RequestRecord record = BuildRecord(0, 0.1, 0.01);
  record.request.max_tokens = 100;
  record.outcome = Outcome::kUnfinished;
  EXPECT_EQ(Judge(record), Verdict::kUnfinished);
  EXPECT_FALSE(HasMissedDeadline(record, kGapLimit, 0.6));
  EXPECT_TRUE(HasMissedDeadline(record, kGapLimit, 0.8));
  record.end_time_s = 0.8;
  EXPECT_EQ(Judge(record), Verdict::kMaxGap);
}

TEST(ServiceLevelTest, CutOffStreamIsJudgedOnItsTokensUnlessItIsStalled) {
  RequestRecord record = BuildRecord(0, 0.1, 0.049);
  record.request.max_tokens = 100;
  record.outcome = Outcome::kUnfinished;
  record.is_cut_off = true;

  record.end_time_s += 0.4;
  EXPECT_EQ(ClassifyRequest(record, 0.05), Verdict::kGood);
  EXPECT_EQ(ClassifyRequest(record, 0.048), Verdict::kMeanGap);
  record.end_time_s += 0.2;
  EXPECT_EQ(ClassifyRequest(record, 0.05), Verdict::kMaxGap);
}

}  // namespace

}  // namespace moeserve::bench
