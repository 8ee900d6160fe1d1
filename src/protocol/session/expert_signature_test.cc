#include "protocol/session/expert_signature.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(ExpertSignatureTest, CoversFourLayersOrAll) {
  for (int layer_count = 1; layer_count < 100; ++layer_count) {
    std::set<int> offsets;
    for (int layer = 0; layer < layer_count; ++layer) {
      if (const auto offset = GetSignatureOffset(layer, layer_count)) {
        EXPECT_TRUE(offsets.insert(*offset).second);
      }
    }
    EXPECT_EQ(offsets.size(), std::min(layer_count, kSignatureLayerCount));
  }
}

TEST(ExpertSignatureTest, EncodingKeepsProportions) {
  const ExpertSignature decoded =
      DecodeSignature(EncodeSignature({3000, 0, 1000}));

  EXPECT_NEAR(decoded[0], 0.75, 0.005);
  EXPECT_EQ(decoded[1], 0);
  EXPECT_NEAR(decoded[2], 0.25, 0.005);
  EXPECT_EQ(DecodeSignature(EncodeSignature({})), ExpertSignature{});
}

TEST(ExpertSignatureTest, DecodesBytesOfAnyLengthToFractions) {
  std::mt19937 random(1);
  for (std::string bytes = "\xff"; bytes.size() < 1000;
       bytes += static_cast<char>(random())) {
    const ExpertSignature decoded = DecodeSignature(bytes);
    EXPECT_NEAR(std::reduce(decoded.begin(), decoded.end()), 1, 1e-4);
    EXPECT_GE(std::ranges::min(decoded), 0);
  }
}

}  // namespace
}  // namespace moeserve
