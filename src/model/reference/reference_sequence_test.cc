#include "model/reference/reference_sequence.h"

#include <algorithm>

#include "base/status_testing.h"
#include "model/checksum.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/reference/reference_testing.h"

namespace moeserve {
namespace {

// Returns the checksum of the logits of each position.
std::vector<uint64_t> RunInChunks(const ReferenceModel& model,
                                  std::span<const TokenId> tokens,
                                  size_t chunk_size) {
  ReferenceSequence sequence =
      ReferenceSequence::Create(model, tokens.size()).value();
  std::vector<uint64_t> checksums;
  while (!tokens.empty()) {
    const size_t count = std::min(chunk_size, tokens.size());
    EXPECT_OK(sequence.Append(tokens.first(count), count));
    for (size_t i = 0; i < count; ++i) {
      checksums.push_back(
          ComputeChecksum(std::as_bytes(sequence.ComputeLogits(i, 1))));
    }
    tokens = tokens.subspan(count);
  }
  return checksums;
}

void ExpectBitExactLogits(const ReferenceModel& model, int token_count) {
  const auto tokens = MakeSeededRequest(1, token_count, 1).prompt;
  const std::vector<uint64_t> expected = RunInChunks(model, tokens, 1);

  for (const int chunk_size : {2, 7, 64, 65, token_count}) {
    EXPECT_EQ(RunInChunks(model, tokens, chunk_size), expected) << chunk_size;
  }
  ForEachInstructionSet(
      [&] { EXPECT_EQ(RunInChunks(model, tokens, 37), expected); });
}

TEST(ReferenceSequenceTest, TinyIsBitExactAcrossChunkSizesAndInstructionSets) {
  ExpectBitExactLogits(GetTinyReferenceModel(), 600);
}

TEST(ReferenceSequenceTest,
     StandardIsBitExactAcrossChunkSizesAndInstructionSets) {
  ExpectBitExactLogits(GenerateReferenceModel("standard"), 70);
}

TEST(ReferenceSequenceTest, RejectsTokensBeyondCapacity) {
  ASSERT_OK_AND_ASSIGN(ReferenceSequence sequence,
                       ReferenceSequence::Create(GetTinyReferenceModel(), 2));

  EXPECT_THAT(sequence.Append(std::vector<TokenId>{7, 8, 9}, 1),
              HasError(absl::StatusCode::kOutOfRange, "2 tokens; got 3"));
}

}  // namespace
}  // namespace moeserve
