#include "cli/admin/tenant_csv.h"

#include "base/status_testing.h"

namespace moeserve {
namespace {

TEST(TenantCsvTest, ReadsSpreadsheetVariants) {
  const std::vector<TenantUpdate> expected = {
      {.name = "acme",
       .weight = 1.5,
       .is_suspended = false,
       .monthly_expert_calls = 2'000'000},
      {.name = "007", .monthly_expert_calls = kUnlimited}};
  for (const char* text :
       {"name,weight,suspended,monthly_expert_calls\nacme,1.5,false,"
        "2000000\n007,,,none",
        "Name;Weight;Suspended;Monthly Expert "
        "Calls;\r\nacme;1,5;FALSE;2.000.000;\r\n;;;;\r\n007;;;None;\r\n",
        "\"Tenants, "
        "2027\"\r\r\tNAME\tweight\tsuspended\tmonthly-expert-calls\r\t "
        "acme\u00a0\t1.50\tNo\t2E+06\r\t007\t\t\tnone\r",
        "name,Notes,weight,suspended,monthly_expert_calls\n\"acme\",\"a "
        "\"\"b\"\",\nc\\\",1.5,0,\"2,000,000.00\"\n007,,,,none\n"}) {
    SCOPED_TRACE(text);
    ASSERT_OK_AND_ASSIGN(const auto updates, ParseTenantCsv(text, {{"notes"}}));
    EXPECT_EQ(updates, expected);
  }
}

TEST(TenantCsvTest, QuoteInsideACellHidesNoRow) {
  ASSERT_OK_AND_ASSIGN(
      const auto updates,
      ParseTenantCsv("name\tnotes\na\t27\" screens\nb\t\nc\t32\" screens\n",
                     {{"notes"}}));
  EXPECT_EQ(updates, (std::vector<TenantUpdate>{{"a"}, {"b"}, {"c"}}));
}

TEST(TenantCsvTest, DecimalSeparatorResolvesAnAmbiguousNumber) {
  const std::string text = "name;max_streams\na;1.000";
  EXPECT_EQ(ParseTenantCsv(text, {{}, '.'}).value()[0].max_streams, 1);
  EXPECT_EQ(ParseTenantCsv(text, {{}, ','}).value()[0].max_streams, 1000);
}

TEST(TenantCsvTest, EachColumnHasItsOwnDecimalSeparator) {
  ASSERT_OK_AND_ASSIGN(
      const auto updates,
      ParseTenantCsv(
          "name;weight;monthly_expert_calls\na;0.5;2.000.000\nb;1.1250;500.000",
          {}));
  EXPECT_EQ(
      updates,
      (std::vector<TenantUpdate>{
          {.name = "a", .weight = 0.5, .monthly_expert_calls = 2'000'000},
          {.name = "b", .weight = 1.125, .monthly_expert_calls = 500'000}}));
}

TEST(TenantCsvTest, AnActiveTenantMayHaveReachedItsCapSinceTheExport) {
  const Tenant tenant{
      .name = "a", .monthly_expert_calls = 5, .is_cap_reached = true};
  EXPECT_OK(CheckStateCell({.name = "a", .state = "active"}, &tenant, tenant));
}

TEST(TenantCsvTest, ErrorsNameTheRowAndTheCause) {
  for (const auto& [text, expected] :
       std::vector<std::pair<std::string, std::string>>{
           {"", "header row"},
           {"name\n", "no tenant"},
           {"name,max_stream\na,1", "row 1: a column must be"},
           {"name,weight,Weight\na,1,2", "two columns"},
           {"name\nacme\n\nACME", "row 4: name \"ACME\" is also in row 2"},
           {"name,weight\n,1", "row 2: name must be"},
           {"name,weight\na,1,5", "row 2: a cell without a column name"},
           {"name,weight\na,1\nTotal,1", "row 3: name must be"},
           {"name,max_streams\na,-1", "row 2: max_streams must be"},
           {"name,max_streams\na,1.5", "row 2: max_streams must be"},
           {"name;weight\na;1,5\nb;1.5", "row 3: weight must be"},
           {"name;max_streams\na;1.000", "row 2: \"1.000\" is ambiguous"},
           {"name;max_streams;weight\na;1.000;1\nb;1;0.5",
            "row 2: \"1.000\" is ambiguous"},
           {"name;weight;monthly_expert_calls\na;1.125;2.000.000",
            "row 2: \"1.125\" is ambiguous"},
           {"name,suspended,state\na,false,paused", "row 2: state must be"},
           {"name;weight\na;0.5\nb;1,125", "row 3: \"1,125\" is ambiguous"},
           {"acme,true\nname,suspended\nzeta,true",
            "row 1: a tenant must be below"},
           {"name,state\na,suspended", "row 1: the column state is read-only"},
           {"name,suspended\na,maybe", "row 2: suspended must be"},
           {"name\n\"a\nb", "row 2: a quote is not closed"}}) {
    EXPECT_THAT(ParseTenantCsv(text, {}),
                HasError(absl::StatusCode::kInvalidArgument, expected))
        << text;
  }
}

}  // namespace
}  // namespace moeserve
