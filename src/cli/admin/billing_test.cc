#include "cli/admin/billing.h"

#include "base/json/report.h"
#include "base/status_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;

TEST(BillingTest, ParsesPricesExactly) {
  EXPECT_EQ(ParsePrice("0.25").value(), 250'000);
  EXPECT_EQ(ParsePrice("3").value(), 3'000'000);
  EXPECT_EQ(ParsePrice(".000001").value(), 1);
  for (const char* text :
       {"", ".", "-1", "1e3", "0,25", "1.2.3", "0.0000001", "9999999999999"}) {
    EXPECT_THAT(ParsePrice(text), HasError(StatusCode::kInvalidArgument, text));
  }
}

TEST(BillingTest, ParsesTimesAndMonths) {
  for (const char* text :
       {"1798761600", "2027-01-01", "2027-01-01T01:00:00+01:00",
        "2027-01-01t00:00:00.0z", "2027-01-01 00:00:00+00:00"}) {
    EXPECT_EQ(ParseUnixTime(text).value(), 1798761600) << text;
  }
  for (const char* text : {"2027", "20270101", "1798761600000", "2027-02-30",
                           "27-01-31", "27-01-31T00:00:00Z", "yesterday"}) {
    EXPECT_THAT(ParseUnixTime(text),
                HasError(StatusCode::kInvalidArgument, text));
  }
  ASSERT_OK_AND_ASSIGN(const Period month, ParseMonth("2026-12"));
  EXPECT_EQ(month.start_time, 1798761600 - 31 * 86400);
  EXPECT_EQ(month.end_time, 1798761600);
  EXPECT_FALSE(ParseMonth("2027-13").ok());
}

TEST(BillingTest, AmountsAreExactBeyondDoublePrecisionAndSumToTheTotal) {
  const auto rows =
      BuildUsageRows({{"a", {{.expert_calls = 9'007'199'254'740'993}}},
                      {"b", {{.expert_calls = 1}}}},
                     ParsePrice("1000.5").value(), /*should_add_total=*/true);

  EXPECT_EQ(rows[0].at("amount"), "9011702854368.363497");
  EXPECT_EQ(rows[1].at("amount"), "0.001001");
  EXPECT_EQ(rows[2].at("amount"), "9011702854368.364498");
  EXPECT_EQ(rows[2].at("expert_calls"), 9'007'199'254'740'994);
}

TEST(BillingTest, CreditCancelsItsCharge) {
  const auto rows =
      BuildUsageRows({{"a", {{.expert_calls = -1}}},
                      {"b", {{.expert_calls = -2000}}},
                      {"c", {{.expert_calls = 2001}}}},
                     ParsePrice("1000.5").value(), /*should_add_total=*/true);

  EXPECT_EQ(rows[0].at("amount"), "-0.001001");
  EXPECT_EQ(rows[1].at("amount"), "-2.001000");
  EXPECT_EQ(rows[3].at("amount"), "0.000000");
}

TEST(ReportTest, NegativeAmountIsNoCsvFormula) {
  EXPECT_EQ(FormatCsvRow({{"a", "-2.001000"}, {"b", "-2+1"}}),
            "-2.001000,'-2+1\n");
}

TEST(ReportTest, CsvCellsStayText) {
  const boost::json::array rows = {
      boost::json::object{{"a", "=1+1"}, {"b", "x,\"y\""}, {"c", nullptr}}};

  EXPECT_EQ(FormatReport(rows, ReportFormat::kCsv),
            "a,b,c\n'=1+1,\"x,\"\"y\"\"\",\n");
}

}  // namespace
}  // namespace moeserve
