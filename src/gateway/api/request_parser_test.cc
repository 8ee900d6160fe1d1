#include "gateway/api/request_parser.h"

#include "base/status_testing.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/api_testing.h"
#include "gateway/api/error.h"
#include "gateway/api/model_endpoints.h"
#include "gtest/gtest.h"
#include "model/text/tokenizer_generator.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

absl::StatusOr<ParsedRequest> Parse(std::string_view body) {
  return ParseGenerationRequest(body, RequestKind::kEither, MakeApiTestConfig(),
                                GetTestTokenizer());
}

GenerationRequest ParseSingle(std::string_view body) {
  return Parse(body).value().generations.at(0);
}

ApiError GetError(std::string_view body) {
  return ToApiError(Parse(body).status());
}

TEST(RequestParserTest, AppliesCompletionDefaults) {
  ASSERT_OK_AND_ASSIGN(const ParsedRequest parsed, Parse(R"({"prompt": ""})"));
  const GenerationRequest& request = parsed.generations.at(0);

  EXPECT_THAT(request.prompt, ElementsAre(kBosToken));
  EXPECT_EQ(request.max_tokens, 16);
  EXPECT_EQ(request.sampling.temperature, 1);
  EXPECT_EQ(request.sampling.top_logprob_count, std::nullopt);
  EXPECT_EQ(parsed.options, ResponseOptions());
  EXPECT_FALSE(parsed.has_seed);
}

TEST(RequestParserTest, CopiesReferencedAnswersOnlyUpToTheContext) {
  const ModelConfig config = MakeApiTestConfig();
  const std::string answer(config.context_length, 'a');
  const std::vector<std::string> items(1000, R"({"id":"msg_resp-1"})");
  int copy_count = 0;

  const auto parsed = ParseGenerationRequest(
      fmt::format(R"({{"input":[{}]}})", fmt::join(items, ",")),
      RequestKind::kResponses, config, GetTestTokenizer(),
      [&](std::string_view /*id*/, std::optional<int> /*call_index*/) {
        ++copy_count;
        return ChatMessage{kAssistantToken, answer};
      });

  EXPECT_EQ(ToApiError(parsed.status()).code, "context_length_exceeded");
  EXPECT_EQ(copy_count, GetTestTokenizer().max_token_size() + 1);
}

TEST(RequestParserTest, LimitsTheFieldsThatAResponseRepeats) {
  const std::string text(400'000, 'a');

  EXPECT_EQ(
      GetError(fmt::format(
                   R"({{"input":"","text":{{"format":{{"type":"json_schema",)"
                   R"("schema":{{}},"description":"{}"}}}}}})",
                   text))
          .param,
      "text.format");
  EXPECT_EQ(
      GetError(
          fmt::format(
              R"({{"input":"","tools":[{{"type":"function","name":"f"}}],)"
              R"("tool_choice":{{"type":"function","name":"f","user":"{}"}}}})",
              text))
          .param,
      "tool_choice");
}

TEST(RequestParserTest, LimitsTheBiasesOfAllChoices) {
  // The suffix is a further piece, in protobuf's wire format.
  ASSERT_OK_AND_ASSIGN(
      const Tokenizer tokenizer,
      Tokenizer::Parse(GenerateTokenizerModel() + "\n\7\n\5zzzzq"));
  const auto get_error = [&](int bias_count) {
    std::string body = R"({"prompt":["a","b"],"n":16,"logit_bias":{"0":1)";
    for (int token = 1; token < bias_count; ++token)
      body += fmt::format(R"(,"{}":1)", token);
    return ParseGenerationRequest(body + "}}", RequestKind::kCompletions,
                                  MakeApiTestConfig(), tokenizer)
        .status();
  };

  EXPECT_OK(get_error(8192));
  EXPECT_EQ(
      ToApiError(get_error(8193)).message,
      "logit_bias must have at most 8192 entries for 32 choices; got 8193");
}

TEST(RequestParserTest, LimitsTheTextOfDetokenize) {
  const std::vector<TokenId> tokens(kMaxDetokenizeTextSize / 4 + 1,
                                    GetTestTokenizer().Encode(" the").at(0));

  const auto result = HandleDetokenize(
      fmt::format(R"({{"tokens":[{}]}})", fmt::join(tokens, ",")),
      MakeApiTestConfig(), GetTestTokenizer());

  EXPECT_EQ(ToApiError(result.status()).param, "tokens");
}

TEST(RequestParserTest, ReadsEveryParameter) {
  ASSERT_OK_AND_ASSIGN(const ParsedRequest parsed, Parse(R"({
    "model": "MoE-Test", "prompt": [7, 8], "max_tokens": 98.0, "top_k": 5,
    "temperature": 0.5, "top_p": 0.25, "seed": 18446744073709551615,
    "stop": ["a", "", "b"], "logprobs": 3, "ignore_eos": true, "stream": true,
    "stream_options": {"include_usage": true}, "return_token_ids": true})"));
  const GenerationRequest& request = parsed.generations.at(0);

  EXPECT_THAT(request.prompt, ElementsAre(7, 8));
  EXPECT_EQ(request.max_tokens, 98);
  EXPECT_THAT(
      request.sampling,
      ::testing::FieldsAre(0.5, 0.25, 5, UINT64_MAX, 3,
                           testing::FieldsAre(0, 0, testing::IsEmpty()),
                           ExtendedSamplingOptions(), testing::IsNull()));
  EXPECT_THAT(request.stop_strings, ElementsAre("a", "b"));
  EXPECT_TRUE(request.ignore_eos);
  EXPECT_TRUE(parsed.has_seed);
  EXPECT_EQ(parsed.options, (ResponseOptions{false, true, true, true}));
}

TEST(RequestParserTest, AcceptsNullsAndNeutralValues) {
  EXPECT_OK(
      Parse("\xef\xbb\xbf"
            R"({
    "prompt": ["a"], "logprobs": null, "seed": null, "stop": null, "n": 1,
    "best_of": 1, "repetition_penalty": 1.0, "frequency_penalty": 0.0,
    "presence_penalty": 0, "logit_bias": {}, "echo": false, "top_k": -1,
    "user": "x", "tools": [], "future_parameter": null, "messages": null})"));
}

TEST(RequestParserTest, ReadsArrayOfPrompts) {
  ASSERT_OK_AND_ASSIGN(const ParsedRequest parsed,
                       Parse(R"({"prompt": [[9], ""], "seed": -1})"));
  ASSERT_EQ(parsed.generations.size(), 2);
  EXPECT_THAT(parsed.generations[0].prompt, ElementsAre(9));
  EXPECT_THAT(parsed.generations[1].prompt, ElementsAre(kBosToken));
  EXPECT_EQ(parsed.generations[1].sampling.seed, UINT64_MAX);
}

TEST(RequestParserTest, ChatFillsContextAndJoinsTextParts) {
  const GenerationRequest request = ParseSingle(R"({"messages": [
    {"role": "User", "name": "ann", "content": [
      {"type": "text", "text": "a"}, {"type": "text", "text": "b"}]},
    {"role": "assistant", "content": null, "tool_calls": []}],
    "logprobs": true, "top_logprobs": 2})");

  EXPECT_EQ(GetTestTokenizer().Decode(request.prompt), "a\nb");
  EXPECT_EQ(request.max_tokens + request.prompt.size(), 100);
  EXPECT_EQ(request.sampling.top_logprob_count, 2);
}

