#ifndef MOESERVE_GATEWAY_STREAM_RESPONDER_H_
#define MOESERVE_GATEWAY_STREAM_RESPONDER_H_

#include <cstdint>
#include <optional>
#include <vector>

#include "base/timer.h"
#include "gateway/responder.h"

namespace moeserve {

// Sends one request as server-sent events, one write for each token. The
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

  void Advance() override;
  void StartStream();
  void WriteTokens();
  void LimitUnsentTokens();
  void ScheduleKeepAlive();
  void RecordProgress();
  void SendTerminalEvent();
  // Returns the number of positions that have reached the client.
  int UpdateDeliveredCount();

  const Tokenizer& tokenizer_;
  RequestRunner& runner_;
  State state_ = State::kStarting;
  std::optional<StreamFormatter> formatter_;  // Set by StartStream().
  // The end offset of each written event, from the start position.
  std::vector<uint64_t> end_offsets_;
  size_t delivered_event_count_ = 0;
  TimePoint last_write_time_;
  Timer keep_alive_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_STREAM_RESPONDER_H_
