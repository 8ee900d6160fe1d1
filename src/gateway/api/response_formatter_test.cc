#include "gateway/api/response_formatter.h"

#include <bit>
#include <cstdlib>
#include <cstring>
#include <random>
#include <set>

#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "boost/json.hpp"
#include "gateway/api/body_formatter.h"
#include "gateway/api/constraint_fields.h"
#include "gateway/api/json_text.h"
#include "gmock/gmock.h"
#include "gtest/gtest.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr TokenUsage kUsage = {2, 1, 5, 480};

class ResponseFormatterTest : public ::testing::Test {
 protected:
  ResponseFormatterTest() {
    for (const TokenId token : tokenizer_.Encode("é\"\n the")) {
      tokens_.push_back({token, -0.5, {{kEosToken, -0.25}}});
    }
  }

  // Returns the data of each event, from `start` until before `end`.
  std::vector<std::string> FormatStream(int start = 0, int end = 5) const {
    StreamFormatter formatter(tokenizer_, request_, options_, header_);
    std::string output = "\n\n";
    for (int position = 0; position < end; ++position) {
      if (position < start) {
        formatter.SkipToken(tokens_[position]);
      } else {
        LazyText event;
        formatter.AppendTokenEvent(tokens_[position], event);
        output += event.ReadAll();
      }
    }
    formatter.AppendFinalEvents(kUsage, output);
    return absl::StrSplit(output, "\n\ndata: ", absl::SkipEmpty());
  }

  std::string FormatBody(size_t max_piece_size = 7) {
    BodyFormatter formatter(
        tokenizer_, options_, header_,
        {{&request_, static_cast<int>(tokens_.size()),
          [this](int position) { return tokens_[position]; }}},
        kUsage);
    std::string body;
    token_offsets_.clear();
    for (ResponsePiece piece; !formatter.is_finished(); body += piece.bytes) {
      formatter.ReadPiece(max_piece_size, piece);
      EXPECT_LE(piece.bytes.size(), max_piece_size);
      for (const uint64_t offset : piece.token_offsets)
        token_offsets_.push_back(body.size() + offset);
    }
    return body;
  }

  // Returns the part of the body that delivers each token, from the start of
  // the text. Checks that all endpoints agree.
  std::vector<std::string> ListDeliveringPrefixes(
      const std::vector<TokenId>& tokens) {
    request_.max_tokens = tokens.size();
    tokens_.clear();
    for (const TokenId token : tokens) tokens_.push_back({token});
    std::set<std::vector<std::string>> results;
    for (const auto& [options, key] :
         {std::pair(ResponseOptions{}, R"("text":")"),
          std::pair(ResponseOptions{.is_chat = true}, R"("content":")"),
          std::pair(ResponseOptions{.is_chat = true, .is_responses_api = true},
                    R"("text":")")}) {
      options_ = options;
      const std::string body = FormatBody();
      const size_t start = body.find(key) + std::strlen(key);
      std::vector<std::string> prefixes;
      prefixes.reserve(token_offsets_.size());
      for (const uint64_t offset : token_offsets_) {
        prefixes.push_back(body.substr(start, offset - start));
      }
      results.insert(prefixes);
    }
    EXPECT_EQ(results.size(), 1);
    return *results.begin();
  }

  const Tokenizer& tokenizer_ = GetTestTokenizer();
  const ResponseHeader header_ = {"id-1", 17, "moe-test"};
  GenerationRequest request_ = {.prompt = {1, 9}, .max_tokens = 5};
  ResponseOptions options_;
  std::vector<SampledToken> tokens_;
  std::vector<uint64_t> token_offsets_;
};

TEST_F(ResponseFormatterTest, FormatsCompletionChunks) {
  const std::vector<std::string> events = FormatStream();

  ASSERT_EQ(events.size(), 7);
  EXPECT_EQ(json::parse(events[1]), json::parse(R"({
    "id": "id-1", "object": "text_completion", "created": 17,
    "model": "moe-test", "position": 1, "choices": [
      {"index": 0, "text": "é", "logprobs": null, "finish_reason": null}]})"));
  EXPECT_EQ(json::parse(events[5]).at_pointer("/choices/0/finish_reason"),
            "length");
  EXPECT_THAT(events[5], ::testing::Not(::testing::HasSubstr("position")));
  EXPECT_EQ(events[6], "[DONE]\n\n");
}

TEST_F(ResponseFormatterTest, FormatsChatChunksWithUsage) {
  options_ = {.is_chat = true, .include_usage = true, .return_token_ids = true};
  const std::vector<std::string> events = FormatStream();

  ASSERT_EQ(events.size(), 9);
  const json::value first = json::parse(events[0]);
  EXPECT_EQ(first.at("choices"), json::parse(R"([{
    "index": 0, "delta": {"role": "assistant", "content": ""},
    "logprobs": null, "finish_reason": null}])"));
  EXPECT_FALSE(first.as_object().contains("position"));
  EXPECT_EQ(first.at("prompt_token_ids"), json::parse("[1, 9]"));
  EXPECT_TRUE(first.at("usage").is_null());
  EXPECT_FALSE(json::parse(events[1]).as_object().contains("prompt_token_ids"));
  const json::value last = json::parse(events[7]);
  EXPECT_EQ(last.at("choices"), json::array());
  EXPECT_EQ(last.at("usage"), json::parse(R"({
    "prompt_tokens": 2, "completion_tokens": 5, "total_tokens": 7,
    "prompt_tokens_details": {"cached_tokens": 1}, "expert_calls": 480})"));
}

