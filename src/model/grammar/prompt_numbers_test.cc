#include "model/grammar/prompt_numbers.h"

#include "gmock/gmock.h"

namespace moeserve {
namespace {

TEST(PromptNumbersTest, FindsEachNotationOnce) {
  EXPECT_THAT(
      FindPromptNumbers("8.1E+09, lr=2e-5 (2e-05), -3 × 10^−8, 0.5x10^3."),
      testing::ElementsAre(PromptNumber{"0.5", 3}, PromptNumber{"2", -5},
                           PromptNumber{"3", -8}, PromptNumber{"8.1", 9}));
}

TEST(PromptNumbersTest, IgnoresWordsAndSignificandsThatAreNotJson) {
  for (const char* text :
       {"", "25", "2e", "2e-", "2.", "2.e5", ".5e3", "02e5", "a2e5", "2e5a",
        "2e12345", "2 x 10", "1234567890123456789012345e1"}) {
    EXPECT_THAT(FindPromptNumbers(text), testing::IsEmpty()) << text;
  }
}

}  // namespace
}  // namespace moeserve
