#include "gateway/body_responder.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "gateway/request/ownership_errors.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

// Formatting this many entries takes about 0.2 ms.
constexpr int64_t kMaxInlineEntryCount = 2048;
constexpr Duration kMinSettlementWait = std::chrono::milliseconds(700);
// A cancelled request gets its body if that can start within this time.
constexpr Duration kMaxCancelledMeasurementTime =
    std::chrono::milliseconds(300);

}  // namespace

BodyResponder::BodyResponder(RequestContext& context, Setup setup)
    : Responder(context.event_loop, std::move(setup)),
      context_(context),
      prompts_(runners().size()) {}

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
  if (state_ == State::kMeasuring) EndMeasurementIfInterrupted();
  if (formatter_ && is_backlog_turn()) {
    ContinueFormatting();
    exchange().SetPendingByteCount(formatter_ ? formatter_->section_size() : 0);
  }
  if (formatter_ && CanWrite()) ScheduleAdvance(/*is_backlog=*/true);
  if (state_ == State::kSending) SettleDeliveredCancels();
  if (state_ == State::kSending && PollFlush(*end_offset_)) {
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
  // The deadline of a cancel does not wait for the tenant's backlog turn.
  if (state_ == State::kMeasuring && HasPendingCancel())
    AdvanceUnlessFinished();
  if (state_ == State::kSending) {
    for (size_t index = 0; index < runners().size(); ++index) {
      if (runners()[index]->is_ending()) continue;
      runners()[index]->Checkpoint(CountDeliveredTokens(index));
    }
    if (HasPendingCancel()) AdvanceUnlessFinished();
  }
  if (state_ == State::kSettling && end_offset_ &&
      Clock::now() - state_start_time_ >= kMinSettlementWait) {
    ReleaseExchange();
  }
}

void BodyResponder::StartFormatting() {
  TokenUsage usage;
  std::vector<PromptOutput> outputs;
  for (const auto& runner : runners()) {
    const TokenSource& source = runner->source();
    const GenerationRequest& request = runner->content().generation;
    const int token_count = runner->deliverable_count();
    prompts_[outputs.size()].token_count = token_count;
    outputs.push_back({&request, token_count,
                       std::bind_front(&TokenSource::GetToken, &source)});
    cost_.AddPrompt(request, runner->content().options, token_count,
                    source.recorded_token_count());
    const BillingRates rates = GetBillingRates(context_.config, request);
    usage.prompt_tokens += request.prompt.size();
    usage.cached_tokens += *source.cached_token_count();
    usage.completion_tokens += rates.CountCompletionTokens(token_count);
    usage.expert_calls += rates.CountCalls(
        request.prompt.size(), *source.cached_token_count(), token_count);
  }
  const RequestContent& content = runners().front()->content();
  formatter_.emplace(context_.tokenizer, content.options, content.header,
                     std::move(outputs), usage);
  state_ = State::kMeasuring;
  state_start_time_ = Clock::now();
  // The usual body has one piece, and waits for no turn.
  if (cost_.entry_count > kMaxInlineEntryCount) return;
  thread_local ResponsePiece piece;
  RunCharged([this] {
    formatter_->ReadPiece(exchange().GetMaxPieceSize(), piece);
    body_size_ = piece.bytes.size();
    if (formatter_->is_finished()) SendPiece(piece);
  });
}

void BodyResponder::EndMeasurementIfInterrupted() {
  unsent_error_ = FindError();
  if (unsent_error_) return SettleRequests(unsent_error_);
  if (AreRequestsCancelled() &&
      Clock::now() >= state_start_time_ + kMaxCancelledMeasurementTime) {
    unsent_error_ = MakeCancelledError(runners().front()->content().header.id);
    SettleRequests(/*error=*/std::nullopt);
  }
}

void BodyResponder::ContinueFormatting() {
  thread_local ResponsePiece piece;
  const int64_t max_token_count = formatter_->decoded_token_count() +
                                  BodyFormatter::kMaxDecodedTokensPerPiece;
  for (size_t byte_count = 0;
       formatter_ && CanWrite() && byte_count < kMaxBytesPerTurn &&
       formatter_->decoded_token_count() < max_token_count;
       byte_count += piece.bytes.size()) {
    const bool is_measured = formatter_->is_finished();
    if (is_measured) formatter_->Rewind();
    formatter_->ReadPiece(exchange().GetMaxPieceSize(), piece);
    if (state_ == State::kMeasuring && !is_measured) {
      body_size_ += piece.bytes.size();
      const bool is_whole_body =
          formatter_->is_finished() && body_size_ == piece.bytes.size();
      if (!is_whole_body) continue;
    }
    SendPiece(piece);
  }
}

void BodyResponder::SendPiece(ResponsePiece& piece) {
  uint64_t offset = 0;
  if (std::exchange(state_, State::kSending) == State::kMeasuring) {
    for (const auto& runner : runners()) runner->source().Release();
    offset =
        exchange().StartBody({.headers = MakeHeaders(), .body = piece.bytes},
                             body_size_, piece.token_offsets);
  } else {
    offset = exchange().ContinueBody(piece.bytes, piece.token_offsets);
  }
  for (const uint64_t token_offset : piece.token_offsets) {
    while (prompts_[sent_prompt_index_].delivery_map.token_count() ==
           prompts_[sent_prompt_index_].token_count) {
      ++sent_prompt_index_;
    }
    prompts_[sent_prompt_index_].delivery_map.AddToken(token_offset);
  }
  if (formatter_->is_finished()) formatter_.reset();
  end_offset_ = formatter_ ? kUnwrittenOffset : offset;
}

// Their bill is final without a reset, which would fail the other prompts.
void BodyResponder::SettleDeliveredCancels() {
  for (size_t index = 0; index < runners().size(); ++index) {
    RequestRunner& runner = *runners()[index];
    const int token_count = prompts_[index].token_count;
    if (runners().size() > 1 && runner.is_cancel_requested() &&
        !runner.is_ending() && CountDeliveredTokens(index) == token_count) {
      runner.Settle(token_count, /*error=*/std::nullopt);
    }
  }
}

int BodyResponder::CountDeliveredTokens(size_t runner_index) {
  return prompts_[runner_index].delivery_map.CountDeliveredTokens(exchange());
}

void BodyResponder::SettleRequests(const std::optional<ApiError>& error) {
  state_ = State::kSettling;
  state_start_time_ = Clock::now();
  formatter_.reset();
  for (size_t index = 0; index < runners().size(); ++index) {
    if (runners()[index]->is_ending()) continue;
    runners()[index]->Settle(CountDeliveredTokens(index), error);
  }
}

}  // namespace moeserve