TEST_F(ResponseFormatterTest, CancelledStreamAlwaysHasUsage) {
  const json::value event = json::parse(FormatStream(0, 0).at(0));

  EXPECT_EQ(event.at_pointer("/choices/0/finish_reason"), "cancelled");
  EXPECT_EQ(event.at_pointer("/usage/expert_calls"), 480);
}

TEST_F(ResponseFormatterTest, ResumedStreamHasIdenticalEvents) {
  request_.sampling.top_logprob_count = 1;
  for (int bits = 0; bits < 16; ++bits) {
    options_ = ResponseOptions::FromBits(bits);
    ASSERT_EQ(options_.ToBits(), bits);
    const std::vector<std::string> events = FormatStream();
    for (size_t index = 0; index + 1 < events.size(); ++index) {
      EXPECT_TRUE(json::parse(events[index]).is_object());
    }
    for (int start = 1; start <= 5; ++start) {
      std::vector<std::string> expected = events;
      const auto first_token = expected.begin() + (options_.is_chat ? 1 : 0);
      expected.erase(first_token, first_token + start);
      absl::StrReplaceAll({{R"(,"prompt_token_ids":[1,9])", ""}},
                          &expected.front());
      EXPECT_EQ(FormatStream(start), expected);
    }
  }
}

TEST_F(ResponseFormatterTest, FormatsLogprobsOfBothEndpoints) {
  request_.sampling.top_logprob_count = 1;
  const json::value choice = json::parse(FormatBody()).at_pointer("/choices/0");
  EXPECT_EQ(choice.at("text"), "é\"\n the");
  EXPECT_EQ(choice.at_pointer("/logprobs/text_offset"),
            json::parse("[0, 0, 1, 2, 3]"));
  EXPECT_EQ(choice.at_pointer("/logprobs/top_logprobs/0"),
            json::parse(R"({"</s>": -0.25, "bytes:\\xc3": -0.5})"));

  options_.is_chat = true;
  EXPECT_EQ(
      json::parse(FormatBody()).at_pointer("/choices/0/logprobs/content/0"),
      json::parse(R"({
        "token": "bytes:\\xc3", "logprob": -0.5, "bytes": [195],
        "top_logprobs": [{"token": "</s>", "logprob": -0.25, "bytes": []}]})"));
}

TEST_F(ResponseFormatterTest, ListsSampledTokenOnceAmongAlternatives) {
  request_.sampling.top_logprob_count = 1;
  tokens_ = {{kEosToken, -0.25, {{kEosToken, -0.25}}}};

  EXPECT_THAT(FormatBody(),
              ::testing::HasSubstr(R"("top_logprobs":[{"</s>":-0.25}])"));
}

TEST_F(ResponseFormatterTest, LogprobsRoundTripExactly) {
  request_.sampling.top_logprob_count = 1;
  constexpr std::string_view kKey = R"("token_logprobs":[)";
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const float logprob = -std::bit_cast<float>(
        static_cast<uint32_t>(random() % std::bit_cast<uint32_t>(100.0F)));
    tokens_[0].logprob = logprob;
    const std::string body = FormatBody();
    ASSERT_EQ(std::strtof(&body[body.find(kKey) + kKey.size()], nullptr),
              logprob);
  }
}

