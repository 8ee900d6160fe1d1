#include "model/reference/line_protocol.h"

#include <fmt/format.h>

#include <vector>

#include "absl/strings/str_join.h"
#include "base/json/json_fields.h"
#include "gateway/api/body_formatter.h"
#include "gateway/api/error.h"
#include "gateway/api/field_reader.h"
#include "gateway/api/request_parser.h"
#include "model/reference/token_loop.h"
#include "model/reference/verifier.h"

namespace moeserve {
namespace {

constexpr char kTokensKey[] = "token_ids";
constexpr char kLogprobsKey[] = "token_logprobs";

absl::StatusOr<LineResult> GenerateLine(const ReferenceModel& model,
                                        const Tokenizer& tokenizer,
                                        std::string_view line) {
  ASSIGN_OR_RETURN(const ParsedRequest parsed,
                   ParseGenerationRequest(line, RequestKind::kEither,
                                          model.config(), tokenizer));
  std::vector<std::string> results;
  for (const GenerationRequest& request : parsed.generations) {
    ASSIGN_OR_RETURN(std::vector<ReferenceOutput> outputs,
                     RunReferenceChoices(model, request, &tokenizer));
    for (ReferenceOutput& output : outputs) {
      output.tokens[0].prompt_logprobs = outputs[0].tokens[0].prompt_logprobs;
      results.push_back(FormatReferenceResult(tokenizer, parsed.options,
                                              request, output.tokens,
                                              output.expert_call_count));
    }
  }
  return LineResult{results.size() == 1
                        ? results[0]
                        : "[" + absl::StrJoin(results, ",") + "]",
                    /*is_success=*/true};
}

absl::StatusOr<GenerationRequest> ParseVerifiedRequest(
    const ReferenceModel& model, const Tokenizer& tokenizer,
    std::string_view body) {
  ASSIGN_OR_RETURN(ParsedRequest parsed,
                   ParseGenerationRequest(body, RequestKind::kEither,
                                          model.config(), tokenizer));
  if (parsed.generations.size() != 1) {
    return MakeParameterError(
        "prompt", fmt::format("prompt must be a single prompt; got {}",
                              parsed.generations.size()));
  }
  if (parsed.generations[0].choice_count > 1) {
    return MakeParameterError(
        "n", "n must be 1; verify choice i with the seed plus i");
  }
  if (parsed.generations[0].is_prompt_only)
    return MakeValueError("max_tokens", "at least 1", 0);
  if (!parsed.has_seed && parsed.generations[0].sampling.temperature != 0) {
    return MakeParameterError("seed",
                              "seed is required unless temperature is 0; the "
                              "x-seed response header holds the drawn value");
  }
  return std::move(parsed.generations[0]);
}

// Returns a mismatch if `tokens` continues after a stop condition.
std::optional<Mismatch> FindTokenAfterEnd(const Tokenizer& tokenizer,
                                          const GenerationRequest& request,
                                          std::span<const TokenId> tokens) {
  OutputDecoder decoder(tokenizer, request);
  for (const TokenId token : tokens) {
    if (decoder.finish_reason() != FinishReason::kNone) {
      return Mismatch{
          decoder.token_count(),
          fmt::format("expected the end of the stream; got token {}", token)};
    }
    decoder.DecodeToken(token);
  }
  return std::nullopt;
}

absl::StatusOr<LineResult> VerifyLine(const ReferenceModel& model,
                                      const Tokenizer& tokenizer,
                                      std::string_view line) {
  ASSIGN_OR_RETURN(json::object body, ParseJsonBody(line));
  ASSIGN_OR_RETURN(const auto tokens,
                   GetJsonField<std::vector<TokenId>>(body, kTokensKey));
  std::vector<float> logprobs;
  if (body.contains(kLogprobsKey) && !body.at(kLogprobsKey).is_null()) {
    ASSIGN_OR_RETURN(logprobs,
                     GetJsonField<std::vector<float>>(body, kLogprobsKey));
  }
  body.erase(kTokensKey);
  body.erase(kLogprobsKey);
  ASSIGN_OR_RETURN(
      GenerationRequest request,
      ParseVerifiedRequest(model, tokenizer, json::serialize(body)));
  request.sampling.filter = tokenizer.MakeFilter(request.grammar);
  ASSIGN_OR_RETURN(
      std::optional<Mismatch> mismatch,
      VerifyTokens(model, request.prompt, request.sampling, tokens, logprobs));
  const auto matching_tokens =
      std::span(tokens).first(mismatch ? mismatch->position : tokens.size());
  if (auto excess = FindTokenAfterEnd(tokenizer, request, matching_tokens)) {
    mismatch = std::move(excess);
  }
  json::object result = {{"matches", !mismatch}};
  if (mismatch) {
    result["position"] = mismatch->position;
    result["message"] = mismatch->description;
  } else {
    result["token_count"] = tokens.size();
  }
  return LineResult{json::serialize(result), /*is_success=*/!mismatch};
}

}  // namespace

LineResult ProcessLine(const ReferenceModel& model, const Tokenizer& tokenizer,
                       LineMode mode, std::string_view line,
                       int64_t line_number) {
  absl::StatusOr<LineResult> result =
      mode == LineMode::kVerify ? VerifyLine(model, tokenizer, line)
                                : GenerateLine(model, tokenizer, line);
  if (result.ok()) return *std::move(result);
  return {fmt::format(R"({{"error":{},"line":{}}})",
                      FormatErrorObject(ToApiError(result.status())),
                      line_number)};
}

}  // namespace moeserve
