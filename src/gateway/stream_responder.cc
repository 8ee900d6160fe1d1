#include "gateway/stream_responder.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/latency_limits.h"
#include "gateway/http_responses.h"

namespace moeserve {
namespace {

// Generation pauses when this many tokens wait for a client that is not
// reading.
constexpr size_t kMaxUnsentTokenCount = 128;
// Keeps a backlog from blocking the event loop. After a failover of the ledger,
// hundreds of streams have one, and start in the same handler.
constexpr int kMaxWritesPerTurn = 4;
// A starved gateway defers a token that follows a write within the first
// percentage of the gap limit, and sends it with a later one, or at the second.
constexpr int kMinWriteIntervalPercent = 120;
constexpr int kMaxWriteIntervalPercent = 170;
// Replaces a larger or unknown gap limit, to stay far below kMaxTokenGap.
constexpr Duration kMaxDeferralGapLimit = std::chrono::milliseconds(125);
// Linux delays an acknowledgement by 40 ms on a reused connection.
constexpr Duration kFirstAcknowledgementTimeout =
    std::chrono::milliseconds(100);
// Lets a client detect a lost machine with a short read timeout.
constexpr Duration kKeepAliveInterval = std::chrono::seconds(2);
constexpr std::string_view kKeepAliveComment = ": keep-alive\n\n";

}  // namespace

StreamResponder::StreamResponder(RequestContext& context, Setup setup)
    : Responder(context.event_loop, std::move(setup)),
      context_(context),
      events_(context.metrics.stream_events),
      runner_(*runners().front()),
      keep_alive_timer_(context.event_loop) {}

void StreamResponder::Advance() {
  if (long_event_ && is_backlog_turn()) ContinueLongEvent();
  if (state_ < State::kFlushing) {
    const bool is_ready = !FindError() && ClaimRequests();
    if (is_ready && state_ == State::kStarting) StartStream();
    if (is_ready && !runner_.is_cancel_requested()) {
      if (!DeferTokens()) WriteTokens();
      runner_.RecordWrite(formatter_->token_count());
    }
    if (FindError() || runner_.is_cancel_requested() ||
        (is_ready && formatter_->is_finished())) {
      state_ = State::kFlushing;
      runner_.source().Release();
    }
  }
  if (state_ == State::kFlushing &&
      (GetFlushOffset() == 0 || PollFlush(GetFlushOffset()))) {
    state_ = State::kSettling;
    runner_.Settle(CountDeliveredTokens(), FindError());
    // The first token is billed before the rest of its event.
    if (long_event_ && exchange().IsConnected()) runner_.ReacquireStreamSlot();
  }
  RecordProgress();
  if (long_event_ && CanWrite()) ScheduleAdvance(/*is_backlog=*/true);
  if (state_ == State::kSettling && AreRequestsSettled() &&
      !(long_event_ && exchange().IsConnected())) {
    runner_.source().Release();
    SendTerminalEvent();
    state_ = State::kEnded;
    Finish();
  }
}

uint64_t StreamResponder::GetFlushOffset() const {
  const bool lacks_token =
      long_event_ && runner_.start_position() + delivery_map_.token_count() <
                         formatter_->token_count();
  return lacks_token ? kUnwrittenOffset : delivery_map_.end_offset();
}

// Only an event of several pieces, or a recorded token, takes a backlog turn.
double StreamResponder::GetUnpaidFraction() const {
  const bool has_scored_prompt =
      long_event_ && formatter_->token_count() == 1 &&
      runner_.content().generation.prompt_logprob_count;
  return has_scored_prompt ? 0 : 1;
}

void StreamResponder::HandleTick() { RecordProgress(); }

void StreamResponder::StartStream() {
  state_ = State::kStreaming;
  const RequestContent& content = runner_.content();
  formatter_.emplace(context_.tokenizer, content.generation, content.options,
                     content.header);
  for (int position = 0; position < runner_.start_position(); ++position) {
    formatter_->SkipToken(runner_.source().GetToken(position));
  }
  HttpResponse head{.content_type = "text/event-stream",
                    .headers = MakeHeaders()};
  head.headers.emplace_back("Cache-Control", "no-cache");
  head.headers.emplace_back("X-Accel-Buffering", "no");
  exchange().StartStream(head);
  last_write_time_ = Clock::now();
  ScheduleKeepAlive();
}

// A token only records its time, which keeps timers off its path.
void StreamResponder::ScheduleKeepAlive() {
  keep_alive_timer_.expires_at(last_write_time_ + kKeepAliveInterval);
  keep_alive_timer_.async_wait([this, weak_self = weak_from_this(),
                                write_time = last_write_time_](auto error) {
    if (error || weak_self.expired() || state_ == State::kEnded) return;
    if (last_write_time_ == write_time) {
      if (!exchange().IsWriteBlocked() && !long_event_) {
        exchange().WriteStream(kKeepAliveComment, /*is_urgent=*/false);
      }
      last_write_time_ = Clock::now();
    }
    ScheduleKeepAlive();
  });
}

bool StreamResponder::DeferTokens() {
  if (!context_.is_starved && !deferral_timer_) return false;
  Duration gap_limit = runner_.source().mean_gap_limit();
  if (gap_limit == Duration::zero() || gap_limit > kMaxDeferralGapLimit)
    gap_limit = kMaxDeferralGapLimit;
  const int unwritten_count =
      runner_.deliverable_count() - formatter_->token_count();
  if (unwritten_count <= 0 || unwritten_count >= kMaxWritesPerTurn ||
      runner_.source().is_complete() ||
      Clock::now() >=
          last_token_time_ + gap_limit * kMinWriteIntervalPercent / 100) {
    deferral_timer_.reset();
    return false;
  }
  if (deferral_timer_) return true;
  deferral_timer_.emplace(context_.event_loop)
      .expires_at(last_token_time_ +
                  gap_limit * kMaxWriteIntervalPercent / 100);
  deferral_timer_->async_wait([this, weak_self = weak_from_this()](auto error) {
    if (!error && !weak_self.expired()) AdvanceUnlessFinished();
  });
  return true;
}

// A client that closes with unread data resets the connection, and its pending
// acknowledgement is lost. For the first token, that would make the prompt
// free.
bool StreamResponder::AwaitFirstAcknowledgement() {
  if (formatter_->token_count() != 1 || runner_.start_position() > 0 ||
      runner_.source().is_complete()) {
    return false;
  }
  exchange().Uncork();
  const TimePoint deadline = last_token_time_ + kFirstAcknowledgementTimeout;
  if (CountDeliveredTokens() > 0 || Clock::now() >= deadline) {
    acknowledgement_timer_.reset();
    exchange().Cork();
    return false;
  }
  if (acknowledgement_timer_) return true;
  acknowledgement_timer_.emplace(context_.event_loop).expires_at(deadline);
  acknowledgement_timer_->async_wait(
      [this, weak_self = weak_from_this()](auto error) {
        if (!error && !weak_self.expired()) AdvanceUnlessFinished();
      });
  exchange().WatchDelivery(delivery_map_.end_offset());
  return true;
}

void StreamResponder::WriteTokens() {
  TokenSource& source = runner_.source();
  exchange().Cork();
  size_t byte_count = 0;
  for (int write_count = 0;
       formatter_->token_count() < runner_.deliverable_count() &&
       !formatter_->is_finished() && !long_event_ &&
       !exchange().IsWriteBlocked();
       ++write_count) {
    if (write_count == kMaxWritesPerTurn ||
        byte_count >= exchange().GetMaxPieceSize() / 2) {
      exchange().Uncork();
      return ScheduleAdvance(/*is_backlog=*/formatter_->token_count() <
                             source.recorded_token_count());
    }
    if (AwaitFirstAcknowledgement()) return;
    byte_count += StartEvent();
  }
  exchange().Uncork();
  if (source.tokens().size() > formatter_->token_count()) {
    hold_cause_ = exchange().IsWriteBlocked() || long_event_
                      ? StreamGapCause::kClient
                      : StreamGapCause::kLedger;
  }
  if (source.tokens().size() == formatter_->token_count())
    runner_.ContinueGeneration();
  LimitUnsentTokens();
}

size_t StreamResponder::StartEvent() {
  thread_local LazyText event;
  event.Clear();
  const int position = formatter_->token_count();
  const size_t text_end =
      formatter_->AppendTokenEvent(runner_.source().GetToken(position), event);
  // The first token carries the prompt's cost, so its text alone delivers it.
  event.token_offsets().push_back(position == 0 ? text_end
                                                : event.text().size());
  std::unique_ptr<LongEvent> long_event;
  size_t byte_count = 0;
  if (exchange().ExposesChunks()) {
    long_event = std::make_unique<LongEvent>(LongEvent{.measured_text = event});
    byte_count = MeasurePiece(*long_event);
  }
  if (!long_event || !long_event->measured_text) byte_count = WritePiece(event);
  if (!event.is_read()) {
    long_event_ =
        long_event ? std::move(long_event) : std::make_unique<LongEvent>();
    long_event_->text = std::exchange(event, {});
    exchange().SetPendingByteCount(long_event_->text.text_size());
  }
  RecordTokenWrite(position);
  return byte_count;
}

size_t StreamResponder::MeasurePiece(LongEvent& event) {
  thread_local ResponsePiece piece;
  piece.Clear();
  event.measured_text->Read(exchange().GetMaxPieceSize(), piece);
  event.measured_size += piece.bytes.size();
  if (event.measured_text->is_read()) {
    event.measured_text.reset();
    if (event.measured_size > piece.bytes.size())
      exchange().StartChunk(event.measured_size);
  }
  return piece.bytes.size();
}

size_t StreamResponder::WritePiece(LazyText& event) {
  thread_local ResponsePiece piece;
  piece.Clear();
  event.Read(exchange().GetMaxPieceSize(), piece);
  const bool has_token = !piece.token_offsets.empty();
  const uint64_t offset = exchange().WriteMappedStream(
      piece.bytes, has_token ? piece.token_offsets.front() : piece.bytes.size(),
      /*is_urgent=*/event.is_read() && formatter_->is_finished());
  if (has_token) delivery_map_.AddToken(offset);
  return piece.bytes.size();
}

void StreamResponder::ContinueLongEvent() {
  for (size_t byte_count = 0; CanWrite() && byte_count < kMaxBytesPerTurn;) {
    byte_count += long_event_->measured_text ? MeasurePiece(*long_event_)
                                             : WritePiece(long_event_->text);
    if (!long_event_->text.is_read()) continue;
    long_event_.reset();
    return exchange().SetPendingByteCount(0);
  }
}

// The Generation reports the gaps of tokens that were not held.
void StreamResponder::RecordTokenWrite(int position) {
  last_write_time_ = Clock::now();
  const Duration gap =
      last_write_time_ - std::exchange(last_token_time_, last_write_time_);
  const auto cause = std::exchange(hold_cause_, std::nullopt);
  if (!cause || gap <= kMaxTokenGap || position == runner_.start_position())
    return;
  events_.long_gaps.Record(*cause, "request_id={} position={} gap_ms={:.0f}",
                           runner_.content().header.id, position,
                           ToMilliseconds(gap));
}

void StreamResponder::LimitUnsentTokens() {
  if (runner_.source().tokens().size() - formatter_->token_count() >=
      kMaxUnsentTokenCount) {
    runner_.PauseGeneration();
  }
}

void StreamResponder::SendTerminalEvent() {
  const std::optional<ApiError>& error = runner_.error();
  if (!formatter_) {
    if (error) return SendError(*error);
    StartStream();  // The request ended before its first byte.
  }
  std::string events;
  if (error) {
    if (error->http_status == 429)
      runner_.HandleErrorResponse(MakeErrorResponse(*error));
    formatter_->AppendErrorEvent(*error, events);
  } else {
    formatter_->AppendFinalEvents(runner_.usage(), events);
  }
  exchange().EndStream(events);
}

int StreamResponder::CountDeliveredTokens() {
  if (!formatter_) return 0;
  return runner_.start_position() +
         delivery_map_.CountDeliveredTokens(exchange());
}

void StreamResponder::RecordProgress() {
  if (state_ < State::kSettling) runner_.Checkpoint(CountDeliveredTokens());
}

}  // namespace moeserve
