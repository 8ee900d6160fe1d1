#include "gateway/body_responder.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <memory>
#include <utility>
#include <vector>

#include "gateway/request/ownership_errors.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

// Formatting this many tokens and logprobs takes about 1 ms.
constexpr int64_t kMaxInlineEntryCount = 4096;
constexpr Duration kMinSettlementWait = std::chrono::milliseconds(700);
constexpr Duration kMaxMemoryWait = std::chrono::seconds(60);

}  // namespace

// A copy of the runners' output, which another thread can format.
struct BodyResponder::Output {
  void FormatBody(const Tokenizer& tokenizer) {
    const Duration start_time = GetThreadCpuTime();
    const auto prompt_tokens = std::exchange(tokens, {});  // Freed here.
    std::vector<PromptOutput> outputs;
    outputs.reserve(requests.size());
    for (const GenerationRequest& request : requests) {
      outputs.push_back({&request, prompt_tokens[outputs.size()]});
      token_counts.push_back(outputs.back().tokens.size());
    }
    body = FormatResponseBody(tokenizer, options, header, outputs, usage);
    cpu_time = GetThreadCpuTime() - start_time;
  }

  ResponseOptions options;
  ResponseHeader header;
  std::vector<GenerationRequest> requests;
  std::vector<std::vector<SampledToken>> tokens;
  TokenUsage usage;
  int64_t token_count = 0;       // With each copy of a prompt.
  int64_t free_token_count = 0;  // No quota has paid for these.
  // The results of FormatBody().
  FormattedBody body;
  std::vector<size_t> token_counts;
  Duration cpu_time{};
};

BodyResponder::BodyResponder(RequestContext& context, Setup setup)
    : Responder(context.event_loop, std::move(setup)),
      context_(context),
      delivery_maps_(runners().size()) {}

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
    } else if (ClaimRequests() && std::ranges::all_of(runners(), has_ended) &&
               TryReserveMemory(body_size_ ? *body_size_ : EstimateSize())) {
      StartFormatting();
    }
  }
  if (state_ == State::kFormatting && formatted_output_) {
    formatter_.reset();
    const int64_t byte_count = std::ssize(formatted_output_->body.json);
    unsent_error_ = FindError();
    if (!unsent_error_)
      unsent_error_ = context_.body_budget.FindSizeError(byte_count);
    if (unsent_error_) {
      SettleRequests(unsent_error_);
    } else if (TryReserveMemory(byte_count)) {
      SendBody(*std::exchange(formatted_output_, nullptr));
    } else if (state_ == State::kFormatting) {
      // It waits without the body, and formats that again.
      formatted_output_ = nullptr;
      body_size_ = byte_count;
      state_ = State::kGenerating;
    }
  }
  if (state_ == State::kFlushing) SettleDeliveredCancels();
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
// next request sees the bill. A slow ledger must not hold it for long.
void BodyResponder::HandleTick() {
  if (memory_wait_start_time_ && state_ < State::kFlushing)
    AdvanceUnlessFinished();
  if (state_ == State::kFlushing) {
    for (size_t index = 0; index < runners().size(); ++index) {
      if (runners()[index]->is_ending()) continue;
      runners()[index]->Checkpoint(CountDeliveredTokens(index));
    }
    if (HasPendingCancel()) AdvanceUnlessFinished();
  }
  if (state_ == State::kSettling && end_offset_ &&
      Clock::now() - settlement_start_time_ >= kMinSettlementWait) {
    ReleaseExchange();
  }
}

bool BodyResponder::TryReserveMemory(int64_t byte_count) {
  if (memory_.TryReserve(byte_count)) return true;
  if (!memory_wait_start_time_) memory_wait_start_time_ = Clock::now();
  // The prompts of an array are settled one by one, and keep their response.
  if (runners().size() == 1 && runners().front()->is_cancel_requested()) {
    unsent_error_ = MakeCancelledError(runners().front()->content().header.id);
    SettleRequests(/*error=*/std::nullopt);
  } else if (Clock::now() >= *memory_wait_start_time_ + kMaxMemoryWait) {
    unsent_error_ = MakeUnavailableError(
        "overloaded", "the gateway's memory for large responses is full");
    SettleRequests(unsent_error_);
  }
  return false;
}

