#include "model/grammar/decimal_state.h"

#include <cmath>
#include <functional>
#include <regex>

#include "base/status_testing.h"
#include "gtest/gtest.h"
#include "model/grammar/grammar_testing.h"

namespace moeserve {
namespace {

wire::DecimalRange CompileRange(std::string_view schema,
                                const OutputBounds& bounds = {}) {
  const auto grammar = CompileTestSchema(schema, bounds).value();
  return std::ranges::find(grammar->message().nodes(),
                           wire::GrammarNode::DECIMAL, &wire::GrammarNode::kind)
      ->range();
}

bool MatchesNumber(const wire::DecimalRange& range, std::string_view text) {
  DecimalState state;
  return std::ranges::all_of(
             text, [&](char byte) { return state.ConsumeByte(range, byte); }) &&
         state.IsComplete(range);
}

// Takes the first allowed byte of `preferences`, and ends only without one.
std::string GenerateNumber(const wire::DecimalRange& range, DecimalState state,
                           std::string_view preferences) {
  std::string text;
  for (size_t index = 0; index < preferences.size() && text.size() < 100;) {
    if (DecimalState next = state;
        next.ConsumeByte(range, preferences[index])) {
      state = next;
      text += preferences[std::exchange(index, 0)];
    } else {
      ++index;
    }
  }
  EXPECT_TRUE(state.IsComplete(range)) << text;
  return text;
}

// Compares all short texts with `is_valid`, for which a double is exact enough.
void ExpectShortNumbers(const char* schema, bool is_integer,
                        const std::function<bool(double)>& is_valid) {
  SCOPED_TRACE(schema);
  static const std::regex prefix(R"(-?((0|[1-9]\d*)(\.|(\.\d+)?(e-?\d?)?))?)");
  const wire::DecimalRange range = CompileRange(schema);
  wire::DecimalRange short_range = range;
  short_range.set_max_digit_count(1);
  const std::function<void(const std::string&)> visit =
      [&](const std::string& text) {
        const bool is_match = MatchesNumber(range, text);
        if (!text.empty() && std::isdigit(text.back()) != 0 &&
            is_valid(std::stod(text))) {
          // See the comment of DecimalState.
          const bool is_exception =
              !is_valid(std::stod(text.substr(0, text.find('e')))) ||
              (is_integer && text.find('.') != std::string::npos);
          EXPECT_TRUE(is_match || is_exception) << text;
        } else {
          EXPECT_FALSE(is_match) << text;
        }
        DecimalState state;
        if (std::ranges::all_of(text, [&](char byte) {
              return state.ConsumeByte(range, byte);
            })) {
          GenerateNumber(short_range, state, "e0-123456789.");  // No dead end.
        }
        for (const char byte : std::string_view("0125.e-")) {
          if (text.size() < 5 && std::regex_match(text + byte, prefix))
            visit(text + byte);
        }
      };
  visit("");
}

TEST(DecimalStateTest, AcceptsExactlyTheValidShortNumbers) {
  ExpectShortNumbers(R"({"exclusiveMinimum": 0, "maximum": 1.25})", false,
                     [](double value) { return value > 0 && value <= 1.25; });
  ExpectShortNumbers(
      R"({"minimum": -20.5, "exclusiveMaximum": -0.1})", false,
      [](double value) { return value >= -20.5 && value < -0.1; });
  ExpectShortNumbers(R"({"maximum": 0})", false,
                     [](double value) { return value <= 0; });
  ExpectShortNumbers(R"({"type": "integer", "minimum": 5, "maximum": 120})",
                     true, [](double value) {
                       return value >= 5 && value <= 120 &&
                              value == std::floor(value);
                     });
  ExpectShortNumbers(R"({"multipleOf": 0.25, "minimum": -1, "maximum": 50})",
                     false, [](double value) {
                       return value >= -1 && value <= 50 &&
                              std::fmod(value, 0.25) == 0;
                     });
  ExpectShortNumbers(R"({"const": 0.5})", false,
                     [](double value) { return value == 0.5; });
}

TEST(DecimalStateTest, AcceptsLongNumbers) {
  const std::string digits(300, '7');
  EXPECT_TRUE(MatchesNumber(CompileRange(R"({"type": "integer"})"), digits));
  EXPECT_TRUE(MatchesNumber(CompileRange(R"({"multipleOf": 7})"), digits));
  const auto range = CompileRange(R"({"exclusiveMinimum": 0, "maximum": 90})");
  for (const std::string& text : {"48." + digits, "0.0000" + digits + "E+05"})
    EXPECT_TRUE(MatchesNumber(range, text));
  EXPECT_TRUE(MatchesNumber(range, "1e-300"));
  EXPECT_FALSE(MatchesNumber(range, "1e-400"));  // It is parsed as 0.
}

TEST(DecimalStateTest, ComparesIntegerBoundsExactly) {
  const auto range = CompileRange(
      R"({"type": "integer", "exclusiveMaximum": 9223372036854775807})");
  EXPECT_TRUE(MatchesNumber(range, "9223372036854775806"));
  EXPECT_FALSE(MatchesNumber(range, "9223372036854775807"));
}

TEST(DecimalStateTest, DoesNotForceAnExponentOnAnInvalidInteger) {
  const auto range = CompileRange(R"({"type": "integer", "maximum": 1000})");
  for (const char* text : {"50.5e1", "2.5e1", "0.5e1", "1500e-1"})
    EXPECT_FALSE(MatchesNumber(range, text)) << text;
}

TEST(DecimalStateTest, MasksDigitsThatOnlyAnExponentMakesValid) {
  const auto range = CompileRange(R"({"minimum": 0, "maximum": 1})");
  EXPECT_FALSE(DecimalState().ConsumeByte(range, '7'));
  EXPECT_FALSE(DecimalState().ConsumeByte(range, '-'));
  EXPECT_TRUE(MatchesNumber(range, "1e-5"));
  EXPECT_FALSE(
      DecimalState().ConsumeByte(CompileRange(R"({"minimum": 1})"), '0'));
  for (const char* schema :
       {R"({"type": "number"})", R"({"exclusiveMinimum": 0})"}) {
    for (const char* text :
         {"2e-5", "8.125000e+09", "1.25000000000000000000E-01"})
      EXPECT_TRUE(MatchesNumber(CompileRange(schema), text)) << schema << text;
  }
}

TEST(DecimalStateTest, AllowsScientificNotationInAnExtremeRange) {
  EXPECT_TRUE(MatchesNumber(CompileRange(R"({"minimum": 0, "maximum": 1e-9})"),
                            "2.5e-10"));
  EXPECT_TRUE(MatchesNumber(
      CompileRange(R"({"type": "integer", "minimum": 1e20})"), "6.02e23"));
}

TEST(DecimalStateTest, SeededNumberEndsWhateverDigitIsPreferred) {
  for (const char* schema :
       {R"({"type": "number"})", R"({"exclusiveMinimum": 0})",
        R"({"exclusiveMinimum": 0.1, "exclusiveMaximum": 0.10000000000000003})",
        R"({"minimum": 1e-300, "maximum": 2e-300})"}) {
    const auto range = CompileRange(schema, kSeededOutputBounds);
    for (const char* preferences : {"0.123456789e-", "9876543210.e-"})
      EXPECT_LT(GenerateNumber(range, {}, preferences).size(), 30) << schema;
  }
}

}  // namespace
}  // namespace moeserve
