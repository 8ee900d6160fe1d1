#include "bench/token_check.h"

#include <algorithm>
#include <cmath>

#include "base/status_testing.h"
#include "bench/record_testing.h"
#include "model/model_testing.h"
#include "model/reference/token_loop.h"

namespace moeserve::bench {

namespace {

using testing::HasSubstr;

class TokenCheckTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(model_, ReferenceModel::Load(GetTinyModelDirectory()));
    RequestRecord record = BuildRecord(0, 0.1, 0.01);
    record.request.temperature = 0.7;
    record.request.seed = 9;
    const GenerationRequest request{
        .prompt = record.request.prompt,
        .max_tokens = record.request.max_tokens,
        .sampling = {.temperature = 0.7F, .seed = 9, .top_logprob_count = 0},
        .ignore_eos = true};
    ASSERT_OK_AND_ASSIGN(const ReferenceOutput output,
                         RunReference(model_, request));
    record.tokens.clear();
    for (const SampledToken& token : output.tokens) {
      record.tokens.push_back(token.token);
      record.logprobs.push_back(token.logprob);
    }
    records_.assign(5, record);
  }

  ReferenceModel model_;
  std::vector<RequestRecord> records_;
};

TEST_F(TokenCheckTest, DetectsEachDifferenceFromTheReference) {
  records_[1].tokens[4] ^= 1;
  records_[2].logprobs[9] = std::nextafter(records_[2].logprobs[9], -INFINITY);
  records_[3].logprobs.clear();
  records_[4].tokens[0] = -1;

  ASSERT_OK(VerifyRecords(model_, 1, records_));

  EXPECT_TRUE(records_[0].is_verified);
  EXPECT_EQ(records_[0].violation, "");
  EXPECT_THAT(records_[1].violation, HasSubstr("position 4"));
  EXPECT_THAT(records_[2].violation, HasSubstr("position 9"));
  EXPECT_THAT(records_[3].violation, HasSubstr("0 logprobs"));
  EXPECT_NE(records_[4].violation, "");
}

TEST_F(TokenCheckTest, AlwaysVerifiesStreamsThatMetAFault) {
  records_[1].resume_count = 1;
  records_[2].outcome = Outcome::kError;
  records_[3].outcome = Outcome::kDisconnected;
  records_[4].token_times_s.back() += 1;

  ASSERT_OK(VerifyRecords(model_, 0, records_));

  for (size_t i = 0; i < records_.size(); ++i) {
    EXPECT_EQ(records_[i].is_verified, i > 0) << i;
  }
}

TEST_F(TokenCheckTest, LimitedSampleKeepsStreamsThatMetAFault) {
  records_.resize(1000, records_.front());
  records_[500].resume_count = 1;
  records_[500].logprobs[9] =
      std::nextafter(records_[500].logprobs[9], -INFINITY);

  std::vector<RequestRecord> sampled;
  for (const StreamSample& sample :
       SampleStreams(1, /*max_count=*/4, records_)) {
    sampled.push_back(ConvertToRecord(sample));
  }
  ASSERT_OK(VerifyRecords(model_, 1, sampled));

  EXPECT_EQ(sampled.size(), 4);
  EXPECT_EQ(std::ranges::count(sampled, "", &RequestRecord::violation), 3);
}

}  // namespace

}  // namespace moeserve::bench
