#include "orchestrator/expert_client/batch_progress.h"

#include "absl/types/span.h"
#include "base/status_testing.h"
#include "expert_host/expert_host_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr int kHiddenSize = 8;
const ExpertRowLayout kLayout({.hidden_size = kHiddenSize});
const size_t kInputSize = kLayout.input_byte_size();

ExpertReply MakeReply(const std::vector<uint16_t>& rows, int vector_count) {
  return AllocateExpertReply(
      0, RowOutcome::kComputed, rows,
      vector_count * QuantizedVector::GetByteSize(kHiddenSize));
}

class BatchProgressTest : public testing::Test {
 protected:
  std::mt19937_64 random_{1};
  // Three rows, each with experts 0 to 3.
  std::shared_ptr<ExpertBatch> batch_ =
      std::make_shared<ExpertBatch>(ExpertBatch{
          0, Priority::kUrgent, 3,
          MakeRandomInputs({.expert_count = 4, .hidden_size = kHiddenSize}, 3,
                           0xf, random_)});
  BatchProgress progress_{batch_, kLayout};
};

TEST_F(BatchProgressTest, CopiesInputsOnlyForPartialOrScatteredRows) {
  EXPECT_EQ(progress_.GetCallInputs(progress_.ListAllRows()).data(),
            batch_->inputs.data());

  const SharedBuffer inputs =
      progress_.GetCallInputs(RowRequests{{0, 0b0110}, {2, 0xf}});
  EXPECT_THAT(
      absl::MakeConstSpan(kLayout.GetInput(inputs.data(), 0).experts.data(), 4),
      ElementsAre(ExpertInput::kNoExpert, 1, 2, ExpertInput::kNoExpert));
  EXPECT_TRUE(std::ranges::equal(inputs.bytes().last(kInputSize),
                                 batch_->inputs.bytes().last(kInputSize)));
}

TEST_F(BatchProgressTest, CompletesRowOnceAndKeepsFirstResults) {
  const ExpertReply first = MakeReply({0}, 2);
  EXPECT_THAT(progress_.StoreResults(RowRequests{{1, 0b0011}}, first),
              IsEmpty());
  EXPECT_THAT(progress_.SelectMissing(RowRequests{{1, 0b0110}}),
              ElementsAre(RowRequest{1, 0b0100}));
  EXPECT_THAT(
      progress_.StoreResults(RowRequests{{1, 0b1101}}, MakeReply({0}, 3)),
      ElementsAre(1));
  EXPECT_FALSE(progress_.IsComplete());

  EXPECT_THAT(progress_.StoreResults(RowRequests{{0, 0xf}, {1, 0xf}, {2, 0xf}},
                                     MakeReply({0, 1, 2}, 3)),
              ElementsAre(0, 2));
  EXPECT_TRUE(progress_.IsComplete());
  EXPECT_EQ(batch_->results[1].combined, nullptr);
  EXPECT_EQ(static_cast<const void*>(batch_->results[1].outputs[0]),
            first.vectors.data());
}

TEST(TakeAnsweredRowsTest, RejectsRepliesThatDoNotMatchCall) {
  constexpr auto kDataLoss = absl::StatusCode::kDataLoss;
  RowRequests requests = {{4, 0xf}, {7, 0b11}};

  EXPECT_THAT(TakeAnsweredRows(MakeReply({2}, 1), kLayout, requests),
              HasError(kDataLoss, "got 2"));
  EXPECT_THAT(TakeAnsweredRows(MakeReply({0, 1}, 2), kLayout, requests),
              HasError(kDataLoss, "must have 36 bytes; got 24"));
  EXPECT_EQ(TakeAnsweredRows(MakeReply({1}, 2), kLayout, requests).value(),
            (RowRequests{{7, 0b11}}));
  EXPECT_THAT(TakeAnsweredRows(MakeReply({1}, 2), kLayout, requests),
              HasError(kDataLoss, "unanswered"));
  EXPECT_EQ(requests[0].experts, 0xf);
}

}  // namespace
}  // namespace moeserve
