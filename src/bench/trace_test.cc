#include "bench/trace.h"

#include "base/status_testing.h"
#include "bench/workload.h"

namespace moeserve::bench {

namespace {

constexpr auto kInvalidTrace = absl::StatusCode::kInvalidArgument;

TEST(TraceTest, ParsesWhatItFormats) {
  Trace trace = Workload({}, 1).GenerateTrace(10, 2);
  for (size_t i = 0; i < trace.size(); ++i) trace[i].arrival_s = i * 0.25;
  trace[0].cancel_after_tokens = 0;
  trace[1].read_delay_ms = 2.5;

  ASSERT_OK_AND_ASSIGN(const Trace parsed, ParseTrace(FormatTrace(trace)));

  EXPECT_TRUE(parsed == trace);
}

TEST(TraceTest, AcceptsCrlfBlankLinesNullsAndAnyOrder) {
  ASSERT_OK_AND_ASSIGN(
      const Trace trace,
      ParseTrace("\xEF\xBB\xBF"
                 R"({"arrival_s":2,"tenant":1,"prompt":[7],"max_tokens":3})"
                 "\r\n\r\n"
                 R"({"arrival_s":0.5,"tenant":0,"prompt":[8],"max_tokens":4.0,)"
                 R"("cancel_after_tokens":null,"note":"x"})"));

  EXPECT_TRUE(
      trace ==
      Trace({{.arrival_s = 0.5, .prompt = {8}, .max_tokens = 4},
             {.arrival_s = 2, .tenant = 1, .prompt = {7}, .max_tokens = 3}}));
}

TEST(TraceTest, ErrorsNameLineAndField) {
  EXPECT_THAT(ParseTrace("\n{"),
              HasError(kInvalidTrace, "line 2: invalid JSON"));
  EXPECT_THAT(ParseTrace(R"({"arrival_s":0})"),
              HasError(kInvalidTrace, "tenant is missing"));
  EXPECT_THAT(ParseTrace(R"({"arrival_s":0,"tenant":0,"prompt":"hi"})"),
              HasError(kInvalidTrace, "prompt is invalid"));
  EXPECT_THAT(
      ParseTrace(R"({"arrival_s":-1,"tenant":0,"prompt":[1],"max_tokens":1})"),
      HasError(kInvalidTrace, "arrival_s must be in [0, 604800]; got -1"));
}

}  // namespace

}  // namespace moeserve::bench
