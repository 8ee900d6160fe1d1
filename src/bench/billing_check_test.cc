#include "bench/billing_check.h"

#include <fmt/format.h>

#include <future>

#include "bench/fake_server_testing.h"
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

// A client that read 10 tokens before the load ended.
class LateSettlementTest : public testing::Test {
 protected:
  void StartFetch(bool allows_late_bills = true) {
    records_.front().outcome = Outcome::kUnfinished;
    status_ =
        std::async(std::launch::async, FetchMissingUsage, std::ref(deployment_),
                   std::ref(records_), Clock::now() + std::chrono::minutes(1),
                   allows_late_bills);
  }

  void ServeRecord(const char* error_code, int token_count, bool is_final) {
    const std::string body = fmt::format(
        R"({{"status":"failed","error":{{"code":"{}"}},"usage_is_final":{},)"
        R"("usage":{{"completion_tokens":{}}}}})",
        error_code, is_final, token_count);
    server_.Accept().Send(fmt::format(
        "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
  }

  int64_t WaitForTokenCount() {
    EXPECT_EQ(status_.get(), absl::OkStatus());
    return records_.front().usage->completion_tokens;
  }

  FakeServer server_;
  Deployment deployment_{.servers = {server_.GetAddress()},
                         .tenants = {{"tenant-0", "key"}}};
  std::vector<RequestRecord> records_{BuildRecord(0, 0.1, 0.01)};
  std::future<absl::Status> status_;
};

TEST_F(LateSettlementTest, WaitsForAnOwnerWhoseLeaseHasExpired) {
  StartFetch();
  ServeRecord("gateway_lost", 10, /*is_final=*/false);
  ServeRecord("client_disconnected", 11, /*is_final=*/false);

  EXPECT_EQ(WaitForTokenCount(), 11);
  EXPECT_EQ(records_.front().violation, "");
}

TEST_F(LateSettlementTest, LateBillWithoutAFaultIsAViolation) {
  StartFetch(/*allows_late_bills=*/false);
  ServeRecord("gateway_lost", 7, /*is_final=*/false);
  ServeRecord("client_disconnected", 10, /*is_final=*/false);

  EXPECT_EQ(WaitForTokenCount(), 10);
  EXPECT_THAT(records_.front().violation, HasSubstr("7 of the 10 tokens"));
}

TEST_F(LateSettlementTest, WaitsForASupersededOwner) {
  StartFetch();
  ServeRecord("client_disconnected", 7, /*is_final=*/false);
  ServeRecord("client_disconnected", 10, /*is_final=*/false);

  EXPECT_EQ(WaitForTokenCount(), 10);
}

TEST_F(LateSettlementTest, KeepsAFinalBillThatIsTooLow) {
  StartFetch();
  ServeRecord("gateway_lost", 7, /*is_final=*/true);

  EXPECT_EQ(WaitForTokenCount(), 7);
}

}  // namespace

}  // namespace moeserve::bench
