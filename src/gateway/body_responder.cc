#include "gateway/body_responder.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace moeserve {

BodyResponder::BodyResponder(RequestContext& context, Setup setup)
    : Responder(context.event_loop, std::move(setup)), context_(context) {}

void BodyResponder::Advance() {
  const auto has_ended = [](const std::shared_ptr<RequestRunner>& runner) {
    return runner->source().is_complete() || runner->is_cancel_requested();
  };
  if (state_ == State::kGenerating) {
    // The cancel of one prompt cannot wait for the others, so the prompt is
    // settled at once and its choice is empty.
    for (const auto& runner : runners()) {
      if (runners().size() > 1 && runner->is_cancel_requested() &&
          !runner->is_ending() && !runner->error()) {
        runner->Settle(/*delivered_count=*/0, /*error=*/std::nullopt);
      }
    }
    unsent_error_ = FindError();
    if (unsent_error_) {
      SettleRequests(unsent_error_);
    } else if (ClaimRequests() && std::ranges::all_of(runners(), has_ended)) {
      SendBody();
    }
  }
  if (state_ == State::kFlushing && PollFlush(*end_offset_)) {
    const bool is_delivered = exchange().GetDeliveredOffset() >= *end_offset_;
    SettleRequests(is_delivered ? std::nullopt : FindError());
  }
  if (state_ == State::kSettling && AreRequestsSettled()) {
    if (unsent_error_) SendError(*unsent_error_);
    Finish();
  }
}

// The exchange is normally held until the settlement, so that the connection's
// next request sees the bill. A slow ledger must not hold it for long. The
// first tick can come at once, so the second one ends the wait.
void BodyResponder::HandleTick() {
  if (state_ == State::kFlushing) {
    for (size_t index = 0; index < runners().size(); ++index) {
      if (runners()[index]->is_ending()) continue;
      runners()[index]->Checkpoint(CountDeliveredTokens(index));
    }
  }
  if (state_ == State::kSettling && end_offset_ &&
      ++settling_tick_count_ == 2) {
    ReleaseExchange();
  }
}

void BodyResponder::SendBody() {
  std::vector<std::vector<SampledToken>> outputs(runners().size());
  std::vector<CompletedChoice> choices;
  TokenUsage usage;
  for (const auto& runner : runners()) {
    TokenSource& source = runner->source();
    source.Release();
    std::vector<SampledToken>& tokens = outputs[choices.size()];
    while (!runner->is_ending() && tokens.size() < source.tokens().size()) {
      tokens.push_back(source.GetToken(tokens.size()));
    }
    const GenerationRequest& request = runner->content().generation;
    choices.push_back({&request, tokens});
    usage.prompt_tokens += request.prompt.size();
    usage.cached_tokens += *source.cached_token_count();
    usage.completion_tokens += tokens.size();
    usage.expert_calls +=
        CountExpertCalls(context_.config.layer_count, request.prompt.size(),
                         *source.cached_token_count(), tokens.size());
  }
  const RequestContent& content = runners().front()->content();
  end_offset_ = exchange().SendResponse(
      {.headers = MakeHeaders(),
       .body =
           FormatResponseBody(context_.tokenizer, content.options,
                              content.header, choices, usage, text_offsets_)});
  state_ = State::kFlushing;
}

int BodyResponder::CountDeliveredTokens(size_t runner_index) {
  if (!end_offset_) return 0;
  RequestRunner& runner = *runners()[runner_index];
  const auto& tokens = runner.source().tokens();
  if (exchange().GetDeliveredOffset() >= *end_offset_) return tokens.size();
  const size_t body_size = exchange().GetDeliveredBodySize();
  if (body_size <= text_offsets_[runner_index]) return 0;
  return CountTokensInTextPrefix(context_.tokenizer,
                                 runner.content().generation, tokens,
                                 body_size - text_offsets_[runner_index]);
}

void BodyResponder::SettleRequests(const std::optional<ApiError>& error) {
  state_ = State::kSettling;
  for (size_t index = 0; index < runners().size(); ++index) {
    if (runners()[index]->is_ending()) continue;
    runners()[index]->Settle(CountDeliveredTokens(index), error);
  }
}

}  // namespace moeserve
