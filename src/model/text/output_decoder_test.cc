#include "model/text/output_decoder.h"

#include <random>

#include "absl/strings/str_join.h"
#include "gmock/gmock.h"
#include "gtest/gtest.h"
#include "model/grammar/output_grammar.h"
#include "model/text/chat_format.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

using ::testing::ElementsAre;

struct DecodedOutput {
  std::vector<std::string> texts;
  std::vector<int> text_offsets;
  FinishReason finish_reason = FinishReason::kNone;
};

DecodedOutput DecodeUntilFinished(const GenerationRequest& request,
                                  const std::vector<TokenId>& tokens) {
  OutputDecoder decoder(GetTestTokenizer(), request);
  DecodedOutput output;
  for (const TokenId token : tokens) {
    DecodedToken decoded = decoder.DecodeToken(token);
    output.texts.push_back(std::move(decoded.text));
    output.text_offsets.push_back(decoded.text_offset);
    output.finish_reason = decoded.finish_reason;
    if (output.finish_reason != FinishReason::kNone) break;
  }
  return output;
}

std::vector<TokenId> Encode(std::string_view text) {
  return GetTestTokenizer().Encode(text);
}

TEST(OutputDecoderTest, TextOffsetsDoNotDependOnStopStrings) {
  for (const char* stop_string : {"#", "aé#", "éb#", "ébc"}) {
    const DecodedOutput output =
        DecodeUntilFinished({.max_tokens = 5, .stop_strings = {stop_string}},
                            EncodeAsByteTokens("aébc"));
    EXPECT_THAT(output.text_offsets, ElementsAre(0, 1, 1, 2, 3)) << stop_string;
  }
}

TEST(OutputDecoderTest, TextOffsetsCountReplacementCharacters) {
  std::vector<TokenId> tokens = EncodeAsByteTokens("\xe2\x82x\xe0\x80\xc3");
  tokens.push_back(kEosToken);

  EXPECT_THAT(DecodeUntilFinished({.max_tokens = 9}, tokens).text_offsets,
              ElementsAre(0, 0, 1, 2, 3, 4, 5));
}

TEST(OutputDecoderTest, SpecialTokenInsideCharacterHasItsTextOffset) {
  std::vector<TokenId> tokens = EncodeAsByteTokens("éx");
  tokens.insert(tokens.begin() + 1, kEosToken);

  const DecodedOutput output =
      DecodeUntilFinished({.max_tokens = 4, .ignore_eos = true}, tokens);
  EXPECT_THAT(output.text_offsets, ElementsAre(0, 0, 0, 1));
}

TEST(OutputDecoderTest, StopsAtEndOfSequenceUnlessIgnored) {
  const TokenId word = Encode(" the")[0];
  const std::vector<TokenId> tokens = {word, kEosToken, word};

  DecodedOutput output = DecodeUntilFinished({.max_tokens = 2}, tokens);
  EXPECT_THAT(output.texts, ElementsAre(" the", ""));
  EXPECT_EQ(output.finish_reason, FinishReason::kStop);

  output = DecodeUntilFinished({.max_tokens = 3, .ignore_eos = true}, tokens);
  EXPECT_THAT(output.texts, ElementsAre(" the", "", " the"));
  EXPECT_EQ(output.finish_reason, FinishReason::kLength);
}

TEST(OutputDecoderTest, MatchesStopStringAcrossTokens) {
  const DecodedOutput output =
      DecodeUntilFinished({.max_tokens = 9, .stop_strings = {"ne two th"}},
                          Encode(" one two one two three four"));
  EXPECT_THAT(output.texts, ElementsAre(" o", "", "ne two o", "", ""));
  EXPECT_EQ(output.finish_reason, FinishReason::kStop);
}

TEST(OutputDecoderTest, ReleasesWithheldTextWithLastToken) {
  const DecodedOutput output = DecodeUntilFinished(
      {.max_tokens = 2, .stop_strings = {"ne two th"}}, Encode(" one two"));
  EXPECT_THAT(output.texts, ElementsAre(" o", "ne two"));
  EXPECT_EQ(output.finish_reason, FinishReason::kLength);
}

// Returns a request with a tool, whose calls start with "<c_c>".
GenerationRequest MakeTextMarkerRequest(std::string stop_string, int version) {
  const boost::json::value schema = true;
  wire::Grammar message =
      CompileOutputGrammar(
          {.tools = {{"f", {"", &schema}}}},
          {.tool_call_syntax = ToolCallSyntax{.text_marker = "<c_c>"}})
          .value()
          ->message();
  message.set_version(version);
  return {.max_tokens = 9,
          .stop_strings = {std::move(stop_string)},
          .grammar = Grammar::Create(message).value()};
}

