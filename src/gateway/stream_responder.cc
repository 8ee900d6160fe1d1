#include "gateway/stream_responder.h"

#include <algorithm>
#include <string>
#include <utility>

namespace moeserve {
namespace {

// Generation pauses when this many tokens wait for a client that is not
// reading.
constexpr size_t kMaxUnsentTokenCount = 128;
// Keeps a backlog, such as a re-read, from blocking the event loop.
constexpr int kMaxWritesPerTurn = 16;

}  // namespace

StreamResponder::StreamResponder(RequestContext& context, Setup setup)
    : Responder(context.event_loop, std::move(setup)),
      tokenizer_(context.tokenizer),
      runner_(*runners().front()) {}

void StreamResponder::Advance() {
  if (state_ < State::kFlushing) {
    const bool is_ready = !FindError() && ClaimRequests();
    if (is_ready && state_ == State::kStarting) StartStream();
    if (is_ready && !runner_.is_cancel_requested()) WriteTokens();
    if (FindError() || runner_.is_cancel_requested() ||
        (is_ready && formatter_->finish_reason() != FinishReason::kNone)) {
      state_ = State::kFlushing;
      runner_.source().Release();
    }
  }
  if (state_ == State::kFlushing &&
      (end_offsets_.empty() || PollFlush(end_offsets_.back()))) {
    state_ = State::kSettling;
    runner_.Settle(UpdateDeliveredCount(), FindError());
  }
  if (state_ == State::kSettling && AreRequestsSettled()) {
    SendTerminalEvent();
    Finish();
  }
}

void StreamResponder::StartStream() {
  state_ = State::kStreaming;
  const RequestContent& content = runner_.content();
  formatter_.emplace(tokenizer_, content.generation, content.options,
                     content.header);
  for (int position = 0; position < runner_.start_position(); ++position) {
    formatter_->SkipToken(runner_.source().tokens()[position]);
  }
  HttpResponse head{.content_type = "text/event-stream",
                    .headers = MakeHeaders()};
  head.headers.emplace_back("Cache-Control", "no-cache");
  head.headers.emplace_back("X-Accel-Buffering", "no");
  exchange().StartStream(head);
}

void StreamResponder::WriteTokens() {
  thread_local std::string event;
  TokenSource& source = runner_.source();
  // Until the first delivery, which publishes the prefix.
  if (delivered_event_count_ == 0 && !end_offsets_.empty()) {
    UpdateDeliveredCount();
  }
  for (int write_count = 0;
       formatter_->token_count() < source.tokens().size() &&
       formatter_->finish_reason() == FinishReason::kNone &&
       !exchange().IsWriteBlocked();
       ++write_count) {
    if (write_count == kMaxWritesPerTurn) return ScheduleAdvance();
    event.clear();
    formatter_->AppendTokenEvent(source.GetToken(formatter_->token_count()),
                                 event);
    const bool is_last = formatter_->finish_reason() != FinishReason::kNone;
    end_offsets_.push_back(exchange().WriteStream(event, is_last));
  }
  const size_t unsent_count =
      source.tokens().size() - formatter_->token_count();
  if (unsent_count == 0) source.Continue();
  if (unsent_count >= kMaxUnsentTokenCount) source.Pause();
}

void StreamResponder::SendTerminalEvent() {
  const std::optional<ApiError>& error = runner_.error();
  if (!formatter_) {
    if (error) return SendError(*error);
    StartStream();  // The request ended before its first byte.
  }
  std::string events;
  if (error) {
    AppendErrorEvent(*error, events);
  } else {
    formatter_->AppendFinalEvents(runner_.usage(), events);
  }
  exchange().EndStream(events);
}

int StreamResponder::UpdateDeliveredCount() {
  if (!formatter_) return 0;
  if (delivered_event_count_ < end_offsets_.size()) {
    delivered_event_count_ =
        std::ranges::upper_bound(end_offsets_,
                                 exchange().GetDeliveredOffset()) -
        end_offsets_.begin();
    if (delivered_event_count_ > 0) runner_.source().PublishPrefix();
  }
  return runner_.start_position() + delivered_event_count_;
}

void StreamResponder::HandleTick() {
  if (state_ < State::kSettling) runner_.Checkpoint(UpdateDeliveredCount());
}

}  // namespace moeserve
