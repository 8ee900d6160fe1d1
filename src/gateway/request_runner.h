#ifndef MOESERVE_GATEWAY_REQUEST_RUNNER_H_
#define MOESERVE_GATEWAY_REQUEST_RUNNER_H_

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/timer.h"
#include "gateway/request/ownership_machine.h"
#include "gateway/request_admission.h"
#include "gateway/token_source.h"

namespace moeserve {

// One request on one connection. It passes events to an OwnershipMachine, and
// executes the actions on the ledger and the token source. A Responder drives
// it and does the delivery. Must be owned by a shared_ptr.
class RequestRunner : public std::enable_shared_from_this<RequestRunner> {
 public:
  using Phase = ownership::OwnershipMachine::Phase;

  // Takes a stream slot of the tenant's quota.
  RequestRunner(RequestContext& context, const Tenant& tenant);
  ~RequestRunner();

  // `on_change` runs after any change of state that a method did not make
  // itself. It must not destroy the runner.
  void set_on_change(std::function<void()> on_change) {
    on_change_ = std::move(on_change);
  }

  // `on_accept` runs when a new request is sent to the ledger.
  void set_on_accept(std::function<void(int cached_token_count)> on_accept) {
    on_accept_ = std::move(on_accept);
  }

  // The caller's API key, which the ledger checks in a claim.
  void set_key_id(std::string key_id) { key_id_ = std::move(key_id); }

  // As in ownership::PostReceived.
  void set_is_array_prompt(bool is_array_prompt) {
    is_array_prompt_ = is_array_prompt;
  }
  void set_new_request_error(std::optional<ApiError> error) {
    new_request_error_ = std::move(error);
  }

  // Call one of these two. A new request whose key is known to the ledger
  // becomes a resume of that request from position 0.
  void StartNew(RequestContent content, IdempotencyKey idempotency_key,
                TimePoint arrival_time);
  void StartResume(const std::string& request_id, int start_position);

  // Claims the prepared requests of one response: the new ones in one
  // transaction, and then the recorded ones in another. Call it after every
  // change. So concurrent repeats of an array never each win a part of it.
  static void StartClaims(
      std::span<const std::shared_ptr<RequestRunner>> runners);

  // Obtains the grants of a complete body, for all its prompts or none. Call it
  // after every change. Once all runners can deliver, the body counts as sent.
  static void RequestBodyGrants(
      std::span<const std::shared_ptr<RequestRunner>> runners);

  // Renews the grant if the tenant's monthly cap has changed.
  void UpdateTenant(const Tenant& tenant);

  // Stop and restart the generation for a client that is not reading.
  void PauseGeneration();
  void ContinueGeneration();

  // Records that a stream has written `token_count` positions.
  void RecordWrite(int token_count);

  // Records that `delivered_count` tokens have reached the client.
  void Checkpoint(int delivered_count);

  // Call it when the response writes no further token.
  void EndOutput();

  // Counts an unacknowledged response against `max_streams` again.
  void ReacquireStreamSlot();

  // Ends the request in any phase before kSettling. The status is kFailed if
  // `error` is set, and otherwise kCompleted or kCancelled by the token count.
  void Settle(int delivered_count, const std::optional<ApiError>& error);

  // Ends kSettling with `error`. The ledger still tries to commit.
  void StopWaitingForSettlement(const ApiError& error);

  // Call it with the error that the client gets; see PrepareRetry().
  void HandleErrorResponse(const HttpResponse& response) {
    PrepareRetry(context_, MakeAdmissionRequest(), response);
  }

  void HandleNotice(OwnerNotice notice);

  // Runs `task` in its tenant's turn of RequestContext::backlog_queue.
  void AddBacklogTask(std::function<void()> task) {
    context_.backlog_queue->AddTask(std::move(task), tenant_id_);
  }

  TenantId tenant_id() const { return tenant_id_; }
  TokenSource& source() { return source_; }

  // As in OwnershipMachine.
  Phase phase() const { return machine_.GetPhase(); }
  bool is_ending() const { return phase() >= Phase::kSettling; }
  bool is_owner() const { return machine_.IsIn<ownership::Owning>(); }
  bool is_waiting_for_owner() const { return machine_.IsWaitingForOwner(); }
  bool can_deliver() const { return machine_.CanDeliver(); }
  int deliverable_count() const { return machine_.GetDeliverableCount(); }
  const std::optional<ApiError>& error() const { return machine_.error(); }
  bool is_cancel_requested() const { return machine_.is_cancel_requested(); }
  bool is_expired() const { return machine_.is_expired(); }
  bool is_recorded() const { return machine_.is_recorded(); }
  const RequestContent& content() const { return machine_.content(); }
  int start_position() const { return machine_.start_position(); }
  // Valid in kSettled without an error.
  const TokenUsage& usage() const { return machine_.usage(); }

 private:
  void Dispatch(ownership::Event event);
  void DispatchPendingEvents();

  // Returns a callback that dispatches its result as a `Returned` event and
  // calls `on_change_`, unless the runner is gone.
  template <typename Returned>
  auto MakeCallback();

  void Execute(ownership::StartGeneration action);
  void Execute(const ownership::LoadTokens& action);
  void Execute(ownership::AcquireSlots action);
  void Execute(ownership::StartReplay action);
  void Execute(ownership::ReleaseQuota action);
  void Execute(ownership::PublishPrefix action);
  void Execute(ownership::LookUpRequest action);
  void Execute(ownership::ReadRecord action);
  void Execute(ownership::AcceptRequest action);
  void Execute(ownership::TakeOverRequest action);
  void Execute(ownership::WithdrawAccept action);
  void Execute(const ownership::BeginOwnership& action);
  void Execute(const ownership::RenewGrant& action);
  void Execute(ownership::StartGrantDelay action);
  void Execute(const ownership::WriteCheckpoint& action);
  void Execute(const ownership::WriteSettlement& action);
  void Execute(ownership::CountSettlement action);
  void Execute(const ownership::ReportBrokenInvariant& action);

  LedgerCallback<RequestRecord> MakeRecordCallback();
  LedgerCallback<Claim> MakeClaimCallback();
  ownership::OutputChanged MakeOutputEvent() const;
  std::span<const TokenId> GetTokens(int token_count) const;
  void HandleSourceChange();
  void StopNotices();
  bool AcquireSupersededSlot();
  AdmissionRequest MakeAdmissionRequest() const;
  std::optional<RequestVerdict> GetVerdict() const;

  RequestContext& context_;
  const TenantId tenant_id_;
  const int64_t max_streams_;
  wire::TenantReport& tenant_report_;
  TimePoint arrival_time_ = Clock::now();
  std::function<void()> on_change_;
  std::function<void(int cached_token_count)> on_accept_;
  std::string key_id_;
  bool is_array_prompt_ = false;
  std::optional<ApiError> new_request_error_;

  ownership::OwnershipMachine machine_;
  TokenSource source_;
  std::vector<ownership::Event> pending_events_;  // Caused by actions.
  std::optional<Ownership> notified_ownership_;   // In RequestContext::owners.
  bool has_superseded_slot_ = false;
  // If the runner ends first, its lookup keeps a stream slot, so that closed
  // connections cannot fill the ledger's queue.
  std::weak_ptr<std::optional<QuotaReservation>> lookup_slot_;
  int read_count_ = 0;  // Identifies the latest read of the record.
  Timer read_timer_;
  Timer grant_timer_;
};

// Passes a notice of the ledger to the runner that has `ownership`.
void DeliverOwnerNotice(const RequestContext& context,
                        const Ownership& ownership, OwnerNotice notice);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_RUNNER_H_