TEST(OutputDecoderTest, StopStringAppliesToAMarkerOnlyOnceItIsText) {
  const auto decode = [](const char* stop_string, const char* text,
                         int version = kGrammarVersion) {
    const DecodedOutput output = DecodeUntilFinished(
        MakeTextMarkerRequest(stop_string, version), EncodeAsByteTokens(text));
    return absl::StrJoin(output.texts, "") +
           (output.finish_reason == FinishReason::kStop ? " STOP" : "");
  };

  EXPECT_EQ(decode("_", "a<c_c>"), "a");
  EXPECT_EQ(decode("a<", "a<c_c>"), "a");
  EXPECT_EQ(decode("_", "a<c_cx"), "a<c STOP");
  EXPECT_EQ(decode("a<", "ba<cx"), "b STOP");
  EXPECT_EQ(decode("_", "a<c_c>", /*version=*/0), "a<c STOP");
}

TEST(OutputDecoderTest, StopTokenAppliesToAMarkerOnlyOnceItIsText) {
  const auto decode = [](const char* stop_bytes, const char* text,
                         int version = kGrammarVersion) {
    GenerationRequest request = MakeTextMarkerRequest("b<", version);
    request.stop_tokens = EncodeAsByteTokens(stop_bytes);
    const DecodedOutput output =
        DecodeUntilFinished(request, EncodeAsByteTokens(text));
    return absl::StrJoin(output.texts, "|") +
           (output.finish_reason == FinishReason::kStop ? " STOP" : "");
  };

  for (const char* stop_bytes : {"<", "c", "_", ">", "<c_>"})
    EXPECT_EQ(decode(stop_bytes, "a<c_c>"), "a|||||") << stop_bytes;
  EXPECT_EQ(decode("_", "a_c"), "a| STOP");
  EXPECT_EQ(decode("_", "a<c_cxy"), "a|||||<c STOP");
  EXPECT_EQ(decode("_x", "a<c_xy"), "a||||<c STOP");
  EXPECT_EQ(decode("<", "a<<c_c>"), "a|| STOP");
  EXPECT_EQ(decode("c", "ab<cx"), "a|||| STOP");  // The stop string is first.
  EXPECT_EQ(decode("<", "1234567<c"), "1|2|3|4|5|6|7|| STOP");  // max_tokens.
  EXPECT_EQ(decode("<", "12345678<"), "1|2|3|4|5|6|7|8| STOP");
  EXPECT_EQ(decode("_", "a<c_c>", /*version=*/0), "a|||<c STOP");
}

TEST(OutputDecoderTest, CancelledOutputLacksTheStartOfAMarker) {
  OutputDecoder decoder(GetTestTokenizer(),
                        MakeTextMarkerRequest("a<c_x", kGrammarVersion));
  for (const TokenId token : EncodeAsByteTokens("a<c"))
    decoder.DecodeToken(token);

  EXPECT_EQ(decoder.withheld_text(), "a");
}

TEST(OutputDecoderTest, GraniteFormatHasASecondTextMarker) {
  const auto format =
      ParseChatFormat(GetBuiltInChatFormat("granite-3.1"),
                      {{"<|end_of_text|>", 0}, {"<|tool_call|>", 1}});

  EXPECT_THAT(format.value().tools->call_syntax.other_text_markers,
              ElementsAre("<function_call>"));
}

TEST(OutputDecoderTest, JoinsSplitCharacter) {
  EXPECT_THAT(
      DecodeUntilFinished({.max_tokens = 9}, EncodeAsByteTokens("€a")).texts,
      ElementsAre("", "", "€", "a"));
}

TEST(OutputDecoderTest, ReplacesInvalidAndTruncatedCharacters) {
  // A stray continuation byte, a surrogate, an overlong form, a truncation.
  const auto tokens = EncodeAsByteTokens("\x80\xed\xa0\xc0x\xe2\x82");
  EXPECT_THAT(
      DecodeUntilFinished({.max_tokens = 7}, tokens).texts,
      ElementsAre("\ufffd", "", "\ufffd\ufffd", "\ufffd", "x", "", "\ufffd"));
}

TEST(OutputDecoderTest, AgreesWithSearchOfWholeText) {
  std::mt19937 random(1);
  const auto draw_text = [&](int length) {
    std::string text;
    while (length-- > 0) text += random() % 2 ? "a" : "é";
    return text;
  };
  for (int trial = 0; trial < 300; ++trial) {
    const std::string text = draw_text(20);
    const std::string stop_string = draw_text(1 + random() % 6);
    const std::vector<TokenId> tokens = Encode(text);

    const DecodedOutput output =
        DecodeUntilFinished({.max_tokens = static_cast<int>(tokens.size()),
                             .stop_strings = {stop_string}},
                            tokens);

    std::string joined_text;
    for (const std::string& token_text : output.texts) {
      ASSERT_EQ(ReplaceInvalidUtf8(token_text), token_text);
      joined_text += token_text;
    }
    ASSERT_EQ(joined_text, text.substr(0, text.find(stop_string)));
  }
}

}  // namespace
}  // namespace moeserve
