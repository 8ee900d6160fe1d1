#include "gateway/body_responder.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <memory>
#include <utility>
#include <vector>

#include "gateway/request_errors.h"

namespace moeserve {
namespace {

// Formatting this many tokens and logprobs takes about 1 ms.
constexpr int64_t kMaxInlineEntryCount = 4096;

}  // namespace

// A copy of the runners' output, which another thread can format.
struct BodyResponder::Output {
  void FormatBody(const Tokenizer& tokenizer) {
    const auto choice_tokens = std::exchange(tokens, {});  // Freed here.
    std::vector<CompletedChoice> choices;
    choices.reserve(requests.size());
    for (const GenerationRequest& request : requests) {
      choices.push_back({&request, choice_tokens[choices.size()]});
    }
    body = FormatResponseBody(tokenizer, options, header, choices, usage,
                              text_offsets);
  }

  ResponseOptions options;
  ResponseHeader header;
  std::vector<GenerationRequest> requests;
  std::vector<std::vector<SampledToken>> tokens;
  TokenUsage usage;
  std::string body;
  std::vector<size_t> text_offsets;
};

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
      StartFormatting();
    }
  }
  if (state_ == State::kFormatting && formatted_output_) {
    formatter_.reset();
    unsent_error_ = FindError();
    if (unsent_error_) {
      SettleRequests(unsent_error_);
    } else {
      SendBody(*std::exchange(formatted_output_, nullptr));
    }
  }
  if (state_ == State::kFlushing) SettleDeliveredCancels();
  if (state_ == State::kFlushing && !ShouldIgnoreCap() &&
      PollFlush(*end_offset_)) {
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
    const RequestRunner& first = *runners().front();
    const int64_t call_count =
        context_.spending.GetCallCount(first.tenant_id());
    for (size_t index = 0; index < runners().size(); ++index) {
      if (runners()[index]->is_ending()) continue;
      runners()[index]->Checkpoint(CountDeliveredTokens(index));
    }
    context_.spending.RecordBodyCheckpoint(
        first.tenant_id(), first.content().header.id, call_count);
    if (HasPendingCancel()) AdvanceUnlessFinished();
  }
  if (state_ == State::kSettling && end_offset_ &&
      ++settling_tick_count_ == 2) {
    ReleaseExchange();
  }
}

void BodyResponder::StartFormatting() {
  state_ = State::kFormatting;
  const RequestContent& content = runners().front()->content();
  const auto output =
      std::make_shared<Output>(Output{content.options, content.header});
  TokenUsage& usage = output->usage;
  for (const auto& runner : runners()) {
    const TokenSource& source = runner->source();
    std::vector<SampledToken>& tokens = output->tokens.emplace_back();
    while (!runner->is_ending() && tokens.size() < source.tokens().size()) {
      tokens.push_back(source.GetToken(tokens.size()));
    }
    const GenerationRequest& request = runner->content().generation;
    output->requests.push_back(request);
    usage.prompt_tokens += request.prompt.size();
    usage.cached_tokens += *source.cached_token_count();
    usage.completion_tokens += tokens.size();
    usage.expert_calls +=
        CountExpertCalls(context_.config.layer_count, request.prompt.size(),
                         *source.cached_token_count(), tokens.size());
  }
  const int logprob_count =
      content.generation.sampling.top_logprob_count.value_or(0);
  if (usage.completion_tokens * (1 + logprob_count) <= kMaxInlineEntryCount) {
    output->FormatBody(context_.tokenizer);
    formatted_output_ = output;
    return;
  }
  const auto format_body = [this, weak_self = weak_from_this(), output,
                            &context = context_](int /*task_index*/) {
    output->FormatBody(context.tokenizer);
    boost::asio::post(context.event_loop, [this, weak_self, output] {
      if (weak_self.expired()) return;
      formatted_output_ = output;
      AdvanceUnlessFinished();
    });
  };
  formatter_.emplace(1, "formatter");
  formatter_->Submit({.task_count = 1, .run_task = format_body});
}

void BodyResponder::SendBody(Output& output) {
  for (const auto& runner : runners()) runner->source().Release();
  text_offsets_ = std::move(output.text_offsets);
  end_offset_ = exchange().SendResponse(
      {.headers = MakeHeaders(), .body = std::move(output.body)});
  state_ = State::kFlushing;
}

// Their bill is final without a reset, which would fail the other prompts.
void BodyResponder::SettleDeliveredCancels() {
  for (size_t index = 0; index < runners().size(); ++index) {
    RequestRunner& runner = *runners()[index];
    const int token_count = runner.source().tokens().size();
    if (runners().size() > 1 && runner.is_cancel_requested() &&
        !runner.is_ending() && CountDeliveredTokens(index) == token_count) {
      runner.Settle(token_count, /*error=*/std::nullopt);
    }
  }
}

// A body is one delivery, so the monthly cap does not end the one that has
// crossed it, nor one whose rest is free.
bool BodyResponder::ShouldIgnoreCap() {
  const std::optional<ApiError> error = FindError();
  if (!error || error->code != kInsufficientQuota) return false;
  if (!has_crossed_cap_.has_value()) {
    const RequestRunner& first = *runners().front();
    has_crossed_cap_ = context_.spending.MayHaveCrossedCap(
        first.tenant_id(), first.content().header.id);
  }
  if (!exchange().IsConnected() ||
      exchange().GetDeliveredOffset() >= *end_offset_ || HasPendingCancel()) {
    return false;
  }
  if (*has_crossed_cap_) return true;
  for (size_t index = 0; index < runners().size(); ++index) {
    RequestRunner& runner = *runners()[index];
    if (!runner.is_ending() &&
        CountDeliveredTokens(index) < std::ssize(runner.source().tokens())) {
      return false;
    }
  }
  return true;
}

int BodyResponder::CountDeliveredTokens(size_t runner_index) {
  if (!end_offset_) return 0;
  RequestRunner& runner = *runners()[runner_index];
  const auto& tokens = runner.source().tokens();
  if (exchange().GetDeliveredOffset() >= *end_offset_) return tokens.size();
  const size_t body_size = exchange().GetDeliveredBodySize();
  if (body_size <= text_offsets_[runner_index]) return 0;
  if (runner_index + 1 < text_offsets_.size() &&
      body_size >= text_offsets_[runner_index + 1]) {
    return tokens.size();  // The whole choice has arrived.
  }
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
