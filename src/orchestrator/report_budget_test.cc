#include "orchestrator/report_budget.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

// Returns the messages of a minute with 25 reports a second.
int CountReportMessages(int other_gateway_count) {
  ReportBudget budget;
  int message_count = 0;
  for (int index = 0; index < 1500; ++index) {
    const TimePoint now = TimePoint() + index * std::chrono::milliseconds(40);
    if (budget.TrySpend(other_gateway_count, now))
      message_count += other_gateway_count;
  }
  return message_count;
}

TEST(ReportBudgetTest, SendsEveryReportToFewGateways) {
  EXPECT_EQ(CountReportMessages(2), 3000);
}

TEST(ReportBudgetTest, MessageRateDoesNotGrowWithGateways) {
  EXPECT_NEAR(CountReportMessages(15), 3200, 100);
  EXPECT_NEAR(CountReportMessages(100), 3200, 100);
}

}  // namespace
}  // namespace moeserve
