#include "model/grammar/grammar_matcher.h"

#include <bitset>
#include <map>
#include <random>

#include "base/status_testing.h"
#include "boost/json.hpp"
#include "gtest/gtest-spi.h"
#include "gtest/gtest.h"
#include "model/grammar/grammar_testing.h"
#include "model/grammar/output_grammar.h"

namespace moeserve {
namespace {

constexpr char kMixedSchema[] = R"({"properties": {
    "a": {"anyOf": [{"type": "string", "maxLength": 5}, {"enum": ["abababab", 12]},
                    {"pattern": "^[abé]+@.{1,3}$"}, {"pattern": "^a*b$", "maxLength": 9}]},
    "b": {"items": {"minimum": -12.5, "maximum": 120}}, "ab": {}},
    "required": ["a", "ab"]})";

std::vector<TokenId> ListAllowedTokens(GrammarMatcher& matcher,
                                       const std::vector<TokenId>& output,
                                       const TokenIndex& index) {
  const auto mask = matcher.ComputeMask(output);
  std::vector<TokenId> tokens;
  for (TokenId token = 0; token < index.vocabulary_size(); ++token) {
    if (IsTokenAllowed(mask, token)) tokens.push_back(token);
  }
  return tokens;
}

// Returns the second mask after a first draw of `token`. Its logit is 0, and
// that of each token outside `other_logits` is -20.
std::span<const uint64_t> ComputeMaskAfterDraw(
    GrammarMatcher& matcher, std::string_view output, TokenId token,
    const std::map<TokenId, float>& other_logits = {}) {
  std::vector<float> logits(1024, -20);
  logits[token] = 0;
  for (const auto& [other, logit] : other_logits) logits[other] = logit;
  return matcher
      .ComputeAllowedTokens(std::vector<TokenId>(output.begin(), output.end()))
      .get_second_mask({token, logits});
}

std::string ListAllowedBytes(std::span<const uint64_t> mask) {
  std::string bytes;
  for (int byte = 0; byte < 256 && !mask.empty(); ++byte) {
    if (IsTokenAllowed(mask, byte)) bytes.push_back(byte);
  }
  return bytes;
}

// The definition of a mask: a token is allowed if each of its bytes is.
bool AreBytesAllowed(GrammarMatcher matcher, std::vector<TokenId> output,
                     std::string_view bytes) {
  for (const unsigned char byte : bytes) {
    if (!IsTokenAllowed(matcher.ComputeMask(output), byte)) return false;
    output.push_back(byte);
  }
  return true;
}

// Few values, so that most outputs meet an earlier element.
constexpr char kSetSchema[] = R"({"properties": {
    "a": {"uniqueItems": true, "items": {"pattern": "^[a\\n]b?$"}, "minItems": 1},
    "b": {"uniqueItems": true, "items": {"type": "string", "maxLength": 2}, "minItems": 2,
          "maxItems": 3},
    "c": {"uniqueItems": true, "items": {"type": "integer", "minimum": 0, "maximum": 11},
          "minItems": 12},
    "d": {"uniqueItems": true, "items": {"enum": [1, 12, "a"]}, "minItems": 2}},
    "required": ["a", "b", "c", "d"], "additionalProperties": false})";

void ExpectMasksEqualTheirDefinition(const char* schema) {
  const TokenIndex index(MakeTestVocabulary(300));
  const TokenIndex byte_index(MakeTestVocabulary(0));
  ASSERT_OK_AND_ASSIGN(const auto grammar, CompileTestSchema(schema));
  std::mt19937 random;
  for (int run = 0; run < 6; ++run) {
    GrammarMatcher matcher(grammar, index);
    GrammarMatcher byte_matcher(grammar, byte_index);
    std::vector<TokenId> output;
    std::vector<TokenId> bytes;
    while (output.size() < 30) {
      const auto allowed = ListAllowedTokens(matcher, output, index);
      auto expected = ListAllowedTokens(byte_matcher, bytes, byte_index);
      for (TokenId token = byte_index.vocabulary_size();
           token < index.vocabulary_size(); ++token) {
        const std::string_view text = index.GetBytes(token);
        if (std::ranges::count(expected, static_cast<unsigned char>(text[0])) >
                0 &&
            AreBytesAllowed(byte_matcher, bytes, text)) {
          expected.push_back(token);
        }
      }
      ASSERT_EQ(allowed, expected) << std::string(bytes.begin(), bytes.end());
      output.push_back(allowed[random() % allowed.size()]);
      if (output.back() == kTestEndToken) break;
      for (const unsigned char byte : index.GetBytes(output.back()))
        bytes.push_back(byte);
    }
  }
}