TEST(RequestParserTest, FieldsThatLibrariesAddToAReplyLeaveThePromptUnchanged) {
  const GenerationRequest plain =
      ParseSingle(R"({"messages": [{"role": "assistant", "content": "a"}]})");

  const GenerationRequest annotated = ParseSingle(R"({"messages": [
    {"role": "assistant", "content": "a", "refusal": "", "images": [],
     "provider_specific_fields": {"refusal": null}, "parsed": {"a": 1},
     "reasoning_content": "", "thinking_blocks": [], "annotations": []}]})");

  EXPECT_EQ(annotated.prompt, plain.prompt);
}

TEST(RequestParserTest, MapsDegenerateSamplingToGreedy) {
  EXPECT_EQ(ParseSingle(R"({"prompt": "", "top_p": 0})").sampling.top_k, 1);
  EXPECT_EQ(ParseSingle(R"({"prompt": "", "temperature": 1e-40})")
                .sampling.temperature,
            0);
}

TEST(RequestParserTest, NamesInvalidParameter) {
  const std::pair<std::string, std::string> cases[] = {
      {R"("prompt": null)", "prompt"},
      {R"("prompt": 5)", "prompt"},
      {R"("prompt": [])", "prompt"},
      {R"("prompt": [8192])", "prompt"},
      {R"("prompt": [1, "a"])", "prompt"},
      {R"("prompt": ["a", "b"], "stream": true)", "prompt"},
      {R"("max_tokens": 0)", "max_tokens"},
      {R"("max_tokens": 1.5)", "max_tokens"},
      {R"("max_completion_tokens": "5")", "max_completion_tokens"},
      {R"("temperature": 1e999)", "temperature"},
      {R"("top_p": -0.1)", "top_p"},
      {R"("seed": 1e19)", "seed"},
      {R"("stop": [1])", "stop"},
      {R"("logprobs": 21)", "logprobs"},
      {R"("stream": "true")", "stream"},
      {R"("stream_options": {"include_usage": 1})",
       "stream_options.include_usage"},
      {R"("n": 0)", "n"},
      {R"("max_token": 5)", "max_token"},
      {R"("messages": [])", "messages"},
      {R"("messages": [{"role": "function"}])", "messages[0].role"},
      {R"("messages": [{"role": "user"}])", "messages[0].content"},
      {R"("messages": [{"role": "user", "content": [{"type": "image_url"}]}])",
       "messages[0].content[0].type"},
      {R"("messages": [], "top_logprobs": 1)", "top_logprobs"},
  };
  for (const auto& [fields, param] : cases) {
    SCOPED_TRACE(fields);
    const ApiError error = GetError(R"({"prompt": "a", )" + fields + "}");
    EXPECT_EQ(error.http_status, 400);
    EXPECT_EQ(error.param, param);
    EXPECT_THAT(error.message, HasSubstr(param));
    EXPECT_FALSE(error.retryable);
  }
}

