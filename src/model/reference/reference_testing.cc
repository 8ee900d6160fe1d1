#include "model/reference/reference_testing.h"

#include <algorithm>
#include <array>

#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "model/generator/generator.h"
#include "model/kernels/random.h"
#include "model/model_testing.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve {

const ReferenceModel& GetTinyReferenceModel() {
  static const ReferenceModel model =
      ReferenceModel::Load(GetTinyModelDirectory()).value();
  return model;
}

ReferenceModel GenerateReferenceModel(const std::string& preset,
                                      float locality) {
  const TemporaryDirectory directory;
  EXPECT_OK(GenerateModel({.preset = preset, .locality = locality},
                          directory.path()));
  return ReferenceModel::Load(directory.path()).value();
}

GenerationRequest MakeSeededRequest(uint64_t seed, int prompt_length,
                                    int max_tokens) {
  constexpr std::array<float, 3> kTemperatures = {0, 0.7F, 1};
  GenerationRequest request = {
      .max_tokens = max_tokens,
      .sampling = {.temperature = kTemperatures[seed % kTemperatures.size()],
                   .seed = seed,
                   .top_logprob_count = 0},
      .ignore_eos = true};
  for (int i = 0; i < prompt_length; ++i) {
    request.prompt.push_back(seed % kTopicCount * kTokensPerTopic +
                             GetRandomBits(~seed, i) % kTokensPerTopic);
  }
  return request;
}

std::vector<TokenId> GetTokenIds(const ReferenceOutput& output) {
  std::vector<TokenId> tokens(output.tokens.size());
  std::ranges::transform(output.tokens, tokens.begin(), &SampledToken::token);
  return tokens;
}

std::vector<float> GetLogprobs(const ReferenceOutput& output) {
  std::vector<float> logprobs(output.tokens.size());
  std::ranges::transform(output.tokens, logprobs.begin(),
                         &SampledToken::logprob);
  return logprobs;
}

}  // namespace moeserve