TEST(GrammarMatcherTest, MaskEqualsTheBytewiseDefinition) {
  ExpectMasksEqualTheirDefinition(kMixedSchema);
  ExpectMasksEqualTheirDefinition(kSetSchema);
  ExpectMasksEqualTheirDefinition(
      R"({"propertyNames": {"pattern": "^[ab]{2,3}$"}, "minProperties": 11,
          "properties": {"ab": false}, "additionalProperties": {"const": null}})");
}

TEST(GrammarMatcherTest, SetsEndWithDistinctElements) {
  const TokenIndex index(MakeTestVocabulary(300));
  ASSERT_OK_AND_ASSIGN(const auto grammar, CompileTestSchema(kSetSchema));
  std::mt19937 random;
  for (int run = 0; run < 100; ++run) {
    GrammarMatcher matcher(grammar, index);
    std::vector<TokenId> output;
    std::string text;
    while (output.empty() || output.back() != kTestEndToken) {
      ASSERT_LT(output.size(), 5000) << text;
      const auto allowed = ListAllowedTokens(matcher, output, index);
      // Always the same choice would repeat each element.
      output.push_back(run % 2 == 0 ? allowed[random() % allowed.size()]
                                    : allowed[run % allowed.size()]);
      text += index.GetBytes(output.back());
    }
    const boost::json::value value = boost::json::parse(text);
    for (const auto& [name, elements] : value.as_object()) {
      for (const boost::json::value& element : elements.as_array())
        EXPECT_EQ(std::ranges::count(elements.as_array(), element), 1) << text;
    }
  }
}

TEST(GrammarMatcherTest, RandomOutputsEndAsJsonAndSurviveATakeover) {
  const TokenIndex index(MakeTestVocabulary(1000));
  OutputBounds bounds = kSeededOutputBounds;
  bounds.closing_size = 60;
  ASSERT_OK_AND_ASSIGN(const auto grammar,
                       CompileTestSchema(kMixedSchema, bounds));
  ASSERT_OK_AND_ASSIGN(const auto restored, Grammar::Parse(grammar->bytes()));
  std::mt19937 random;
  for (int run = 0; run < 30; ++run) {
    GrammarMatcher matcher(grammar, index);
    std::vector<TokenId> output;
    std::string text;
    while (output.empty() || output.back() != kTestEndToken) {
      ASSERT_LT(output.size(), 200) << text;
      const auto allowed = ListAllowedTokens(matcher, output, index);
      GrammarMatcher successor(restored, index);
      ASSERT_EQ(ListAllowedTokens(successor, output, index), allowed);
      output.push_back(allowed[random() % allowed.size()]);
      text += index.GetBytes(output.back());
    }
    EXPECT_TRUE(boost::json::parse(text).as_object().contains("ab"));
  }
}

TEST(GrammarMatcherTest, ConstrainsFreeTextFromTheMarkerOn) {
  const TokenIndex index(MakeTestVocabulary(0));
  const boost::json::value schema = boost::json::parse(R"({"properties": {}})");
  ASSERT_OK_AND_ASSIGN(
      const auto grammar,
      CompileOutputGrammar(
          {.tools = {{"f", {"", &schema}}, {"g", {"", &schema}}}},
          {.end_token = kTestEndToken,
           .tool_call_syntax =
               ToolCallSyntax{kTestMarkerToken,
                              U"[",
                              U":",
                              {',', ConvertToSymbol(kTestMarkerToken)},
                              U"]"}}));
  GrammarMatcher matcher(grammar, index);
  std::vector<TokenId> output;
  const auto list_after = [&](std::vector<TokenId> tokens) {
    output.insert(output.end(), tokens.begin(), tokens.end());
    return ListAllowedTokens(matcher, output, index);
  };
  using testing::ElementsAre;

  EXPECT_EQ(list_after({'a'}).size(), index.vocabulary_size());
  EXPECT_THAT(list_after({kTestMarkerToken, '['}), ElementsAre('f', 'g'));
  EXPECT_THAT(list_after({'f', ':', '{', '}'}), ElementsAre(',', ']'));
  EXPECT_THAT(list_after({','}), ElementsAre(kTestMarkerToken));
  EXPECT_THAT(list_after({kTestMarkerToken, 'g', ':', '{', '}', ']'}),
              ElementsAre(kTestEndToken));
}

