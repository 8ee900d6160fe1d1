#include "model/reference/verifier.h"

#include <cmath>

#include "base/status_testing.h"
#include "base/task_pool.h"
#include "model/reference/reference_testing.h"

namespace moeserve {
namespace {

class VerifierTest : public testing::Test {
 protected:
  // Returns the position of the mismatch, or -1.
  int FindMismatch(std::span<const TokenId> tokens,
                   std::span<const float> logprobs = {}) const {
    const std::optional<Mismatch> mismatch =
        VerifyTokens(model_, request_.prompt, request_.sampling, tokens,
                     logprobs)
            .value();
    return mismatch ? mismatch->position : -1;
  }

  const ReferenceModel& model_ = GetTinyReferenceModel();
  GenerationRequest request_ = MakeSeededRequest(2, 100, 40);
  ReferenceOutput output_ = RunReference(model_, request_).value();
  std::vector<TokenId> tokens_ = GetTokenIds(output_);
  std::vector<float> logprobs_ = GetLogprobs(output_);
};

TEST_F(VerifierTest, AcceptsEveryPrefixConcurrently) {
  TaskPool(4, "test").RunAndWait(tokens_.size() + 1, [this](int count) {
    EXPECT_EQ(FindMismatch(std::span(tokens_).first(count),
                           std::span(logprobs_).first(count)),
              -1);
  });
}

TEST_F(VerifierTest, ReportsFirstWrongToken) {
  for (const int position : {39, 16, 15, 0}) {
    ++tokens_[position];
    EXPECT_EQ(FindMismatch(tokens_), position);
  }
}

TEST_F(VerifierTest, ReportsTokenOutsideVocabulary) {
  tokens_[9] = 1 << 30;
  EXPECT_EQ(FindMismatch(tokens_), 9);
  tokens_[5] = -1;
  EXPECT_EQ(FindMismatch(tokens_), 5);
}

TEST_F(VerifierTest, ComparesLogprobsBitForBit) {
  logprobs_[20] = std::nextafter(logprobs_[20], 0.0F);

  EXPECT_EQ(FindMismatch(tokens_, logprobs_), 20);
}

TEST_F(VerifierTest, RejectsWrongLogprobCount) {
  logprobs_.pop_back();

  EXPECT_THAT(VerifyTokens(model_, request_.prompt, request_.sampling, tokens_,
                           logprobs_),
              HasError(absl::StatusCode::kInvalidArgument, "40 logprobs"));
}

}  // namespace
}  // namespace moeserve
