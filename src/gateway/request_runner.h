#ifndef MOESERVE_GATEWAY_REQUEST_RUNNER_H_
#define MOESERVE_GATEWAY_REQUEST_RUNNER_H_

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "gateway/api/error.h"
#include "gateway/request_spending.h"
#include "gateway/token_source.h"

namespace moeserve {

struct IdempotencyKey {
  std::string key;  // Empty means none.
  std::string body_hash;
};

// The ledger side of one request on this gateway: it obtains the right to
// deliver tokens, records the progress, and settles. A Responder drives it and
// does the delivery. Must be owned by a shared_ptr.
class RequestRunner : public std::enable_shared_from_this<RequestRunner> {
 public:
  enum class Phase {
    kPreparing,  // For an admission, or for the tokens up to a resume position.
    kPrepared,   // The ledger is unchanged. Waits for StartClaims().
    kClaiming,   // For the commit, the takeover, or the end of another owner.
    kReady,      // Tokens may be delivered.
    kSettling,
    kSettled,
  };

  // Takes a stream slot of the tenant's quota.
  RequestRunner(RequestContext& context, const Tenant& tenant);
  ~RequestRunner();

  // `on_change` runs after any change of state that a method did not make
  // itself. It must not destroy the runner.
  void set_on_change(std::function<void()> on_change) {
    on_change_ = std::move(on_change);
  }

  // A runner that waits for another owner takes the request back only while
  // `is_client_current` says that its client has acknowledged all bytes.
  void set_client_check(std::function<bool()> is_client_current) {
    is_client_current_ = std::move(is_client_current);
  }

  // `on_accept` runs when a new request is sent to the ledger.
  void set_on_accept(std::function<void(int cached_token_count)> on_accept) {
    on_accept_ = std::move(on_accept);
  }

  // The API key that a new request is recorded with.
  void set_key_id(std::string key_id) { key_id_ = std::move(key_id); }

  // The repeat of an array gets an empty choice for a cancelled prompt, and no
  // error.
  void set_is_array_prompt(bool is_array_prompt) {
    is_array_prompt_ = is_array_prompt;
  }

  // With `error`, StartNew() can only repeat a request whose key is known, and
  // otherwise fails with that error.
  void set_new_request_error(std::optional<ApiError> error) {
    new_request_error_ = std::move(error);
  }

  // Call one of these two. A new request whose key is known to the ledger
  // becomes a resume of that request from position 0.
  void StartNew(RequestContent content, IdempotencyKey idempotency_key,
                TimePoint arrival_time);
  void StartResume(const std::string& request_id, int start_position);

  // Claims the prepared requests of one response in one transaction.
  static void StartClaims(
      std::span<const std::shared_ptr<RequestRunner>> runners);

  // Records that `delivered_count` tokens have reached the client.
  void Checkpoint(int delivered_count);

  // Ends the request in any phase before kSettling. The status is kFailed if
  // `error` is set, and otherwise kCompleted or kCancelled by the token count.
  void Settle(int delivered_count, const std::optional<ApiError>& error);

  // Ends kSettling with `error`. The ledger still tries to commit.
  void StopWaitingForSettlement(const ApiError& error) {
    if (phase_ == Phase::kSettling) Fail(error);
  }

  void HandleNotice(OwnerNotice notice);

  // Runs `task` in its tenant's turn of RequestContext::backlog_queue.
  void AddBacklogTask(std::function<void()> task) {
    context_.backlog_queue->AddTask(std::move(task), tenant_id_);
  }

  TenantId tenant_id() const { return tenant_id_; }
  Phase phase() const { return phase_; }
  bool is_ending() const { return phase_ >= Phase::kSettling; }
  // A whole response needs no ownership once it has had one. Two connections
  // could otherwise each own a part of an array indefinitely.
  bool can_deliver() const {
    return phase_ >= Phase::kReady ||
           (superseded_ownership_ && !content_.options.stream);
  }
  // Why the request cannot continue or, in kSettled, why it has not succeeded.
  const std::optional<ApiError>& error() const { return error_; }
  bool is_cancel_requested() const { return is_cancel_requested_; }
  // True for an array's cancelled prompt whose resume window has passed.
  bool is_expired() const { return is_expired_; }
  // True once the ledger is known to hold the request.
  bool is_recorded() const { return is_recorded_; }
  // Valid from kPrepared.
  const RequestContent& content() const { return content_; }
  int start_position() const { return start_position_; }
  TokenSource& source() { return source_; }
  // Valid in kSettled without an error.
  const TokenUsage& usage() const { return usage_; }

