#ifndef MOESERVE_GATEWAY_STREAM_RESPONDER_H_
#define MOESERVE_GATEWAY_STREAM_RESPONDER_H_

#include <memory>
#include <optional>

#include "base/timer.h"
#include "gateway/delivery_map.h"
#include "gateway/responder.h"

namespace moeserve {

// Sends one request as server-sent events, one event for each token. The
// terminal event follows the acknowledgement of all tokens and the settlement.
class StreamResponder : public Responder {
 public:
  StreamResponder(RequestContext& context, Setup setup);

  void HandleTick() override;

 private:
  enum class State {
    kStarting,   // No byte has been sent.
    kStreaming,  // Tokens are written as they arrive.
    kFlushing,   // No more tokens; waits for their acknowledgement.
    kSettling,
    kEnded,
  };

  // An event of several pieces, until its last is written.
  struct LongEvent {
    LazyText text;
    // If the exchange exposes chunks, a copy is read first, for the size.
    std::optional<LazyText> measured_text;
    size_t measured_size = 0;
  };

  void Advance() override;
  double GetUnpaidFraction() const override;
  void StartStream();
  // Returns true if the unwritten tokens should wait for a further one.
  // Advance() then runs at their deadline.
  bool DeferTokens();
  // Returns true, and uncorks the exchange, if the second token must wait for
  // the acknowledgement of the first. Advance() runs when that wait ends.
  bool AwaitFirstAcknowledgement();
  void WriteTokens();
  // Formats the next token's event, and writes its first piece. These two
  // return the size of their piece.
  size_t StartEvent();
  size_t WritePiece(LazyText& event);
  // Writes more of `long_event_`, for one backlog turn.
  void ContinueLongEvent();
  size_t MeasurePiece(LongEvent& event);
  // Returns the offset that delivers all formatted tokens, or 0 without any.
  uint64_t GetFlushOffset() const;
  void RecordTokenWrite(int position);
  void LimitUnsentTokens();
  void ScheduleKeepAlive();
  void RecordProgress();
  void SendTerminalEvent();
  // Returns the number of positions that have reached the client.
  int CountDeliveredTokens();

  const RequestContext& context_;
  StreamEvents& events_;
  RequestRunner& runner_;
  State state_ = State::kStarting;
  std::optional<StreamFormatter> formatter_;  // Set by StartStream().
  DeliveryMap delivery_map_;                  // From the start position.
  std::unique_ptr<LongEvent> long_event_;
  TimePoint last_write_time_;
  TimePoint last_token_time_;
  // Set if the next token could not be written when it was due.
  std::optional<StreamGapCause> hold_cause_;
  Timer keep_alive_timer_;
  std::optional<Timer> acknowledgement_timer_;
  std::optional<Timer> deferral_timer_;  // Set while tokens are deferred.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_STREAM_RESPONDER_H_