TEST_F(ResponseFormatterTest, BodyAndOffsetsDoNotDependOnThePieceSize) {
  request_.sampling.top_logprob_count = 1;
  request_.choice_count = 3;
  request_.max_tokens = 2;
  tokens_.front().prompt_logprobs =
      std::make_shared<std::vector<SampledToken>>(1, tokens_.back());
  for (const bool is_chat : {false, true}) {
    options_ = {.is_chat = is_chat,
                .return_token_ids = true,
                .echo = !is_chat,
                .prompt_logprob_count = 1};
    const std::string expected_body = FormatBody(SIZE_MAX);
    const std::vector<uint64_t> expected_offsets = token_offsets_;
    ASSERT_EQ(json::parse(expected_body).at("choices").as_array().size(), 3);

    for (size_t size = 1; size < expected_body.size(); ++size) {
      ASSERT_EQ(FormatBody(size), expected_body) << size;
      ASSERT_EQ(token_offsets_, expected_offsets) << size;
    }
  }
}

TEST_F(ResponseFormatterTest, EchoIsFormattedLazilyAndPrecedesTheFirstToken) {
  request_ = {.max_tokens = 1, .is_prompt_only = true};
  options_.echo = true;
  std::string expected_text;
  for (int count = 0; count < 1000; ++count) {
    for (const SampledToken& token : tokens_)
      request_.prompt.push_back(token.token);
    expected_text += R"(é\"\n the)";
  }
  StreamFormatter formatter(tokenizer_, request_, options_, header_);
  LazyText event;
  ResponsePiece piece;

  event.token_offsets() = {formatter.AppendTokenEvent({}, event)};

  EXPECT_LT(event.text().size(), 200);
  event.Read(SIZE_MAX, piece);
  EXPECT_TRUE(piece.bytes.substr(0, piece.token_offsets.at(0))
                  .ends_with(R"("text":")" + expected_text));
  tokens_.resize(1);
  const std::string body = FormatBody();
  EXPECT_TRUE(body.substr(0, token_offsets_.at(0))
                  .ends_with(R"("text":")" + expected_text + '"'));
}

TEST(JsonTextTest, EscapesAsTheLibraryDoes) {
  for (int byte = 0; byte < 128; ++byte) {
    const std::string text = "é" + std::string(1, byte);
    std::string output;
    AppendJsonString(text, output);
    EXPECT_EQ(output, json::serialize(json::string(text)));
  }
}

TEST(LazyTextTest, FormatsOnlyTheElementsOfThePiece) {
  LazyText text;
  int element_count = 0;
  text.AppendList(1'000'000, [&](size_t /*index*/, std::string& output) {
    ++element_count;
    output += "null";
  });
  ResponsePiece piece;

  text.Read(12, piece);

  EXPECT_EQ(piece.bytes, "[null,null,n");
  EXPECT_EQ(element_count, 3);
}

TEST_F(ResponseFormatterTest, CancelledOutputEndsWithWithheldText) {
  request_.stop_strings = {"\"\n never"};
  tokens_.resize(4);

  EXPECT_EQ(json::parse(FormatStream(0, 4)[4]).at_pointer("/choices/0/text"),
            "\"\n");
  EXPECT_EQ(json::parse(FormatBody()).at_pointer("/choices/0/text"), "é\"\n");
  options_ = {.is_chat = true};
  EXPECT_EQ(
      json::parse(FormatStream(0, 4)[5]).at_pointer("/choices/0/delta/content"),
      "\"\n");
  options_.is_responses_api = true;
  EXPECT_THAT(FormatStream(0, 4)[0],
              ::testing::AllOf(::testing::HasSubstr(R"("delta":"\"\n")"),
                               ::testing::HasSubstr(R"("text":"é\"\n")")));
  EXPECT_EQ(json::parse(FormatBody()).at_pointer("/output/0/content/0/text"),
            "é\"\n");
}

TEST_F(ResponseFormatterTest, NamesAndArgumentsDeliverTheirTokens) {
  const json::value schema = json::object();
  request_.grammar =
      CompileGrammar({.tools = {{"fn", {"", &schema}}}}, tokenizer_).value();
  tokens_.clear();
  for (const std::string_view part : {"a", "fn\n{\"\":1}", "fn\n{}"}) {
    for (const TokenId token : EncodeAsByteTokens(part))
      tokens_.push_back({token});
    tokens_.push_back({kAssistantToken});
  }
  tokens_.back().token = kEosToken;
  request_.max_tokens = tokens_.size();
  for (const bool is_responses_api : {false, true}) {
    options_ = {.is_chat = true, .is_responses_api = is_responses_api};

    const std::string body = FormatBody();

    std::string last_bytes;
    for (const uint64_t offset : token_offsets_) last_bytes += body[offset - 1];
    // A marker and a line break need the next byte, and the end the quote.
    EXPECT_EQ(last_bytes, R"(affn{{"":1}ffn{{}")");
    EXPECT_TRUE(std::ranges::is_sorted(token_offsets_));
    EXPECT_EQ(token_offsets_.back(), body.find(R"("{}")") + 4);
  }
}

TEST_F(ResponseFormatterTest, TextPrecedesAllOtherDataOfItsTokens) {
  request_.sampling.top_logprob_count = 1;
  for (const ResponseOptions& options :
       {ResponseOptions{},
        {.is_chat = true},
        {.is_chat = true, .is_responses_api = true}}) {
    options_ = options;
    options_.return_token_ids = true;

    const std::string body = FormatBody();

    EXPECT_EQ(token_offsets_.front(), body.find("é") + 1);
    for (const char* field :
         {"msg_", "logprobs", "token_ids", R"("usage":{)"}) {
      EXPECT_GT(body.find(field), token_offsets_.back()) << field;
    }
  }
}

TEST_F(ResponseFormatterTest, DeliversEachTokenWithItsEscapedText) {
  using ::testing::ElementsAre;
  // Two bytes of one character, two escaped characters, and " the".
  std::vector<TokenId> tokens = tokenizer_.Encode("é\"\x01 the");
  const auto expected =
      ElementsAre("\xc3", "é", R"(é\")", R"(é\"\u0001)", R"(é\"\u0001 the)");

  EXPECT_THAT(ListDeliveringPrefixes(tokens), expected);
  request_.stop_strings = {"\"\x01 never"};
  EXPECT_THAT(ListDeliveringPrefixes(tokens), expected);
  request_.stop_strings = {"\x01 th"};
  EXPECT_THAT(ListDeliveringPrefixes(tokens),
              ElementsAre("\xc3", "é", R"(é\")", R"(é\"")", R"(é\"")"));
}

TEST_F(ResponseFormatterTest, DeliversTokenWithoutTextWithTheNextByte) {
  using ::testing::ElementsAre;
  request_.ignore_eos = true;
  const TokenId word = tokenizer_.Encode(" the").front();

  EXPECT_THAT(ListDeliveringPrefixes({kEosToken, word, kEosToken}),
              ElementsAre(" ", " the", R"( the")"));
  EXPECT_THAT(ListDeliveringPrefixes({kEosToken, kEosToken}),
              ElementsAre(R"(")", R"(")"));
}

TEST_F(ResponseFormatterTest, ReturnsTheEndOfAStreamedTokensText) {
  request_.ignore_eos = true;
  request_.sampling.top_logprob_count = 1;
  for (const ResponseOptions& options :
       {ResponseOptions{}, ResponseOptions{.is_chat = true},
        ResponseOptions{.is_chat = true, .is_responses_api = true}}) {
    for (const auto& [token, expected] :
         {std::pair{tokens_.back().token, R"(":" the)"},
          std::pair{TokenId{kEosToken}, R"(":"")"}}) {
      StreamFormatter formatter(tokenizer_, request_, options, header_);
      LazyText event;

      const size_t size = formatter.AppendTokenEvent({token}, event);

      const std::string output = event.ReadAll();
      EXPECT_THAT(output.substr(0, size), ::testing::EndsWith(expected));
      EXPECT_LE(size, output.rfind(R"(,"logprobs":)"));
    }
  }
}

TEST_F(ResponseFormatterTest, PromptTokenIdsPrecedeTheFirstStreamedToken) {
  options_.return_token_ids = true;

  const std::string event = FormatStream().front();

  EXPECT_LT(event.find("prompt_token_ids"), event.find(R"("text":)"));
}

}  // namespace
}  // namespace moeserve