 private:
  // Returns a ledger callback that runs `handler` unless the runner is gone or
  // has ended. An error is stored, except for NotFound if `on_not_found` is
  // set.
  Ledger::Callback<RequestRecord> MakeRecordCallback(
      void (RequestRunner::*handler)(const RequestRecord&),
      std::function<void()> on_not_found = nullptr);
  Ledger::Callback<Claim> MakeClaimCallback(
      void (RequestRunner::*handler)(const Claim&));

  // Returns a callback that passes its result to `callback` as a backlog task
  // if `should_defer` is true for the value, and otherwise at once.
  template <typename Value>
  Ledger::Callback<Value> DeferCallback(Ledger::Callback<Value> callback,
                                        bool (*should_defer)(const Value&));

  // If the runner ends first, the lookup keeps a stream slot, so that closed
  // connections cannot fill the ledger's queue.
  void FindRecord(RequestQuery query, Ledger::Callback<RequestRecord> callback);

  // Reads the record after `delay`, unless the runner is gone by then.
  void ScheduleLookup(Duration delay, Ledger::Callback<RequestRecord> callback);

  // Like FindResumeError(), but applies the cancel of an array's prompt.
  std::optional<ApiError> CheckRecord(const RequestRecord& record);
  void ResumeRecord(const RequestRecord& record);
  void UpdatePreparation();
  void ScheduleReread();
  void SkipRecordedTokens(const RequestRecord& record);
  void HandleSourceChange();
  void StartClaim();
  void HandleClaimError(const absl::Status& status);
  void HandleAcceptance(const Claim& claim);
  void HandleTakeover(const Claim& claim);
  void TakeOwnership(const Ownership& ownership);
  Ownership ReleaseOwnership();
  void SettleSupersededOwnership(int delivered_count);
  void AddSpending(int delivered_count);
  void WaitForOtherOwner();
  void PollOtherOwner();
  void ClaimIfEndedOrStalled(const RequestRecord& record);
  bool ShouldClaimAgain(const RequestRecord& record) const;
  void MarkReady();
  void SendSettlement();
  void HandleSettlement(const absl::StatusOr<Outcome>& outcome);
  void Fail(ApiError error);
  std::optional<RequestVerdict> GetVerdict() const;

  RequestContext& context_;
  const TenantId tenant_id_;
  wire::TenantReport& tenant_report_;
  TimePoint arrival_time_ = Clock::now();
  std::function<void()> on_change_;
  std::function<void(int cached_token_count)> on_accept_;
  std::function<bool()> is_client_current_ = [] { return true; };
  RequestContent content_;
  ResponseHeader new_header_;  // Of StartNew(); a record replaces `content_`.
  std::string key_id_;
  IdempotencyKey idempotency_key_;
  std::optional<ApiError> new_request_error_;
  TokenSource source_;
  int start_position_ = 0;
  std::weak_ptr<std::optional<QuotaReservation>> lookup_slot_;

  Phase phase_ = Phase::kPreparing;
  bool is_array_prompt_ = false;
  bool is_recorded_ = false;
  bool is_claim_requested_ = false;
  bool is_cancel_requested_ = false;
  bool is_expired_ = false;
  std::optional<ApiError> error_;
  // Absent in kReady if the request is completed and is only being read again.
  std::optional<Ownership> ownership_;
  // Kept while the runner waits for another owner, because the client may still
  // acknowledge tokens.
  std::optional<Ownership> superseded_ownership_;
  // The other owner's last recorded position, and when it was first seen.
  size_t other_owner_position_ = 0;
  TimePoint other_owner_progress_time_;
  int checkpoint_count_ = 0;
  std::shared_ptr<RequestSpending> spending_;
  int last_epoch_ = 0;       // Of this runner's latest ownership.
  int delivered_count_ = 0;  // The argument of Settle().
  TokenUsage usage_;         // As last seen in the ledger.
  boost::asio::steady_timer poll_timer_;
};

// Passes a notice of the ledger to the runner that has `ownership`.
void DeliverOwnerNotice(const RequestContext& context,
                        const Ownership& ownership, OwnerNotice notice);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_RUNNER_H_