TEST(GrammarMatcherTest, RedrawsATokenThatMisspellsTheOpeningOfACall) {
  const TokenIndex index(MakeTestVocabulary(0));
  const boost::json::value schema = true;
  for (const bool has_format : {false, true}) {
    OutputSpecification specification{.tools = {{"f", {"", &schema}}}};
    if (has_format) specification.content = {"", &schema};
    ASSERT_OK_AND_ASSIGN(
        const auto grammar,
        CompileOutputGrammar(
            specification,
            {.end_token = kTestEndToken,
             .tool_call_syntax = ToolCallSyntax{
                 .prefix = U"[{", .infix = U"=", .text_marker = "<c>"}}));
    GrammarMatcher matcher(grammar, index);
    const auto get_second_mask = [&](TokenId token) {
      return ComputeMaskAfterDraw(matcher, "<c>", token);
    };

    EXPECT_TRUE(get_second_mask('[').empty());
    EXPECT_TRUE(IsTokenAllowed(get_second_mask('{'), '['));
    EXPECT_FALSE(IsTokenAllowed(get_second_mask('{'), '{'));
    EXPECT_EQ(IsTokenAllowed(get_second_mask('x'), 'x'), !has_format);
    EXPECT_EQ(IsTokenAllowed(get_second_mask('x'), '['), !has_format);
  }
}

TEST(GrammarMatcherTest, SecondDrawDoesNotPostponeTheDecision) {
  const TokenIndex index(MakeTestVocabulary(0));
  ASSERT_OK_AND_ASSIGN(const auto grammar, CompileTestSchema(R"({
      "properties": {"a": {"minimum": 0, "maximum": 1}, "b": {"pattern": "^[ 1]a$"},
                     "c": {"type": "integer", "minimum": 10}},
      "required": ["a", "b", "c"]})"));
  const auto list_bytes = [&](std::string_view output, char token) {
    GrammarMatcher matcher(grammar, index);
    return ListAllowedBytes(ComputeMaskAfterDraw(matcher, output, token));
  };

  EXPECT_EQ(list_bytes("", '\n'), "");  // The model's own token is kept.
  EXPECT_EQ(list_bytes("", 'x'), "{");
  EXPECT_EQ(list_bytes(R"({")", 'x'), "a");
  EXPECT_EQ(list_bytes(R"({"a":1.0)", '5'), "\t\n\r ,");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":")", 'x'), " 1");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":"1a","c":3)", '}'), "123456789");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":"1a","c":81)", ']'), "\t\n\r }");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":"1a","c":81)", '.'), "\t\n\r }");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":"1a","c":81)", ','), "\t\n\r }");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":"1a","c":81)", '-'),
            "\t\n\r 0123456789Ee}");
  EXPECT_EQ(list_bytes(R"({"a":0,"b":"1a","c":81 )", ','), "}");
}

// Returns the bytes of the second mask after `output` and a draw of `token`.
std::string ListSecondDrawBytes(const char* schema, std::string_view output,
                                char token) {
  const TokenIndex index(MakeTestVocabulary(0));
  GrammarMatcher matcher(CompileTestSchema(schema).value(), index);
  return ListAllowedBytes(ComputeMaskAfterDraw(matcher, output, token));
}

