#include "model/reference/token_loop.h"

#include <fmt/format.h>

#include "base/status_testing.h"
#include "model/reference/reference_testing.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using testing::ElementsAre;

ReferenceOutput RunTiny(const GenerationRequest& request,
                        const Tokenizer* tokenizer = nullptr) {
  return RunReference(GetTinyReferenceModel(), request, tokenizer).value();
}

// The golden values change only with the Arithmetic, the tokenizer or
// kSeededWeightsVersion.
TEST(TokenLoopTest, TinyProducesGoldenTokens) {
  const ReferenceOutput greedy = RunTiny(MakeSeededRequest(3, 300, 8));
  const ReferenceOutput sampled = RunTiny(MakeSeededRequest(5, 1, 8));

  EXPECT_THAT(GetTokenIds(greedy),
              ElementsAre(843, 918, 867, 819, 1009, 912, 964, 837));
  EXPECT_THAT(GetTokenIds(sampled),
              ElementsAre(1511, 1415, 1525, 1414, 1311, 1369, 1474, 1400));
  EXPECT_EQ(fmt::to_string(greedy.tokens.back().logprob), "-1.9923533");
}

TEST(TokenLoopTest, StandardProducesGoldenTokens) {
  ASSERT_OK_AND_ASSIGN(const ReferenceOutput output,
                       RunReference(GenerateReferenceModel("standard"),
                                    MakeSeededRequest(4, 300, 8)));

  EXPECT_THAT(GetTokenIds(output),
              ElementsAre(1245, 1232, 1118, 1074, 1064, 1136, 1169, 1157));
  EXPECT_EQ(fmt::to_string(output.tokens.back().logprob), "-2.4696565");
}

TEST(TokenLoopTest, MakesExactlyTheBilledCalls) {
  for (const auto& [prompt_length, max_tokens] :
       {std::pair(1, 1), {1, 5}, {70, 1}, {4090, 6}}) {
    const ReferenceOutput output =
        RunTiny(MakeSeededRequest(1, prompt_length, max_tokens));

    EXPECT_EQ(output.tokens.size(), max_tokens);
    EXPECT_EQ(output.finish_reason, FinishReason::kLength);
    EXPECT_EQ(output.expert_call_count,
              GetBillingRates({.layer_count = 24})
                  .CountCalls(prompt_length, 0, max_tokens));
  }
}

TEST(TokenLoopTest, StopsAtStopString) {
  const Tokenizer& tokenizer = GetTestTokenizer();
  GenerationRequest request = MakeSeededRequest(2, 10, 20);
  const std::vector<TokenId> tokens = GetTokenIds(RunTiny(request));
  request.stop_strings = {tokenizer.Decode(std::span(tokens).subspan(4, 2))};

  const ReferenceOutput output = RunTiny(request, &tokenizer);

  EXPECT_EQ(output.tokens.size(), 6);
  EXPECT_EQ(output.text, tokenizer.Decode(std::span(tokens).first(4)));
  EXPECT_EQ(output.finish_reason, FinishReason::kStop);
}

TEST(TokenLoopTest, StopsAtEndOfSequenceWithOrWithoutTokenizer) {
  int stop_count = 0;
  for (int seed = 0; seed < 30; ++seed) {
    GenerationRequest request = MakeSeededRequest(seed, 10, 200);
    request.prompt =
        GetTestTokenizer().Encode("Tell me a story about the sea.");
    request.sampling.temperature = 1;
    request.ignore_eos = false;
    const ReferenceOutput output = RunTiny(request);
    if (output.finish_reason != FinishReason::kStop) continue;
    ++stop_count;
    EXPECT_EQ(output.tokens.back().token, kEosToken);
    EXPECT_EQ(RunTiny(request, &GetTestTokenizer()).tokens, output.tokens);
    request.ignore_eos = true;
    EXPECT_EQ(RunTiny(request).tokens.size(), 200);
  }
  EXPECT_GE(stop_count, 1);
  EXPECT_LE(stop_count, 20);
}

TEST(TokenLoopTest, RejectsInvalidRequests) {
  const auto run = [](const GenerationRequest& request) {
    return RunReference(GetTinyReferenceModel(), request);
  };

  EXPECT_THAT(run({.max_tokens = 1}),
              HasError(StatusCode::kInvalidArgument, "got 0 and 1"));
  EXPECT_THAT(run({.prompt = {8192}, .max_tokens = 1}),
              HasError(StatusCode::kInvalidArgument, "[0, 8191]; got 8192"));
  EXPECT_THAT(run({.prompt = {7}, .max_tokens = 4096}),
              HasError(StatusCode::kInvalidArgument, "4096 tokens; got 4097"));
  EXPECT_THAT(run({.prompt = {7}, .max_tokens = 1, .stop_strings = {"a"}}),
              HasError(StatusCode::kInvalidArgument, "tokenizer"));
}

}  // namespace
}  // namespace moeserve
