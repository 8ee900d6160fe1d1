#include "bench/response_parser.h"

#include <fmt/format.h>

#include "gmock/gmock.h"

namespace moeserve::bench {

namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kEnd[] =
    "data: {\"id\":\"a\",\"choices\":[{\"finish_reason\":\"length\"}]}\n\n"
    "data: {\"id\":\"a\",\"choices\":[],\"usage\":{\"completion_tokens\":2,"
    "\"prompt_tokens_details\":{\"cached_tokens\":5}}}\n\ndata: [DONE]\n\n";

std::string FormatToken(int position) {
  return fmt::format(
      R"(data: {{"id":"a","position":{},"choices":[{{"token_ids":[{}],)"
      R"("logprobs":{{"token_logprobs":[-0.1]}},"finish_reason":null}}]}})"
      "\r\n\r\n",
      position, 70 + position);
}

// Delivers `stream` one byte at a time.
RequestRecord Parse(const std::string& stream, bool is_strict = true,
                    int cancel_after_tokens = -1) {
  RequestRecord record{
      .request = {.max_tokens = 2, .cancel_after_tokens = cancel_after_tokens},
      .id = "a"};
  ResponseParser parser(record, is_strict);
  std::string pending;
  for (const char byte : stream) parser.ConsumeEvents(pending += byte, 1);
  return record;
}

TEST(ResponseParserTest, RecordsTokensLogprobsAndUsage) {
  const RequestRecord record =
      Parse(": comment\n\n" + FormatToken(0) + FormatToken(1) + kEnd);

  EXPECT_EQ(record.outcome, Outcome::kCompleted);
  EXPECT_EQ(record.violation, "");
  EXPECT_THAT(record.tokens, ElementsAre(70, 71));
  EXPECT_THAT(record.logprobs, ElementsAre(-0.1F, -0.1F));
  EXPECT_EQ(record.usage->cached_tokens, 5);
}

TEST(ResponseParserTest, DetectsViolations) {
  const std::string first = FormatToken(0);
  EXPECT_EQ(Parse(first + first + kEnd).violation,
            "expected position 1; got 0");
  EXPECT_EQ(Parse(first + FormatToken(2) + kEnd).violation,
            "expected position 1; got 2");
  EXPECT_EQ(Parse(first + kEnd).violation, "expected 2 tokens; got 1");
  EXPECT_THAT(Parse(first + FormatToken(1) + "data: [DONE]\n\n").violation,
              HasSubstr("no finish_reason"));
  EXPECT_THAT(Parse(first + FormatToken(1) + kEnd + first).violation,
              HasSubstr("follows the terminal event"));
  EXPECT_THAT(Parse("data: {\"id\":\"b\",\"choices\":[{}]}\n").violation,
              HasSubstr("id \"b\""));
  EXPECT_THAT(Parse("data: {\n").violation, HasSubstr("not a JSON object"));
}

TEST(ResponseParserTest, ErrorEventEndsTheStream) {
  const RequestRecord record =
      Parse(FormatToken(0) + "data: {\"error\":{\"message\":\"lost\"}}\n\n");

  EXPECT_EQ(record.outcome, Outcome::kError);
  EXPECT_THAT(record.error, HasSubstr("lost"));
  EXPECT_EQ(record.violation, "");
}

TEST(ResponseParserTest, CancelsAfterTheGivenTokenCount) {
  const RequestRecord record = Parse(FormatToken(0) + FormatToken(1), true, 1);

  EXPECT_EQ(record.outcome, Outcome::kCancelled);
  EXPECT_THAT(record.tokens, ElementsAre(70));
}

TEST(ResponseParserTest, CountsOtherServersTokensFromUsage) {
  const RequestRecord record = Parse(
      "data: {\"choices\":[{\"delta\":{\"role\":\"assistant\"}}]}\n\n"
      "data: {\"choices\":[{\"delta\":{\"content\":\"ab\"}}]}\n\n" +
          std::string(kEnd),
      /*is_strict=*/false);

  EXPECT_EQ(record.outcome, Outcome::kCompleted);
  EXPECT_EQ(record.token_times_s.size(), 1);
  EXPECT_EQ(record.GetOutputTokenCount(), 2);
}

TEST(ResponseParserTest, ClassifiesRefusals) {
  for (const auto& [status, outcome] : {std::pair(429, Outcome::kThrottled),
                                        {503, Outcome::kOverloaded},
                                        {400, Outcome::kError}}) {
    RequestRecord record;
    ResponseParser(record, true).ParseResponse(status, "{}", 1);
    EXPECT_EQ(record.outcome, outcome);
  }
}

}  // namespace

}  // namespace moeserve::bench
