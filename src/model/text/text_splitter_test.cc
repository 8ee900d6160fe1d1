#include "model/text/text_splitter.h"

#include "base/status_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

std::vector<std::string> SplitByPattern(const std::string& pattern,
                                        std::string_view text) {
  std::vector<std::string> parts;
  TextSplitter::Compile(pattern).value().Split(
      text, [&](std::string_view part, bool /*is_match*/) {
        parts.emplace_back(part);
      });
  return parts;
}

TEST(TextSplitterTest, ReadsTheDialectOfOniguruma) {
  using ::testing::ElementsAre;
  EXPECT_THAT(SplitByPattern(R"([\p{L}&&[^\p{Han}]]+)", "me 天up"),
              ElementsAre("me", " 天", "up"));
  EXPECT_THAT(SplitByPattern(R"(\p{N}{1,3}+)", "123456"),
              ElementsAre("123456"));
  EXPECT_THAT(SplitByPattern(R"(\s+$)", "a \nb \n\nc"),
              ElementsAre("a", " ", "\nb", " \n", "\nc"));
  EXPECT_THAT(SplitByPattern(R"(\h+)", "x fa"), ElementsAre("x ", "fa"));
}

TEST(TextSplitterTest, AnEmptyMatchSplits) {
  EXPECT_THAT(SplitByPattern(R"((?=\p{Lu}))", "ÉtéAB"),
              ::testing::ElementsAre("Été", "A", "B"));
}

TEST(TextSplitterTest, MatchesALongRepetitionOfAGroup) {
  const std::string word(1 << 20, 'a');
  EXPECT_TRUE(SplitByPattern("(?:a|b)+", word + " ") ==
              (std::vector<std::string>{word, " "}));
}

TEST(TextSplitterTest, OnigurumaReplacesNoFunctionOfGlibc) {
  EXPECT_THAT("a  b", ::testing::ContainsRegex("a +b"));  // Calls regcomp().
}

TEST(TextSplitterTest, NamesAnInvalidPattern) {
  EXPECT_THAT(TextSplitter::Compile("(a"),
              HasError(absl::StatusCode::kInvalidArgument, "the pattern (a"));
}

}  // namespace
}  // namespace moeserve
