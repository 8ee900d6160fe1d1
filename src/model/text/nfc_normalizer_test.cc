#include "model/text/nfc_normalizer.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(NfcNormalizerTest, OrdersMarksAndComposes) {
  EXPECT_EQ(NormalizeToNfc(""), "");
  EXPECT_EQ(NormalizeToNfc("e\u0301 \u212b \ufb01"), "\u00e9 \u00c5 \ufb01");
  EXPECT_EQ(NormalizeToNfc("s\u0307\u0323\u1f82"), "\u1e69\u1f82");
  EXPECT_EQ(NormalizeToNfc("\u1112\u1161\u11ab"), "\ud55c");
}

TEST(NfcNormalizerTest, KeepsAHangulVowelAndCharactersAfterUnicode9) {
  for (const std::string text : {"\uac00\u11a7", "\u0645\u08d3\u064e",
                                 "\U00011935\U00011930", "e\u1ac0\u0301"}) {
    EXPECT_EQ(NormalizeToNfc(text), text);
  }
}

// Ordering these by swapping neighbors takes hours.
TEST(NfcNormalizerTest, OrdersALongRunOfMarks) {
  std::string upper_marks;
  std::string lower_marks;
  for (int index = 0; index < 500'000; ++index) {
    upper_marks += "\u0301";
    lower_marks += "\u0316";
  }

  EXPECT_TRUE(NormalizeToNfc("x" + upper_marks + lower_marks) ==
              "x" + lower_marks + upper_marks);
}

}  // namespace
}  // namespace moeserve
