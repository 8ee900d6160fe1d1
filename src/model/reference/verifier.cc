#include "model/reference/verifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/status_macros.h"
#include "model/reference/reference_sequence.h"

namespace moeserve {
namespace {

// The logits of this many positions fit the L2 cache.
constexpr size_t kLogitBatchSize = 16;

// Returns an empty string if the values match.
std::string DescribeDifference(const SampledToken& expected, TokenId token,
                               const float* logprob) {
  if (token != expected.token) {
    return fmt::format("expected token {}; got {}", expected.token, token);
  }
  if (logprob != nullptr && std::bit_cast<uint32_t>(*logprob) !=
                                std::bit_cast<uint32_t>(expected.logprob)) {
    return fmt::format("expected logprob {} for token {}; got {}",
                       expected.logprob, token, *logprob);
  }
  return "";
}

}  // namespace

absl::StatusOr<std::optional<Mismatch>> VerifyTokens(
    const ReferenceModel& model, std::span<const TokenId> prompt,
    const SamplingOptions& sampling, std::span<const TokenId> tokens,
    std::span<const float> logprobs) {
  if (prompt.empty()) {
    return absl::InvalidArgumentError("prompt must not be empty");
  }
  if (!logprobs.empty() && logprobs.size() != tokens.size()) {
    return absl::InvalidArgumentError(
        fmt::format("expected {} logprobs, one per token; got {}",
                    tokens.size(), logprobs.size()));
  }
  if (tokens.empty()) return std::nullopt;

  std::vector<TokenId> inputs(prompt.begin(), prompt.end());
  const int vocabulary_size = model.config().vocabulary_size;
  for (const TokenId token : tokens.first(tokens.size() - 1)) {
    // An id outside the vocabulary is a mismatch, so later logits are unused.
    inputs.push_back(std::clamp(token, 0, vocabulary_size - 1));
  }
  ASSIGN_OR_RETURN(
      ReferenceSequence sequence,
      ReferenceSequence::Create(model, prompt.size() + tokens.size()));
  RETURN_IF_ERROR(sequence.Append(inputs, tokens.size()));

  SamplingOptions options = sampling;
  options.top_logprob_count.reset();
  if (!logprobs.empty()) options.top_logprob_count = 0;
  std::span<const float> logits;
  for (int position = 0; position < tokens.size(); ++position) {
    if (logits.empty()) {
      logits = sequence.ComputeLogits(
          position, std::min(kLogitBatchSize, tokens.size() - position));
    }
    std::string difference = DescribeDifference(
        SampleToken(logits.first(vocabulary_size), options,
                    tokens.first(position)),
        tokens[position], logprobs.empty() ? nullptr : &logprobs[position]);
    if (!difference.empty()) return Mismatch{position, std::move(difference)};
    logits = logits.subspan(vocabulary_size);
  }
  return std::nullopt;
}

}  // namespace moeserve
