#include "bench/open_ended.h"

#include "base/status_testing.h"
#include "bench/request_body.h"
#include "model/model_testing.h"
#include "model/reference/token_loop.h"

namespace moeserve::bench {
namespace {

TEST(OpenEndedTest, ChoosesShortestUniqueSuffixOfWholeCharacters) {
  EXPECT_EQ(ChooseStopString("one two, three two"), "ee two");
  EXPECT_EQ(ChooseStopString("caf\xC3\xA9"), "\xC3\xA9");
  EXPECT_EQ(ChooseStopString(std::string(300, 'a')), std::string(256, 'a'));
  EXPECT_EQ(ChooseStopString(""), "");
}

TEST(OpenEndedTest, ReferenceEndsAtThePreparedLength) {
  ASSERT_OK_AND_ASSIGN(const ReferenceModel model,
                       ReferenceModel::Load(GetTinyModelDirectory()));
  ASSERT_OK_AND_ASSIGN(const Tokenizer tokenizer,
                       Tokenizer::Load(GetTinyModelDirectory()));
  WorkloadOptions options = GetNamedWorkloads().at("open-ended");
  options.prompt_mean = 10;
  options.output_mean = 12;
  const Trace targets = Workload(options, /*seed=*/1).GenerateTrace(20, 1);
  Trace trace = targets;

  ASSERT_OK(PrepareOpenEndedRequests(model, tokenizer, trace));

  ASSERT_GT(trace.size(), 5);
  for (size_t i = 0; i < trace.size(); ++i) {
    const TraceRequest& request = trace[i];
    const GenerationRequest generation{
        .prompt = GetChatPromptTokens(request.prompt, tokenizer),
        .max_tokens = 1000,
        .sampling = {.temperature = static_cast<float>(request.temperature),
                     .seed = request.seed},
        .stop_strings = {request.stop_string},
        .ignore_eos = true};
    ASSERT_OK_AND_ASSIGN(const ReferenceOutput output,
                         RunReference(model, generation, &tokenizer));
    EXPECT_EQ(output.finish_reason, FinishReason::kStop);
    EXPECT_EQ(output.tokens.size(), request.max_tokens);
    EXPECT_NEAR(request.max_tokens, targets[i].max_tokens, 2);
    EXPECT_THAT(FormatRequestBody(request, {}, {}, &tokenizer),
                testing::Not(testing::HasSubstr("max_tokens")));
  }
}

}  // namespace
}  // namespace moeserve::bench