TEST(GrammarMatcherTest, NumberContinuesOnlyAfterASeparatorOrAFactor) {
  constexpr char kSchema[] = R"({"properties": {"a": {"type": "number"}}})";

  const auto list_after_comma = [&](float space_logit) {
    const TokenIndex index(MakeTestVocabulary(0));
    GrammarMatcher matcher(CompileTestSchema(kSchema).value(), index);
    return ListAllowedBytes(
        ComputeMaskAfterDraw(matcher, R"({"a":15)", ',',
                             {{'5', -6}, {'.', -1}, {' ', space_logit}}));
  };
  EXPECT_EQ(list_after_comma(-9), "\t\n\r 5}");
  EXPECT_EQ(list_after_comma(-7), "\t\n\r }");
  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({"a":1.5)", ','), "\t\n\r }");
  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({"a":1e5)", ','), "\t\n\r }");
  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({"a":1e5)", 'm'), "\t\n\r }");
  const auto list_after = [&](char token) {
    return ListSecondDrawBytes(kSchema, R"({"a":4.5)", token);
  };
  for (const char token : {'-', 'x', '*'})
    EXPECT_EQ(list_after(token), "\t\n\r 0123456789Ee}");
  EXPECT_EQ(list_after('k'), "\t\n\r }");
}

TEST(GrammarMatcherTest, KnownIssueNumberGetsNoDigitInPlaceOfAFactor) {
  const bool allows_digit =
      ListSecondDrawBytes(R"({"type": "integer"})", "10", 'x').find('0') !=
      std::string::npos;

  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(allows_digit), "allows_digit");
}

TEST(GrammarMatcherTest, SecondDrawKeepsWhatAStringNeeds) {
  EXPECT_EQ(ListSecondDrawBytes(R"({"pattern": "^[12 \\t]+$"})", R"("2)", 'x'),
            " \"12");
  EXPECT_EQ(
      ListSecondDrawBytes(R"({"pattern": "^[12]+[ \\t]a$"})", R"("2)", 'x'),
      " 12");
  EXPECT_EQ(ListSecondDrawBytes(R"({"pattern": "^[12]+\"$"})", R"("2)", 'x'),
            "12\\");
  EXPECT_EQ(ListSecondDrawBytes(R"({"pattern": "^[12]+\\t$"})", R"("2)", 'x'),
            "12\\");
  EXPECT_EQ(ListSecondDrawBytes(R"({"pattern": "^[12]+a$"})", R"("2)", 'x'),
            "12a");
  EXPECT_EQ(
      ListSecondDrawBytes(R"({"enum": ["2\"", "2 cm", "2m"]})", R"("2)", 'x'),
      " \\m");
}

TEST(GrammarMatcherTest, SecondDrawSelectsTheNextRequiredKey) {
  constexpr char kSchema[] =
      R"({"properties": {"r": {}, "o": {}, "a": {}, "b": {}},
                                 "required": ["a", "r"]})";

  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({")", 'x'), "r");
  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({")", 'a'), "");  // It is kept.
  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({"o":1,"r":1,")", 'x'), "a");
  EXPECT_EQ(ListSecondDrawBytes(kSchema, R"({"r":1,"a":1,")", 'x'), "bo");
}

TEST(GrammarMatcherTest, SecondDrawKeepsDigitsAfterACommaOnlyOutsideArrays) {
  const TokenIndex index(MakeTestVocabulary(0));
  const auto allows_digit = [&](const char* schema, std::string_view output) {
    GrammarMatcher matcher(CompileTestSchema(schema).value(), index);
    return IsTokenAllowed(
        ComputeMaskAfterDraw(matcher, output, ',', {{'2', -5}}), '2');
  };

  EXPECT_TRUE(allows_digit(R"({"type": "integer"})", "1"));
  EXPECT_FALSE(allows_digit(R"({"maxItems": 1})", "[1"));
  EXPECT_FALSE(allows_digit(
      R"({"maxItems": 1, "uniqueItems": true, "items": {"type": "integer"}})",
      "[1"));
}

TEST(GrammarMatcherTest, MaskedPointEndsAnIntegerUnlessADigitIsLikely) {
  const TokenIndex index(MakeTestVocabulary(0));
  const auto list_bytes = [&](const char* schema,
                              const std::map<TokenId, float>& logits) {
    GrammarMatcher matcher(CompileTestSchema(schema).value(), index);
    return ListAllowedBytes(ComputeMaskAfterDraw(matcher, "[21", '.', logits));
  };

  for (const char* schema :
       {R"({"items": {"type": "integer"}})",
        R"({"items": {"type": "integer"}, "uniqueItems": true})"}) {
    EXPECT_EQ(list_bytes(schema, {{'5', -4}, {'0', -4}}), "\t\n\r ,]");
    EXPECT_EQ(list_bytes(schema, {{'5', -3}, {'0', -4}, {'e', -1}}),
              "\t\n\r ,5]");
    EXPECT_EQ(list_bytes(schema, {{'0', -3}}), "\t\n\r ,0]");
  }
  // An integer that cannot end has no other continuation.
  EXPECT_EQ(list_bytes(R"({"items": {"type": "integer", "minimum": 100}})", {}),
            "123456789");
}

