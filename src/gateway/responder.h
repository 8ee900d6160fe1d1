#ifndef MOESERVE_GATEWAY_RESPONDER_H_
#define MOESERVE_GATEWAY_RESPONDER_H_

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/timer.h"
#include "gateway/request_runner.h"
#include "net/http/exchange.h"

namespace moeserve {

// Delivers the output of RequestRunners over one HTTP exchange. It is level
// triggered: every event calls Advance(), which acts on the current state.
// Must be owned by a shared_ptr.
class Responder : private HttpExchange::Observer,
                  public std::enable_shared_from_this<Responder> {
 public:
  struct Setup {
    std::shared_ptr<HttpExchange> exchange;
    // One for each prompt. The responder is created before they are started.
    std::vector<std::shared_ptr<RequestRunner>> runners;
    std::string key_hash;  // Of the caller's API key.
    HttpHeaders headers;   // Of any response.
    // Runs for an error response to a request that the ledger does not hold.
    std::function<void(int http_status)> on_refusal;
    // Counts work that no quota pays for against the tenant.
    // A negative time is a refund.
    std::function<void(Duration cpu_time)> charge_cpu_time;
    // Runs when an unacknowledged response takes its stream slots again.
    std::function<void(Responder&)> on_flush_timeout;
    // Runs once. It must not destroy the responder before it returns.
    std::function<void(Responder&)> on_finish;
  };

  Responder(const Responder&) = delete;
  Responder& operator=(const Responder&) = delete;
  ~Responder() override = default;

  // Call it at the checkpoint interval.
  virtual void HandleTick() = 0;

  // Ends the request early, with `error`. Unless
  // `should_wait_for_ledger`, that includes a wait for the settlement.
  void Interrupt(const ApiError& error, bool should_wait_for_ledger);

  // Call it whenever the tenant's monthly cap may have changed.
  void UpdateTenant(const Tenant& tenant);

  // Frees the slots that `on_flush_timeout` reported, if the client has
  // acknowledged the response since the last poll. Costs a system call.
  void ReleaseSlotsIfDelivered();

  // Calls TokenSource::OfferSlotToResumes() for those slots.
  void OfferSlotsToResumes();

  // Charges `cpu_time` now, ahead of the formatting that it estimates. What
  // that does not use is refunded.
  void ReserveCpuTime(Duration cpu_time);

  const std::string& key_hash() const { return setup_.key_hash; }

 protected:
  // Stands for an offset until the bytes before it are written.
  static constexpr uint64_t kUnwrittenOffset = UINT64_MAX;
  // Formatting and sending them takes under 1 ms.
  static constexpr size_t kMaxBytesPerTurn = 128 << 10;

  Responder(boost::asio::io_context& event_loop, Setup setup);

  virtual void Advance() = 0;

  // Returns the part of the next formatting that no quota pays for.
  virtual double GetUnpaidFraction() const = 0;

  void AdvanceUnlessFinished() {
    if (!is_finished_) Advance();
  }

  // Calls Advance() from the event loop, or for work that no orchestrator
  // paces, in the tenant's turn of the backlog queue.
  void ScheduleAdvance(bool is_backlog);
  bool is_backlog_turn() const { return is_backlog_turn_; }

  // Runs `work`, and counts its unpaid part against the tenant.
  void RunCharged(absl::FunctionRef<void()> work);

  bool CanWrite() const {
    return exchange().IsConnected() && !exchange().IsWriteBlocked();
  }

  // Claims the requests once all are prepared, so that the ledger records all
  // prompts or none, and obtains a body's grants. Returns true if all runners
  // can deliver.
  bool ClaimRequests();

  // Returns a runner's error, the interruption, or else the disconnect.
  std::optional<ApiError> FindError() const;

  // Returns true if the client has acknowledged `end_offset` or disconnected.
  // Otherwise Advance() runs when that changes. Call it after the last token,
  // once the sources are released. A later call may replace kUnwrittenOffset.
  bool PollFlush(uint64_t end_offset);

  // Returns true if a runner is cancelled and has not begun to settle.
  bool HasPendingCancel() const;

  // Returns true if there is such a cancel, and no other runner continues.
  bool AreRequestsCancelled() const;

  // Returns true if all runners have settled.
  bool AreRequestsSettled() const;

  HttpHeaders MakeHeaders() const;
  void SendError(const ApiError& error);

  // Lets the connection serve its next request. exchange() is then invalid.
  void ReleaseExchange() { setup_.exchange.reset(); }
  void Finish();

  HttpExchange& exchange() const { return *setup_.exchange; }
  const std::vector<std::shared_ptr<RequestRunner>>& runners() const {
    return setup_.runners;
  }

 private:
  void HandleDisconnect() override { AdvanceUnlessFinished(); }
  void HandleWritable() override { AdvanceUnlessFinished(); }
  void HandleDelivery() override { AdvanceUnlessFinished(); }

  void StartFlushTimer(Duration timeout, void (Responder::*handler)());
  void HandleFlushTimeout();
  void MarkFlushOverdue();

  boost::asio::io_context& event_loop_;
  Setup setup_;
  bool is_finished_ = false;
  bool is_advance_scheduled_ = false;
  bool is_backlog_turn_ = false;
  Duration reserved_cpu_time_{};  // Charged, and not yet used.
  std::optional<Timer> flush_timer_;
  uint64_t flush_end_offset_ = 0;
  bool is_flush_overdue_ = false;
  std::optional<ApiError> interruption_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_RESPONDER_H_
