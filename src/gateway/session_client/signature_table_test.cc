#include "gateway/session_client/signature_table.h"

#include <cmath>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

constexpr ExpertSignature kFirstExpert = {1, 0};
constexpr ExpertSignature kSecondExpert = {0, 1};

float ComputeCosineSimilarity(const ExpertSignature& left,
                              const ExpertSignature& right) {
  const float product = ComputeDotProduct(left, right);
  if (product == 0) return 0;
  return product / std::sqrt(ComputeDotProduct(left, left) *
                             ComputeDotProduct(right, right));
}

TEST(SignatureTableTest, PrefersPrefixToTenant) {
  SignatureTable table;
  table.RecordSignature(1, 100, kFirstExpert);
  EXPECT_EQ(table.PredictSignature(1, 200), kFirstExpert);

  table.RecordSignature(1, 200, kSecondExpert);

  EXPECT_EQ(table.PredictSignature(1, 100), kFirstExpert);
  EXPECT_EQ(table.PredictSignature(1, 200), kSecondExpert);
  EXPECT_EQ(table.PredictSignature(2, 300), std::nullopt);
}

TEST(SignatureTableTest, FollowsChangedTraffic) {
  SignatureTable table;
  for (int index = 0; index < 1000; ++index)
    table.RecordSignature(1, 100, kFirstExpert);

  for (int index = 0; index < 8; ++index)
    table.RecordSignature(1, 100, kSecondExpert);

  EXPECT_GT(ComputeCosineSimilarity(table.PredictSignature(1, 100).value(),
                                    kSecondExpert),
            0.99);
}

TEST(SignatureTableTest, EvictsOnlyKeysThatAreNotRecordedAgain) {
  SignatureTable table;
  table.RecordSignature(1, 100, kFirstExpert);

  for (uint64_t index = 0; index < 2 * SignatureTable::kGenerationSize;
       ++index) {
    if (index % 1000 == 0) table.RecordSignature(2, 200, kFirstExpert);
    table.RecordSignature(3, 1000 + index, kSecondExpert);
  }

  EXPECT_EQ(table.PredictSignature(1, 100), std::nullopt);
  EXPECT_EQ(table.PredictSignature(2, 200), kFirstExpert);
}

}  // namespace
}  // namespace moeserve
