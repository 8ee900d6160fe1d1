#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_RESPONSE_CHECKER_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_RESPONSE_CHECKER_H_

#include <boost/json/object.hpp>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "bench/request_simulation/history.h"

namespace moeserve::request_simulation {

// Parses and checks one response as the gateway writes it, and fills its
// Attempt.
class ResponseChecker final : public ClientConnection::Listener {
 public:
  // The references must outlive the checker.
  ResponseChecker(Environment& environment, const History& history,
                  const in_memory::Store& store, Attempt& attempt,
                  std::function<void()> on_end)
      : environment_(environment),
        history_(history),
        store_(store),
        attempt_(attempt),
        on_end_(std::move(on_end)) {}

 private:
  void HandleHead(const HttpResponse& head, bool is_stream) override;
  void HandleData(std::string_view data, uint64_t start_offset,
                  bool is_last) override;
  void HandleReceipt(uint64_t offset) override;
  void HandleEnd(const char* cause) override;

  void CheckEvent(const boost::json::object& event, uint64_t end_offset);
  void RecordDone();
  void CheckBillAtDone(int billed_count);
  void CheckBody(std::string_view body);
  // Advances `text_offset` in `body`, and the `position` of the choice's
  // prompt.
  void CheckChoice(const boost::json::object& choice, std::string_view body,
                   size_t& text_offset, int& position);
  void CountResumedFeatures();
  void CheckFinishReason(const boost::json::object& choice, int prompt_index,
                         int token_count);
  // Returns true if the gateway holds a connection with a body of the
  // attempt's array of prompts.
  bool IsSendingArrayBody() const;
  void CheckCancelRecord(const boost::json::object& record);
  void CheckError(const boost::json::object& error);
  bool IsRetryableErrorJustified(const std::string& code) const;
  bool IsFinalErrorJustified(const std::string& code) const;
  // Returns true if the key was revoked, or the tenant suspended, from
  // `start_time` until now.
  bool LacksAccessSince(TimePoint start_time) const;
  const TenantHistory& GetTenant() const {
    return history_.tenants[attempt_.request->plan.tenant_id - 1];
  }
  int GetNextPosition() const {
    return attempt_.start_position + static_cast<int>(attempt_.tokens.size());
  }

  Environment& environment_;
  const History& history_;
  const in_memory::Store& store_;
  Attempt& attempt_;
  const std::function<void()> on_end_;
  bool is_stream_ = false;
  bool has_retry_hint_ = false;
  std::string outcome_;  // Empty until the response has one.
  int ended_choice_count_ = 0;
  boost::json::object usage_;
  std::optional<int> usage_count_;  // The positions that `usage_` bills.
  std::optional<int> billed_count_at_done_;  // When [DONE] was written.
  size_t received_count_ = 0;                // Of Attempt::tokens.
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_RESPONSE_CHECKER_H_
