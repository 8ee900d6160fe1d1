#ifndef MOESERVE_GATEWAY_BODY_RESPONDER_H_
#define MOESERVE_GATEWAY_BODY_RESPONDER_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/task_pool.h"
#include "gateway/delivery_map.h"
#include "gateway/responder.h"

namespace moeserve {

// Sends the output of one or more prompts as one JSON body. It bills a token
// when the client acknowledges its FormattedBody::token_offsets.
class BodyResponder : public Responder {
 public:
  BodyResponder(RequestContext& context, Setup setup);

  void HandleTick() override;

 private:
  struct Output;
  enum class State { kGenerating, kFormatting, kFlushing, kSettling };

  void Advance() override;
  // Returns true once the body has its memory. Ends the request at a cancel or
  // a timeout.
  bool TryReserveMemory(int64_t byte_count);
  int64_t EstimateSize() const;
  void StartFormatting();
  void TakeFormattedOutput(std::shared_ptr<Output> output);
  void SendBody(Output& output);
  void SettleDeliveredCancels();
  int CountDeliveredTokens(size_t runner_index);
  void SettleRequests(const std::optional<ApiError>& error);

  RequestContext& context_;
  // Formats a large body, which would block the event loop.
  std::optional<TaskPool> formatter_;
  std::shared_ptr<Output> formatted_output_;  // Until it is sent.
  BodyBudget::Reservation memory_{context_.body_budget,
                                  runners().front()->tenant_id()};
  std::optional<int64_t> body_size_;  // Once it has been formatted.
  std::optional<TimePoint> memory_wait_start_time_;
  State state_ = State::kGenerating;
  TimePoint settlement_start_time_;
  std::optional<uint64_t> end_offset_;      // Of the body, once it is sent.
  std::optional<ApiError> unsent_error_;    // Sent after the settlement.
  std::vector<DeliveryMap> delivery_maps_;  // For each runner.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_RESPONDER_H_