TEST(RequestParserTest, RejectsMalformedBodies) {
  const std::string bodies[] = {"", "[]", "{", "{\"prompt\": \"\xff\"}",
                                std::string(100000, '[')};
  for (const std::string& body : bodies) {
    EXPECT_EQ(GetError(body).code, "invalid_json");
  }
  EXPECT_THAT(GetError(R"({"top_p": NaN})").message,
              HasSubstr(R"(at byte 10, before "NaN}")"));
}

TEST(RequestParserTest, ReportsContextOverflow) {
  const std::string bodies[] = {
      R"({"prompt": [1, 2], "max_tokens": 99})",
      R"({"prompt": ")" + std::string(99, '#') + R"("})",
      R"({"prompt": ")" + std::string(100000, '#') + R"("})"};
  for (const std::string& body : bodies) {
    const ApiError error = GetError(body);
    EXPECT_EQ(error.code, "context_length_exceeded");
    EXPECT_THAT(error.message, HasSubstr("maximum context length is 100"));
  }
}

TEST(RequestParserTest, UnknownModelIsNotFoundWithValidJson) {
  // The odd prefix makes the truncation split a character.
  std::string name = "x";
  for (int index = 0; index < 1000; ++index) name += "é";
  const ApiError error = GetError(R"({"model": ")" + name + R"("})");

  EXPECT_EQ(error.http_status, 404);
  EXPECT_LT(error.message.size(), 200);
  EXPECT_EQ(
      boost::json::parse(FormatErrorBody(error)).at_pointer("/error/code"),
      "model_not_found");
}

TEST(RequestParserTest, RefusesLogitBiasThatIsNotFinite) {
  EXPECT_EQ(GetError(R"({"prompt": "a", "logit_bias": {"9": 1e999}})").param,
            "logit_bias");
}

TEST(RequestParserTest, TreatsNestedNullAsMissing) {
  for (const std::string field :
       {R"("reasoning": {"effort": null})",
        R"("text": {"format": {"type": "text", "a": null}, "verbosity": null})",
        R"("response_format": {"type": "text", "json_schema": null})"}) {
    EXPECT_OK(Parse(R"({"input": "a", )" + field + "}"));
  }
  for (const std::string field :
       {R"("reasoning": {"effort": "low", "summary": null})",
        R"("response_format": {"type": null, "json_schema": {}})"}) {
    EXPECT_EQ(GetError(R"({"input": "a", )" + field + "}").code,
              "unsupported_parameter");
  }
}

TEST(RequestParserTest, AddsEachEarlierAnswerOnce) {
  using boost::json::array;
  using boost::json::object;
  const auto parse_prompt = [](array input) {
    input.push_back(object{{"role", "user"}, {"content", "b"}});
    return ParseSingle(boost::json::serialize(object{{"input", input}})).prompt;
  };
  const auto make_reference = [](const std::string& id) {
    return object{{"type", "item_reference"}, {"id", id}};
  };
  const object message{{"role", "assistant"}, {"content", "answer"}};
  const object reference = make_reference("msg_resp-a");
  const std::string trailer_id = MakeTrailerId("msg_resp-a", "answer");
  const object other_trailer =
      make_reference(MakeTrailerId("msg_resp-a", "ans"));

  for (const array& input :
       {array{reference, make_reference(trailer_id)},
        array{message, make_reference(trailer_id)},
        array{message, other_trailer},
        array{reference, other_trailer, make_reference(trailer_id)},
        array{reference, object{{"type", "reasoning"}, {"id", trailer_id}}},
        array{object{{"id", "msg_resp-a"}},
              object{{"id", trailer_id}, {"type", nullptr}}}}) {
    EXPECT_EQ(parse_prompt(input), parse_prompt(array(1, message))) << input;
  }

  // A trailer that does not follow its message stands for it.
  const object trailer = make_reference(trailer_id);
  const object second_trailer =
      make_reference(MakeTrailerId("msg_resp-b", "answer"));
  const object whole_reference =
      make_reference(AppendTextToId("msg_resp-a", "answer"));
  object item = message;
  item["id"] = "msg_123";  // The client's own id.
  EXPECT_EQ(parse_prompt(array{item, trailer}),
            parse_prompt(array(1, message)));
  item["id"] = "msg_resp-a";
  EXPECT_EQ(parse_prompt(array(1, trailer)), parse_prompt(array(1, message)));
  for (const array& input :
       {array{reference, trailer, second_trailer}, array{item, second_trailer},
        array{whole_reference, trailer, second_trailer},
        array{trailer, second_trailer}}) {
    EXPECT_EQ(parse_prompt(input), parse_prompt(array(2, message))) << input;
  }
}

}  // namespace
}  // namespace moeserve