int64_t BodyResponder::EstimateSize() const {
  int64_t byte_count = 0;
  for (const auto& runner : runners()) {
    const RequestContent& content = runner->content();
    byte_count += EstimateBodySize(content.generation, content.options,
                                   runner->deliverable_count());
  }
  return byte_count;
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
    while (std::ssize(tokens) < runner->deliverable_count()) {
      tokens.push_back(source.GetToken(tokens.size()));
    }
    const GenerationRequest& request = runner->content().generation;
    output->requests.push_back(request);
    const int64_t copied_count =
        content.options.echo || content.options.prompt_logprob_count
            ? request.choice_count * request.prompt.size()
            : 0;
    output->token_count += tokens.size() + copied_count;
    output->free_token_count +=
        std::min(tokens.size(), source.recorded_token_count()) + copied_count -
        (request.prompt_logprob_count ? request.prompt.size() : 0);
    const BillingRates rates = GetBillingRates(context_.config, request);
    usage.prompt_tokens += request.prompt.size();
    usage.cached_tokens += *source.cached_token_count();
    usage.completion_tokens += rates.CountCompletionTokens(tokens.size());
    usage.expert_calls += rates.CountCalls(
        request.prompt.size(), *source.cached_token_count(), tokens.size());
  }
  const int logprob_count =
      content.generation.sampling.top_logprob_count.value_or(0) +
      content.options.prompt_logprob_count.value_or(0);
  if (output->token_count * (1 + logprob_count) <= kMaxInlineEntryCount) {
    output->FormatBody(context_.tokenizer);
    return TakeFormattedOutput(output);
  }
  const auto format_body = [this, weak_self = weak_from_this(), output,
                            &context = context_](int /*task_index*/) {
    output->FormatBody(context.tokenizer);
    boost::asio::post(context.event_loop, [this, weak_self, output] {
      if (weak_self.expired()) return;
      TakeFormattedOutput(output);
      AdvanceUnlessFinished();
    });
  };
  formatter_.emplace(1, "formatter");
  formatter_->Submit({.task_count = 1, .run_task = format_body});
}

void BodyResponder::TakeFormattedOutput(std::shared_ptr<Output> output) {
  if (output->free_token_count > 0) {
    ChargeCpuTime(output->cpu_time * output->free_token_count /
                  output->token_count);
  }
  formatted_output_ = std::move(output);
}

void BodyResponder::SendBody(Output& output) {
  for (const auto& runner : runners()) runner->source().Release();
  std::span<uint64_t> offsets = output.body.token_offsets;
  end_offset_ = exchange().SendMappedResponse(
      {.headers = MakeHeaders(), .body = std::move(output.body.json)}, offsets);
  for (size_t index = 0; index < runners().size(); ++index) {
    const size_t token_count = output.token_counts[index];
    for (const uint64_t offset : offsets.first(token_count)) {
      delivery_maps_[index].AddToken(offset);
    }
    offsets = offsets.subspan(token_count);
  }
  state_ = State::kFlushing;
}

// Their bill is final without a reset, which would fail the other prompts.
void BodyResponder::SettleDeliveredCancels() {
  for (size_t index = 0; index < runners().size(); ++index) {
    RequestRunner& runner = *runners()[index];
    const int token_count = delivery_maps_[index].token_count();
    if (runners().size() > 1 && runner.is_cancel_requested() &&
        !runner.is_ending() && CountDeliveredTokens(index) == token_count) {
      runner.Settle(token_count, /*error=*/std::nullopt);
    }
  }
}

int BodyResponder::CountDeliveredTokens(size_t runner_index) {
  return delivery_maps_[runner_index].CountDeliveredTokens(exchange());
}

void BodyResponder::SettleRequests(const std::optional<ApiError>& error) {
  state_ = State::kSettling;
  settlement_start_time_ = Clock::now();
  formatted_output_ = nullptr;
  memory_.Release();
  for (size_t index = 0; index < runners().size(); ++index) {
    if (runners()[index]->is_ending()) continue;
    runners()[index]->Settle(CountDeliveredTokens(index), error);
  }
}

}  // namespace moeserve
