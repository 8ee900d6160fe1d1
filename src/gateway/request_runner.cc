#include "gateway/request_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "gateway/request_errors.h"
#include "protocol/session/page_hash.h"

namespace moeserve {
namespace {

constexpr Duration kOwnerPollInterval = std::chrono::milliseconds(200);
// Over two checkpoint intervals, and far below the lease of a dead gateway.
constexpr Duration kOwnerStallTimeout = std::chrono::seconds(2);
constexpr Duration kRereadInterval = std::chrono::seconds(1);
// Decoding fewer tokens is faster than another replay.
constexpr int kMinSkippedTokenCount = 16;
constexpr int kHttpLocked = 423;

Settlement MakeFailedSettlement(const ApiError& error) {
  return {RequestStatus::kFailed, {error.code, error.message}};
}

bool HasRecordedTokens(const RequestRecord& record) {
  return !record.tokens.empty();
}

// A claim with an ownership cannot wait, because its notices would be lost.
bool IsReread(const Claim& claim) {
  return !claim.ownership && HasRecordedTokens(claim.record);
}

// A cancelled prompt ends, and so expires, before the others of its array.
// Requires that `repeat` has the body hash of `record`.
RequestContent RestoreContentFromRepeat(const RequestRecord& record,
                                        RequestContent repeat) {
  repeat.header.id = record.id;
  repeat.header.created = record.created_time;
  repeat.generation.sampling.seed = record.seed;
  return repeat;
}

ApiError MakeRemovedRequestError() {
  return MakeUnavailableError(
      MakeLedgerUnavailableError().code,
      "the ledger no longer has the request, as after a restore");
}

}  // namespace

template <typename Value>
Ledger::Callback<Value> RequestRunner::DeferCallback(
    Ledger::Callback<Value> callback, bool (*should_defer)(const Value&)) {
  return [weak_self = weak_from_this(), callback = std::move(callback),
          should_defer](absl::StatusOr<Value> result) {
    const auto self = weak_self.lock();
    if (!self || !result.ok() || !should_defer(*result))
      return callback(std::move(result));
    self->AddBacklogTask(std::bind_front(callback, std::move(result)));
  };
}

RequestRunner::RequestRunner(RequestContext& context, const Tenant& tenant)
    : context_(context),
      tenant_id_(tenant.id),
      tenant_report_(context.metrics.GetTenantReport(tenant)),
      source_(context, tenant, content_, [this] { HandleSourceChange(); }),
      poll_timer_(context.event_loop) {
  context_.metrics.streams.Increment();
  tenant_report_.set_stream_count(tenant_report_.stream_count() + 1);
}

RequestRunner::~RequestRunner() {
  if (ownership_)
    ReleaseOwnership();  // The process is exiting; the lease will expire.
  context_.metrics.streams.Decrement();
  tenant_report_.set_stream_count(tenant_report_.stream_count() - 1);
  if (const auto verdict = GetVerdict())
    context_.metrics.RecordVerdict(*verdict);
}

std::optional<RequestVerdict> RequestRunner::GetVerdict() const {
  if (!error_ || !IsServiceFault(*error_)) return source_.GetLatencyVerdict();
  if (!is_recorded_) return std::nullopt;  // It counts as a refusal.
  return RequestVerdict::kFailed;
}

void RequestRunner::StartNew(RequestContent content,
                             IdempotencyKey idempotency_key,
                             TimePoint arrival_time) {
  arrival_time_ = arrival_time;
  content_ = std::move(content);
  new_header_ = content_.header;
  idempotency_key_ = std::move(idempotency_key);
  source_.ReserveQuota();
  if (idempotency_key_.key.empty()) return source_.StartNew(arrival_time_);
  // A repeat needs no admission, so that overload cannot refuse it.
  FindRecord(
      {.tenant_id = tenant_id_,
       .idempotency_key = idempotency_key_.key,
       .include_payload = true},
      DeferCallback(MakeRecordCallback(&RequestRunner::ResumeRecord,
                                       [this] {
                                         if (new_request_error_)
                                           return Fail(*new_request_error_);
                                         source_.StartNew(arrival_time_);
                                       }),
                    HasRecordedTokens));
}

void RequestRunner::StartResume(const std::string& request_id,
                                int start_position) {
  start_position_ = start_position;
  FindRecord(
      {.tenant_id = tenant_id_, .id = request_id, .include_payload = true},
      DeferCallback(MakeRecordCallback(&RequestRunner::ResumeRecord),
                    HasRecordedTokens));
}

void RequestRunner::FindRecord(RequestQuery query,
                               Ledger::Callback<RequestRecord> callback) {
  auto slot = std::make_shared<std::optional<QuotaReservation>>();
  lookup_slot_ = slot;
  context_.ledger.FindRequest(
      std::move(query),
      [slot = std::move(slot), callback = std::move(callback)](
          absl::StatusOr<RequestRecord> record) mutable {
        slot = nullptr;
        callback(std::move(record));
      });
}

std::optional<ApiError> RequestRunner::CheckRecord(
    const RequestRecord& record) {
  auto error = FindResumeError(record, context_.config.fingerprint);
  if (!is_array_prompt_ || !error || error->code != kRequestCancelled)
    return error;
  is_cancel_requested_ = true;
  return std::nullopt;
}

void RequestRunner::ResumeRecord(const RequestRecord& record) {
  if (!idempotency_key_.key.empty() &&
      record.body_hash != idempotency_key_.body_hash) {
    return Fail({.http_status = 409,
                 .message = "Idempotency-Key was already used with another "
                            "request body, by request " +
                            record.id,
                 .code = "idempotency_key_reused",
                 .param = "Idempotency-Key"});
  }
  if (auto error = CheckRecord(record)) {
    return Fail(*std::move(error));
  }
  is_expired_ = !record.has_content;
  absl::StatusOr<RequestContent> content =
      is_expired_ ? RestoreContentFromRepeat(record, content_)
                  : RestoreContent(record, context_.config);
  if (!content.ok()) return Fail(ToApiError(content.status()));
  if (start_position_ > content->generation.max_tokens) {
    return Fail(MakePastEndError(start_position_,
                                 record.status == RequestStatus::kCompleted
                                     ? record.usage.completion_tokens
                                     : content->generation.max_tokens));
  }
  content_ = *std::move(content);
  // The previous owner may end before the takeover returns.
  spending_ =
      RequestSpending::AcquireInstance(context_, tenant_id_, content_.header);
  is_recorded_ = true;
  phase_ = Phase::kPreparing;
  error_.reset();  // Of a duplicate generation that lost to this record.
  source_.StartFromRecord(record.tokens, record.cached_token_count,
                          start_position_);
  if (source_.tokens().size() < start_position_) ScheduleReread();
  UpdatePreparation();
}

// The previous owner may still commit the tokens that are being regenerated.
void RequestRunner::ScheduleReread() {
  ScheduleLookup(
      kRereadInterval, [weak_self = weak_from_this()](const auto& record) {
        const auto self = weak_self.lock();
        if (!self || self->phase_ != Phase::kPreparing || self->error_) return;
        if (record.ok()) self->SkipRecordedTokens(*record);
        if (self->phase_ == Phase::kPreparing) self->ScheduleReread();
        self->on_change_();
      });
}

void RequestRunner::SkipRecordedTokens(const RequestRecord& record) {
  if (auto error = FindResumeError(record, context_.config.fingerprint)) {
    return Fail(*std::move(error));
  }
  if (std::min<size_t>(record.tokens.size(), start_position_) <
      source_.tokens().size() + kMinSkippedTokenCount) {
    return;
  }
  source_.StartFromRecord(record.tokens, record.cached_token_count,
                          start_position_);
  UpdatePreparation();
}

// A resume regenerates up to the client's position before it takes over, so an
// invalid position ends no stream and bills nothing.
void RequestRunner::UpdatePreparation() {
  if (source_.tokens().size() < start_position_) {
    if (source_.is_complete()) {
      Fail(MakePastEndError(start_position_, source_.tokens().size()));
    }
    return;
  }
  phase_ = Phase::kPrepared;
  if (is_claim_requested_) StartClaim();
}

void RequestRunner::HandleSourceChange() {
  if (!source_.failure().ok()) {
    Fail(MakeUnavailableError(
        source_.cached_token_count() ? "generation_failed" : "overloaded",
        std::string(source_.failure().message())));
  } else if (phase_ == Phase::kPreparing && !error_) {
    UpdatePreparation();
  }
  on_change_();
}

void RequestRunner::StartClaims(
    std::span<const std::shared_ptr<RequestRunner>> runners) {
  runners.front()->context_.ledger.GroupCalls([runners] {
    for (const auto& runner : runners) {
      if (!runner->is_ending()) runner->StartClaim();
    }
  });
}

void RequestRunner::StartClaim() {
  is_claim_requested_ = true;
  phase_ = Phase::kClaiming;
  if (is_recorded_) {
    return context_.ledger.TakeOver(
        tenant_id_, content_.header.id,
        DeferCallback(MakeClaimCallback(&RequestRunner::HandleTakeover),
                      IsReread));
  }
  if (on_accept_) on_accept_(*source_.cached_token_count());
  context_.ledger.Accept(
      {.id = content_.header.id,
       .tenant_id = tenant_id_,
       .created_time = content_.header.created,
       .idempotency_key = idempotency_key_.key,
       .body_hash = idempotency_key_.body_hash,
       .seed = static_cast<int64_t>(content_.generation.sampling.seed),
       .model_fingerprint = context_.config.fingerprint,
       .layer_count = context_.config.layer_count,
       .prompt_token_count =
           static_cast<int>(content_.generation.prompt.size()),
       .cached_token_count = *source_.cached_token_count(),
       .payload = SerializePayload(content_),
       .key_id = key_id_},
      MakeClaimCallback(&RequestRunner::HandleAcceptance));
}

void RequestRunner::HandleClaimError(const absl::Status& status) {
  if (!absl::IsNotFound(status) || idempotency_key_.key.empty())
    return Fail(ConvertLedgerError(status));
  if (phase_ != Phase::kClaiming || superseded_ownership_)
    return Fail(MakeRemovedRequestError());
  // The first attempt was undone after the lookup, so the repeat replaces it.
  is_recorded_ = false;
  content_.header = new_header_;
  StartClaim();
}

void RequestRunner::HandleAcceptance(const Claim& claim) {
  if (!claim.ownership) return ResumeRecord(claim.record);
  is_recorded_ = true;
  context_.metrics.RecordAcceptance(tenant_report_);
  TakeOwnership(*claim.ownership);
  MarkReady();
}

void RequestRunner::HandleTakeover(const Claim& claim) {
  usage_ = ConvertUsage(claim.record.usage);
  if (claim.ownership) {
    context_.metrics.resumed_requests.Increment();
    TakeOwnership(*claim.ownership);
    AddSpending(claim.record.tokens.size());
    Checkpoint(start_position_);
  } else if (auto error = CheckRecord(claim.record)) {
    return Fail(*std::move(error));
  } else if (claim.record.status != RequestStatus::kCompleted &&
             !is_cancel_requested_) {
    return Fail(MakeSupersededError());
  }
  MarkReady();
}

void RequestRunner::MarkReady() {
  if (phase_ == Phase::kSettling) return SendSettlement();
  phase_ = Phase::kReady;
}

void RequestRunner::TakeOwnership(const Ownership& ownership) {
  spdlog::debug("claimed request_id={} epoch={}", ownership.request_id,
                ownership.epoch);
  SettleSupersededOwnership(checkpoint_count_);
  ownership_ = ownership;
  source_.MarkOwned();
  last_epoch_ = ownership.epoch;
  spending_ =
      RequestSpending::AcquireInstance(context_, tenant_id_, content_.header);
  spending_->SetOwner(last_epoch_, usage_.expert_calls);
  checkpoint_count_ = 0;
  context_.owners[std::pair(ownership.request_id, ownership.epoch)] = this;
}

Ownership RequestRunner::ReleaseOwnership() {
  context_.owners.erase(std::pair(ownership_->request_id, ownership_->epoch));
  return *std::exchange(ownership_, std::nullopt);
}

void RequestRunner::SettleSupersededOwnership(int delivered_count) {
  if (!superseded_ownership_) return;
  context_.ledger.Settle(*std::exchange(superseded_ownership_, std::nullopt),
                         std::span(source_.tokens()).first(delivered_count),
                         MakeFailedSettlement(MakeSupersededError()),
                         [weak_self = weak_from_this(), delivered_count](
                             const absl::StatusOr<Outcome>& outcome) {
                           // Aborted means that the position is committed.
                           const auto self = weak_self.lock();
                           if (self && absl::IsAborted(outcome.status()))
                             self->source_.PublishPrefix(delivered_count);
                         });
}

void RequestRunner::AddSpending(int delivered_count) {
  spending_->RaiseCallCount(
      last_epoch_, CountExpertCalls(context_.config.layer_count,
                                    content_.generation.prompt.size(),
                                    source_.cached_token_count().value_or(0),
                                    delivered_count));
}

void RequestRunner::HandleNotice(OwnerNotice notice) {
  if (notice != OwnerNotice::kCancelRequested)
    spending_->MarkSuperseded(last_epoch_);
  if (notice == OwnerNotice::kRemoved) {
    Fail(MakeRemovedRequestError());
  } else if (notice == OwnerNotice::kCancelRequested) {
    is_cancel_requested_ = true;
    source_.Release();
  } else if (is_array_prompt_ && is_cancel_requested_) {
    return;  // Its cancel has superseded it, and the other prompts continue.
  } else if (idempotency_key_.key.empty() || is_cancel_requested_) {
    ApiError error = MakeSupersededError();
    // A retry of this POST would be billed as a second request, and SDKs that
    // ignore x-should-retry repeat 408, 409, 429 and 5xx.
    if (!new_header_.id.empty() && idempotency_key_.key.empty() &&
        !content_.options.stream) {
      error.http_status = kHttpLocked;
    }
    Fail(std::move(error));
  } else {
    superseded_ownership_ = ReleaseOwnership();
    source_.RefundUnusedCalls();
    phase_ = Phase::kClaiming;
    WaitForOtherOwner();
  }
  on_change_();
}

// Concurrent repeats of an idempotency key would supersede each other
// indefinitely. Instead, the superseded one continues when the other has ended
// or delivers nothing.
void RequestRunner::WaitForOtherOwner() {
  other_owner_progress_time_ = Clock::now();
  PollOtherOwner();
}

void RequestRunner::PollOtherOwner() {
  ScheduleLookup(
      kOwnerPollInterval,
      MakeRecordCallback(&RequestRunner::ClaimIfEndedOrStalled,
                         [this] { Fail(MakeRemovedRequestError()); }));
}

void RequestRunner::ScheduleLookup(Duration delay,
                                   Ledger::Callback<RequestRecord> callback) {
  poll_timer_.expires_after(delay);
  poll_timer_.async_wait(
      [weak_self = weak_from_this(),
       callback = std::move(callback)](boost::system::error_code error) {
        const auto self = weak_self.lock();
        if (!self || error) return;
        self->context_.ledger.FindRequest(
            {.tenant_id = self->tenant_id_, .id = self->content_.header.id},
            callback);
      });
}

void RequestRunner::ClaimIfEndedOrStalled(const RequestRecord& record) {
  if (std::exchange(other_owner_position_, record.tokens.size()) !=
      record.tokens.size()) {
    other_owner_progress_time_ = Clock::now();
  }
  if (!ShouldClaimAgain(record)) return PollOtherOwner();
  context_.ledger.TakeOver(tenant_id_, record.id,
                           MakeClaimCallback(&RequestRunner::HandleTakeover));
}

// A takeover ends a resume, so it must let this connection make progress.
bool RequestRunner::ShouldClaimAgain(const RequestRecord& record) const {
  if (record.status == RequestStatus::kCompleted ||
      record.status == RequestStatus::kCancelled) {
    return true;  // The claim changes no owner.
  }
  const bool is_delivered = phase_ == Phase::kSettling;
  if (!is_delivered && !is_client_current_()) return false;
  const bool has_unsent_tokens =
      content_.options.stream &&
      std::ssize(source_.tokens()) > checkpoint_count_;
  return record.status == RequestStatus::kFailed ||
         (Clock::now() - other_owner_progress_time_ >= kOwnerStallTimeout &&
          (is_delivered || has_unsent_tokens));
}

void RequestRunner::Checkpoint(int delivered_count) {
  const auto& ownership = ownership_ ? ownership_ : superseded_ownership_;
  if (!ownership || delivered_count <= checkpoint_count_) return;
  AddSpending(delivered_count);
  std::function<void()> on_commit;
  const auto count_pages = [this](int token_count) {
    return (content_.generation.prompt.size() + token_count - 1) /
           kHashedPageTokenCount;
  };
  // The first token bills the prompt. Later pages are published as they fill,
  // because a cancel closes the session before the settlement.
  const int previous_count = std::exchange(checkpoint_count_, delivered_count);
  if (previous_count == 0 ||
      count_pages(delivered_count) > count_pages(previous_count)) {
    on_commit = [weak_self = weak_from_this(), delivered_count] {
      if (const auto self = weak_self.lock()) {
        self->source_.PublishPrefix(delivered_count);
      }
    };
  }
  context_.ledger.Checkpoint(*ownership,
                             std::span(source_.tokens()).first(delivered_count),
                             std::move(on_commit));
}

void RequestRunner::Settle(int delivered_count,
                           const std::optional<ApiError>& error) {
  const bool is_claiming = phase_ == Phase::kClaiming && !error_;
  // The client gets this error as a refusal.
  if (phase_ == Phase::kClaiming && !is_recorded_ && error &&
      error->code != MakeDisconnectError().code) {
    context_.ledger.WithdrawAccept(content_.header.id);
  }
  // The client has resumed past these tokens, and its retry can skip them.
  if (is_recorded_ && phase_ < Phase::kReady && start_position_ > 0 && error &&
      error->retryable) {
    const std::span tokens(source_.tokens());
    context_.ledger.RaisePosition(
        content_.header.id,
        tokens.first(std::min<size_t>(tokens.size(), start_position_)));
  }
  phase_ = Phase::kSettling;
  delivered_count_ = delivered_count;
  error_ = error;
  source_.Release();
  if (const auto slot = lookup_slot_.lock())
    slot->emplace(context_.quotas, tenant_id_);
  SettleSupersededOwnership(delivered_count);
  // A complete delivery is billed when the claim in progress returns.
  if (error_ || !is_claiming) SendSettlement();
}

void RequestRunner::SendSettlement() {
  if (!ownership_) {
    // Another connection may have completed the request.
    source_.PublishPrefix(
        std::min<int>(delivered_count_, usage_.completion_tokens));
    phase_ = Phase::kSettled;
    return;
  }
  AddSpending(delivered_count_);
  Settlement settlement;
  if (source_.is_complete() && delivered_count_ == source_.tokens().size()) {
    error_.reset();  // The last token was delivered first.
  } else if (error_) {
    settlement = MakeFailedSettlement(*error_);
  } else {
    settlement.status = RequestStatus::kCancelled;
  }
  context_.ledger.Settle(
      ReleaseOwnership(), std::span(source_.tokens()).first(delivered_count_),
      std::move(settlement),
      [weak_self = weak_from_this()](const absl::StatusOr<Outcome>& outcome) {
        if (const auto self = weak_self.lock()) {
          self->HandleSettlement(outcome);
          self->on_change_();
        }
      });
}

void RequestRunner::HandleSettlement(const absl::StatusOr<Outcome>& outcome) {
  if (absl::IsAborted(outcome.status())) {
    spending_->MarkSuperseded(last_epoch_);
    source_.PublishPrefix(delivered_count_);
  }
  if (absl::IsAborted(outcome.status()) && !error_ && !is_cancel_requested_ &&
      !idempotency_key_.key.empty()) {
    return WaitForOtherOwner();
  }
  phase_ = Phase::kSettled;
  if (absl::IsAborted(outcome.status()) && is_array_prompt_ &&
      is_cancel_requested_) {
    return;
  }
  if (!outcome.ok()) {
    spdlog::info("settlement is not confirmed: {}; request_id={}",
                 outcome.status().ToString(), content_.header.id);
    if (!error_) error_ = ConvertLedgerError(outcome.status());
    return;
  }
  spending_->MarkSettled(last_epoch_);
  spdlog::debug("settled request_id={} status={}", content_.header.id,
                GetStatusName(outcome->status));
  if (outcome->status == RequestStatus::kCancelled) error_.reset();
  source_.PublishPrefix(outcome->usage.completion_tokens);
  const TokenUsage previous_usage =
      std::exchange(usage_, ConvertUsage(outcome->usage));
  context_.metrics.RecordSettlement(
      tenant_report_, outcome->status,
      usage_.completion_tokens - previous_usage.completion_tokens,
      usage_.expert_calls - previous_usage.expert_calls,
      Clock::now() - arrival_time_);
}

Ledger::Callback<RequestRecord> RequestRunner::MakeRecordCallback(
    void (RequestRunner::*handler)(const RequestRecord&),
    std::function<void()> on_not_found) {
  return [weak_self = weak_from_this(), handler,
          on_not_found = std::move(on_not_found)](
             const absl::StatusOr<RequestRecord>& record) {
    const auto self = weak_self.lock();
    if (!self || self->phase_ == Phase::kSettled) return;
    if (record.ok()) {
      (*self.*handler)(*record);
    } else if (on_not_found && absl::IsNotFound(record.status())) {
      on_not_found();
    } else {
      self->Fail(ConvertLedgerError(record.status()));
    }
    self->on_change_();
  };
}

Ledger::Callback<Claim> RequestRunner::MakeClaimCallback(
    void (RequestRunner::*handler)(const Claim&)) {
  return [weak_self = weak_from_this(), handler,
          &ledger = context_.ledger](const absl::StatusOr<Claim>& claim) {
    const auto self = weak_self.lock();
    if (self && self->phase_ != Phase::kSettled) {
      if (claim.ok()) {
        (*self.*handler)(*claim);
      } else {
        self->HandleClaimError(claim.status());
      }
      self->on_change_();
    } else if (claim.ok() && claim->ownership) {
      ledger.Settle(*claim->ownership, {},
                    MakeFailedSettlement(MakeDisconnectError()), nullptr);
    }
  };
}

void RequestRunner::Fail(ApiError error) {
  if (!error_) error_ = std::move(error);
  if (phase_ == Phase::kSettling) phase_ = Phase::kSettled;
}

void DeliverOwnerNotice(const RequestContext& context,
                        const Ownership& ownership, OwnerNotice notice) {
  const auto owner =
      context.owners.find(std::pair(ownership.request_id, ownership.epoch));
  if (owner != context.owners.end()) owner->second->HandleNotice(notice);
}

}  // namespace moeserve
