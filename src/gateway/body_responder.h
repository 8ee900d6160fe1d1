#ifndef MOESERVE_GATEWAY_BODY_RESPONDER_H_
#define MOESERVE_GATEWAY_BODY_RESPONDER_H_

#include <cstdint>
#include <optional>
#include <vector>

#include "gateway/responder.h"

namespace moeserve {

// Sends the output of one or more prompts as one JSON body. It bills a token
// when its text is acknowledged, and every token with the last byte.
class BodyResponder : public Responder {
 public:
  BodyResponder(RequestContext& context, Setup setup);

  void HandleTick() override;

 private:
  enum class State { kGenerating, kFlushing, kSettling };

  void Advance() override;
  void SendBody();
  int CountDeliveredTokens(size_t runner_index);
  void SettleRequests(const std::optional<ApiError>& error);

  RequestContext& context_;
  State state_ = State::kGenerating;
  int settling_tick_count_ = 0;
  std::optional<uint64_t> end_offset_;    // Of the body, once it is sent.
  std::optional<ApiError> unsent_error_;  // Sent after the settlement.
  std::vector<size_t> text_offsets_;      // In the body, for each runner.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_RESPONDER_H_
