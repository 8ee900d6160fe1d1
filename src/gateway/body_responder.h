#ifndef MOESERVE_GATEWAY_BODY_RESPONDER_H_
#define MOESERVE_GATEWAY_BODY_RESPONDER_H_

#include <cstdint>
#include <optional>
#include <vector>

#include "gateway/api/body_formatter.h"
#include "gateway/delivery_map.h"
#include "gateway/responder.h"
#include "gateway/response_cost.h"

namespace moeserve {

// Sends the output of one or more prompts as one JSON body. It bills a token
// when the client acknowledges its offset in BodyFormatter. A body of several
// pieces is formatted twice, in backlog turns: for its Content-Length, and as
// fast as the client reads.
class BodyResponder : public Responder {
 public:
  BodyResponder(RequestContext& context, Setup setup);

  void HandleTick() override;

 private:
  enum class State { kGenerating, kMeasuring, kSending, kSettling };

  struct Prompt {
    int token_count = 0;  // In the body.
    DeliveryMap delivery_map;
  };

  void Advance() override;
  double GetUnpaidFraction() const override {
    return cost_.GetUnpaidFraction();
  }

  void StartFormatting();
  // Ends the request at an error or an overdue cancel.
  void EndMeasurementIfInterrupted();
  // Formats pieces for one backlog turn.
  void ContinueFormatting();
  void SendPiece(ResponsePiece& piece);
  void SettleDeliveredCancels();
  int CountDeliveredTokens(size_t runner_index);
  void SettleRequests(const std::optional<ApiError>& error);

  RequestContext& context_;
  State state_ = State::kGenerating;
  std::optional<BodyFormatter> formatter_;  // Until the last piece is sent.
  ResponseCost cost_;
  size_t body_size_ = 0;
  TimePoint state_start_time_;  // Of kMeasuring or kSettling.
  // Of the body, from its first piece on. It is known at the last one.
  std::optional<uint64_t> end_offset_;
  std::optional<ApiError> unsent_error_;  // Sent after the settlement.
  std::vector<Prompt> prompts_;           // For each runner.
  size_t sent_prompt_index_ = 0;          // Of the last token sent.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_RESPONDER_H_
