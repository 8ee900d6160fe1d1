#include "bench/billing_check.h"

#include "bench/record_testing.h"
#include "gmock/gmock.h"

namespace moeserve::bench {

namespace {

using testing::HasSubstr;

// Checks a request whose client read 10 of 20 tokens.
std::string CheckBill(Outcome outcome, int64_t billed_token_count,
                      int64_t extra_call_count = 0) {
  RequestRecord record = BuildRecord(0, 0.1, 0.01);
  record.request.max_tokens = 20;
  record.outcome = outcome;
  record.usage->completion_tokens = billed_token_count;
  record.usage->expert_calls +=
      96 * (billed_token_count - 10) + extra_call_count;
  CheckUsage({92, 96}, record);
  return record.violation;
}

TEST(BillingCheckTest, DetectsBillThatIsOffByOneCall) {
  EXPECT_EQ(CheckBill(Outcome::kCompleted, 10), "");
  EXPECT_EQ(CheckBill(Outcome::kCompleted, 10, 1),
            "usage.expert_calls must be 8596; got 8597");
  EXPECT_NE(CheckBill(Outcome::kCompleted, 10, -1), "");
}

TEST(BillingCheckTest, BilledTokensMustFitTheOutcome) {
  EXPECT_NE(CheckBill(Outcome::kCompleted, 11), "");
  EXPECT_NE(CheckBill(Outcome::kCompleted, 9), "");
  EXPECT_NE(CheckBill(Outcome::kError, 11), "");
  EXPECT_EQ(CheckBill(Outcome::kCancelled, 11), "");
  EXPECT_NE(CheckBill(Outcome::kCancelled, 9), "");
  EXPECT_EQ(CheckBill(Outcome::kDisconnected, 9), "");
  EXPECT_NE(CheckBill(Outcome::kDisconnected, 21), "");
}

TEST(BillingCheckTest, DetectsMissingUsageAndWrongPromptLength) {
  RequestRecord record = BuildRecord(0, 0.1, 0.01);
  record.usage->prompt_tokens = 101;
  CheckUsage({92, 96}, record);
  EXPECT_THAT(record.violation, HasSubstr("prompt_tokens must be 100"));

  record = BuildRecord(0, 0.1, 0.01);
  record.usage.reset();
  CheckUsage({92, 96}, record);
  EXPECT_THAT(record.violation, HasSubstr("no usage"));
}

}  // namespace

}  // namespace moeserve::bench