TEST(GrammarMatcherTest, SecondDrawKeepsTheSpaceBeforeADigit) {
  std::vector<std::string> vocabulary = MakeTestVocabulary(0);
  const TokenId spaced_token = vocabulary.size();
  vocabulary.emplace_back(" x");
  const TokenIndex index(vocabulary);
  const auto allows_space = [&](const char* schema, TokenId masked_token) {
    GrammarMatcher matcher(CompileTestSchema(schema).value(), index);
    return IsTokenAllowed(ComputeMaskAfterDraw(matcher, "[", masked_token),
                          ' ');
  };

  EXPECT_TRUE(allows_space(R"({"items": {"type": "integer"}})", spaced_token));
  EXPECT_FALSE(allows_space(R"({"items": {"type": "integer"}})", 'x'));
  EXPECT_FALSE(allows_space(R"({"items": {"type": "string"}})", spaced_token));
}

TEST(GrammarMatcherTest, SearchesALongUsedKeyWithoutRecursion) {
  const TokenIndex index(MakeTestVocabulary(0));
  ASSERT_OK_AND_ASSIGN(
      const auto grammar,
      CompileTestSchema(R"({"propertyNames": {"pattern": "^a*b$"}})"));
  const std::string text = "{\"" + std::string(200'000, 'a') + "b\":1,\"";
  GrammarMatcher matcher(grammar, index);

  EXPECT_THAT(ListAllowedTokens(matcher, {text.begin(), text.end()}, index),
              testing::ElementsAre('\\', 'a', 'b'));
}

TEST(GrammarMatcherTest, FindsTheLastOfManyKeysOfAPattern) {
  constexpr int kKeyCount = 1 << 12;
  const TokenIndex index(MakeTestVocabulary(0));
  ASSERT_OK_AND_ASSIGN(
      const auto grammar,
      CompileTestSchema(R"({"propertyNames": {"pattern": "^[01]{12}$"}})"));
  std::string text = "{\"";
  for (int count = 1; count < kKeyCount; ++count)
    text += std::bitset<12>(count * 1237).to_string() + "\":1,\"";
  std::vector<TokenId> output(text.begin(), text.end());
  GrammarMatcher matcher(grammar, index);

  for (int size = 0; size < 12; ++size, output.push_back('0')) {
    ASSERT_THAT(ListAllowedTokens(matcher, output, index),
                testing::ElementsAre('0', '\\'));
  }

  output.insert(output.end(), {'"', ':', '1'});
  EXPECT_FALSE(IsTokenAllowed(matcher.ComputeMask(output), ','));
}

TEST(GrammarMatcherTest, BoundsItsMemory) {
  const TokenIndex index(MakeTestVocabulary(0));
  ASSERT_OK_AND_ASSIGN(const auto grammar, CompileTestSchema("{}"));
  std::vector<TokenId> output = {'['};
  for (int count = 0; count < 1000; ++count)
    output.insert(output.end(), {'1', ','});
  GrammarMatcher matcher(grammar, index);

  EXPECT_TRUE(IsTokenAllowed(matcher.ComputeMask(output), '['));
  EXPECT_LT(matcher.frame_count(), 10);
  while (IsTokenAllowed(matcher.ComputeMask(output), '[')) {
    ASSERT_LT(matcher.frame_count(), 5000);
    output.push_back('[');
  }
  EXPECT_TRUE(IsTokenAllowed(matcher.ComputeMask(output), ']'));
}

TEST(GrammarMatcherTest, RejectsADamagedGrammar) {
  ASSERT_OK_AND_ASSIGN(const auto grammar, CompileTestSchema(kMixedSchema));
  wire::Grammar message = grammar->message();
  message.mutable_nodes(1)->set_next(message.nodes_size());

  EXPECT_THAT(Grammar::Parse(message.SerializeAsString()),
              HasError(absl::StatusCode::kInvalidArgument, "malformed"));
}

}  // namespace
}  // namespace moeserve
