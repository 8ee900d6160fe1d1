#include "gateway/request_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "gateway/quota_responses.h"
#include "gateway/request/ownership_errors.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

// A gateway keeps `max_streams` superseded connections of a tenant without a
// stream slot, and at least this many.
constexpr int64_t kMinSupersededSlotCount = 16;

// Without output, the last token of a prompt has no pass.
std::vector<TokenId> GetPaidPrompt(const GenerationRequest& request) {
  if (!request.needs_model()) return {};
  return {request.prompt.begin(),
          request.prompt.end() - (request.is_prompt_only ? 1 : 0)};
}

}  // namespace

RequestRunner::RequestRunner(RequestContext& context, const Tenant& tenant)
    : context_(context),
      tenant_id_(tenant.id),
      max_streams_(tenant.max_streams),
      tenant_report_(context.metrics.GetTenantReport(tenant)),
      machine_(context.config, tenant),
      source_(context, tenant, machine_.content(),
              [this] { HandleSourceChange(); }),
      read_timer_(context.event_loop),
      grant_timer_(context.event_loop) {
  context_.metrics.streams.Increment();
  context_.metrics.AddStreams(tenant_report_, 1);
}

RequestRunner::~RequestRunner() {
  StopNotices();  // If the process is exiting, the lease will expire.
  if (has_superseded_slot_ && --context_.superseded_counts[tenant_id_] == 0)
    context_.superseded_counts.erase(tenant_id_);
  context_.metrics.streams.Decrement();
  context_.metrics.AddStreams(tenant_report_, -1);
  if (const auto verdict = GetVerdict())
    context_.metrics.RecordVerdict(*verdict);
}

std::optional<RequestVerdict> RequestRunner::GetVerdict() const {
  if (!error() || !IsServiceFault(*error())) return source_.GetLatencyVerdict();
  if (!is_recorded()) return std::nullopt;  // It counts as a refusal.
  return RequestVerdict::kFailed;
}

void RequestRunner::Dispatch(ownership::Event event) {
  for (const auto& action :
       machine_.HandleEvent(std::move(event), Clock::now())) {
    std::visit([this](const auto& value) { Execute(value); }, action);
  }
  DispatchPendingEvents();
}

void RequestRunner::DispatchPendingEvents() {
  for (ownership::Event& event : std::exchange(pending_events_, {}))
    Dispatch(std::move(event));
}

template <typename Returned>
auto RequestRunner::MakeCallback() {
  return [weak_self = weak_from_this()](auto... result) {
    if (const auto self = weak_self.lock()) {
      self->Dispatch(Returned{std::move(result)...});
      self->on_change_();
    }
  };
}

void RequestRunner::StartNew(RequestContent content,
                             IdempotencyKey idempotency_key,
                             TimePoint arrival_time) {
  arrival_time_ = arrival_time;
  Dispatch(ownership::PostReceived{
      std::move(content), std::move(idempotency_key), is_array_prompt_,
      std::move(new_request_error_), context_.ledger.IsCommitStalled()});
  source_.ReserveQuota();
}

void RequestRunner::StartResume(const std::string& request_id,
                                int start_position) {
  Dispatch(ownership::ResumeReceived{request_id, start_position});
}

void RequestRunner::StartClaims(
    std::span<const std::shared_ptr<RequestRunner>> runners) {
  bool has_prepared_request = false;
  bool has_new_request = false;
  for (const auto& runner : runners) {
    const Phase phase = runner->phase();
    if (phase == Phase::kPreparing || phase == Phase::kClaiming) return;
    has_prepared_request |= phase == Phase::kPrepared;
    has_new_request |= phase == Phase::kPrepared && !runner->is_recorded();
  }
  if (!has_prepared_request) return;
  runners.front()->context_.ledger.GroupCalls([runners, has_new_request] {
    for (const auto& runner : runners) {
      if (runner->phase() == Phase::kPrepared &&
          runner->is_recorded() != has_new_request) {
        runner->Dispatch(ownership::ClaimPermitted{});
      }
    }
  });
}

void RequestRunner::RequestBodyGrants(
    std::span<const std::shared_ptr<RequestRunner>> runners) {
  using BodyStatus = ownership::OwnershipMachine::BodyStatus;
  bool needs_grant = false;
  for (const auto& runner : runners) {
    const BodyStatus status = runner->machine_.GetBodyStatus();
    if (status == BodyStatus::kPending) return;
    needs_grant |= status == BodyStatus::kNeedsGrant;
  }
  if (!needs_grant) {
    for (const auto& runner : runners)
      runner->RecordWrite(runner->deliverable_count());
    return;
  }
  runners.front()->context_.ledger.GroupCalls([runners] {
    for (const auto& runner : runners)
      runner->Dispatch(ownership::GrantPermitted{});
  });
}

void RequestRunner::UpdateTenant(const Tenant& tenant) {
  Dispatch(ownership::TenantUpdated{tenant.monthly_expert_calls,
                                    tenant.is_cap_reached});
}

// A follower has a stream slot only while it generates.
void RequestRunner::PauseGeneration() {
  source_.Pause();
  if (machine_.IsReplayingFollower()) source_.Release();
}

void RequestRunner::ContinueGeneration() {
  if (machine_.IsReplayingFollower() && !source_.has_stream_slot()) {
    Execute(ownership::StartReplay{});
    return DispatchPendingEvents();
  }
  source_.Continue();
}

void RequestRunner::RecordWrite(int token_count) {
  Dispatch(ownership::TokensWritten{token_count});
}

void RequestRunner::Checkpoint(int delivered_count) {
  Dispatch(ownership::TokensDelivered{delivered_count});
}

void RequestRunner::EndOutput() { Dispatch(ownership::OutputEnded{}); }

void RequestRunner::ReacquireStreamSlot() {
  if (!has_superseded_slot_) source_.ReacquireStreamSlot();
}

void RequestRunner::Settle(int delivered_count,
                           const std::optional<ApiError>& error) {
  // A refusal costs no quota, even if another prompt of the array caused it.
  if (error && IsServiceFault(*error) && !is_recorded())
    source_.RefundAdmittedCalls();
  Dispatch(ownership::ResponseEnded{delivered_count, error});
  if (const auto slot = lookup_slot_.lock())
    slot->emplace(context_.quotas, tenant_id_);
}

void RequestRunner::StopWaitingForSettlement(const ApiError& error) {
  Dispatch(ownership::SettlementAbandoned{error});
}

void RequestRunner::HandleNotice(OwnerNotice notice) {
  if (notice != OwnerNotice::kCancelRequested) {
    StopNotices();
    has_superseded_slot_ = AcquireSupersededSlot();
  }
  Dispatch(ownership::NoticeReceived{notice, has_superseded_slot_});
  on_change_();
}

// Without a limit, each repeat of one key would add a connection that no quota
// counts.
bool RequestRunner::AcquireSupersededSlot() {
  int64_t& count = context_.superseded_counts[tenant_id_];
  if (max_streams_ != kUnlimited &&
      count >= std::max(max_streams_, kMinSupersededSlotCount)) {
    return false;
  }
  ++count;
  return true;
}

AdmissionRequest RequestRunner::MakeAdmissionRequest() const {
  return {.tenant_id = tenant_id_,
          .stream_count = content().generation.choice_count,
          .resume_id = machine_.is_post() ? "" : content().header.id,
          .idempotency_key = machine_.idempotency_key().key};
}

void RequestRunner::StopNotices() {
  if (const auto ownership = std::exchange(notified_ownership_, std::nullopt))
    context_.owners.erase(std::pair(ownership->request_id, ownership->epoch));
}

ownership::OutputChanged RequestRunner::MakeOutputEvent() const {
  return {static_cast<int>(source_.tokens().size()), source_.is_complete()};
}

std::span<const TokenId> RequestRunner::GetTokens(int token_count) const {
  return std::span(source_.tokens()).first(token_count);
}

void RequestRunner::HandleSourceChange() {
  if (source_.failure().ok()) {
    Dispatch(MakeOutputEvent());
  } else if (source_.has_ledger_failed()) {
    Dispatch(
        ownership::GenerationFailed{ConvertLedgerError(source_.failure())});
  } else {
    Dispatch(ownership::GenerationFailed{MakeUnavailableError(
        source_.cached_token_count() ? "generation_failed" : "overloaded",
        std::string(source_.failure().message()))});
  }
  on_change_();
}

void RequestRunner::Execute(ownership::StartGeneration /*action*/) {
  source_.StartNew(arrival_time_);
}

void RequestRunner::Execute(const ownership::LoadTokens& action) {
  source_.LoadRecordedTokens(action.tokens, action.cached_token_count,
                             start_position());
  pending_events_.emplace_back(MakeOutputEvent());
}

// The slot of the lookup is returned, so that waiting resumes hold none.
void RequestRunner::Execute(ownership::AcquireSlots /*action*/) {
  const AdmissionRequest request = MakeAdmissionRequest();
  if (source_.is_complete() || source_.slot_count() >= request.stream_count) {
    pending_events_.emplace_back(ownership::SlotsAcquired{});
    return;
  }
  source_.Release();
  DecideAdmission(
      context_, request,
      [this, weak_self = weak_from_this()](const QuotaState& state) {
        if (weak_self.expired() || is_ending()) return false;
        const bool is_admitted = state.excess == QuotaState::Excess::kNone;
        if (is_admitted) {
          source_.AcquireSlots(content().generation.choice_count);
          pending_events_.emplace_back(ownership::SlotsAcquired{});
        } else {
          pending_events_.emplace_back(ownership::GenerationFailed{
              MakeQuotaError(machine_.tenant(), state)});
        }
        // The decision may be inside Dispatch(), or in a later handler.
        boost::asio::post(context_.event_loop, [weak_self] {
          if (const auto self = weak_self.lock()) {
            self->DispatchPendingEvents();
            self->on_change_();
          }
        });
        return is_admitted;
      });
}

void RequestRunner::Execute(ownership::StartReplay action) {
  if (source_.is_complete()) return;
  if (action.is_reread && context_.quotas.IsOverStreamLimit(tenant_id_))
    source_.Release();
  if (!source_.has_stream_slot()) {
    // No takeover follows, so it has no claim on another connection's slots.
    if (CheckQuota(context_, {tenant_id_, content().generation.choice_count})
            .excess != QuotaState::Excess::kNone) {
      pending_events_.emplace_back(
          ownership::GenerationFailed{MakeReplayQuotaError()});
      return;
    }
    source_.ReacquireStreamSlot();
  }
  source_.StartReplay();
}

void RequestRunner::Execute(ownership::ReleaseQuota /*action*/) {
  source_.Release();
}

void RequestRunner::Execute(ownership::PublishPrefix action) {
  source_.PublishPrefix(action.billed_token_count);
}

// Recorded tokens are work that no orchestrator paces, so they take turns.
LedgerCallback<RequestRecord> RequestRunner::MakeRecordCallback() {
  const auto dispatch = [this, weak_self = weak_from_this(),
                         read_count = read_count_](auto record) {
    if (weak_self.expired() || read_count != read_count_) return;
    MakeCallback<ownership::RecordReturned>()(std::move(record));
  };
  return [weak_self = weak_from_this(),
          dispatch](absl::StatusOr<RequestRecord> record) {
    const auto self = weak_self.lock();
    if (!self || !record.ok() || record->tokens.empty())
      return dispatch(std::move(record));
    self->AddBacklogTask(std::bind_front(dispatch, std::move(record)));
  };
}

void RequestRunner::Execute(ownership::LookUpRequest /*action*/) {
  const std::string& key = machine_.idempotency_key().key;
  auto slot = std::make_shared<std::optional<QuotaReservation>>();
  lookup_slot_ = slot;
  context_.ledger.FindRequest(
      {.tenant_id = tenant_id_,
       .id = key.empty() ? content().header.id : "",
       .idempotency_key = key,
       .include_payload = true},
      [slot = std::move(slot), callback = MakeRecordCallback()](
          absl::StatusOr<RequestRecord> record) mutable {
        slot = nullptr;
        callback(std::move(record));
      });
}

void RequestRunner::Execute(ownership::ReadRecord action) {
  read_timer_.expires_at(action.time);
  read_timer_.async_wait(
      [weak_self = weak_from_this(),
       read_count = ++read_count_](boost::system::error_code /*error*/) {
        const auto self = weak_self.lock();
        if (!self || read_count != self->read_count_) return;
        self->context_.ledger.FindRequest(
            {.tenant_id = self->tenant_id_, .id = self->content().header.id},
            self->MakeRecordCallback());
      });
}

LedgerCallback<Claim> RequestRunner::MakeClaimCallback() {
  return [weak_self = weak_from_this(),
          dispatch = MakeCallback<ownership::ClaimReturned>(),
          &ledger = context_.ledger](absl::StatusOr<Claim> claim) {
    const auto self = weak_self.lock();
    const bool has_ownership = claim.ok() && claim->ownership;
    if (!self && has_ownership) {
      ledger.Settle(*claim->ownership, {}, ownership::MakeAbandonedSettlement(),
                    nullptr);
    } else if (self && claim.ok() && !has_ownership &&
               !claim->record.tokens.empty()) {
      // An ownership cannot wait, because its notices would be lost.
      self->AddBacklogTask(std::bind_front(dispatch, std::move(claim)));
    } else {
      dispatch(std::move(claim));
    }
  };
}

void RequestRunner::Execute(ownership::AcceptRequest /*action*/) {
  if (on_accept_) on_accept_(*source_.cached_token_count());
  const RequestContent& request = content();
  context_.ledger.Accept(
      {.id = request.header.id,
       .tenant_id = tenant_id_,
       .created_time = request.header.created,
       .idempotency_key = machine_.idempotency_key().key,
       .body_hash = machine_.idempotency_key().body_hash,
       .seed = static_cast<int64_t>(request.generation.sampling.seed),
       .model_fingerprint = context_.config.fingerprint,
       .rates = GetBillingRates(context_.config, request.generation),
       .prompt_token_count = static_cast<int>(request.generation.prompt.size()),
       .cached_token_count = *source_.cached_token_count(),
       .payload = SerializePayload(request),
       .key_id = key_id_,
       .should_retain_output = request.should_retain_output,
       .max_tokens = request.generation.GetMaxPositionCount(),
       .paid_prompt = GetPaidPrompt(request.generation),
       .choice_count = request.generation.is_prompt_only
                           ? 0
                           : request.generation.choice_count},
      MakeClaimCallback());
}

void RequestRunner::Execute(ownership::TakeOverRequest /*action*/) {
  context_.ledger.TakeOver(tenant_id_, content().header.id, key_id_,
                           MakeClaimCallback());
}

void RequestRunner::Execute(ownership::WithdrawAccept /*action*/) {
  context_.ledger.WithdrawAccept(content().header.id);
}

void RequestRunner::Execute(const ownership::BeginOwnership& action) {
  const Ownership& ownership = action.ownership;
  spdlog::debug("claimed request_id={} epoch={}", ownership.request_id,
                ownership.epoch);
  if (action.is_takeover) {
    context_.metrics.resumed_requests.Increment();
  } else {
    context_.metrics.RecordAcceptance(tenant_report_);
  }
  source_.MarkOwned();
  notified_ownership_ = ownership;
  context_.owners[std::pair(ownership.request_id, ownership.epoch)] = this;
}

void RequestRunner::Execute(const ownership::RenewGrant& action) {
  context_.ledger.RenewGrant(
      action.ownership, action.request,
      [weak_self = weak_from_this(),
       dispatch = MakeCallback<ownership::GrantReturned>()](
          absl::StatusOr<Grant> grant) {
        const auto self = weak_self.lock();
        if (self && self->is_owner() && absl::IsAborted(grant.status()))
          return self->HandleNotice(OwnerNotice::kSuperseded);
        dispatch(std::move(grant));
      });
}

void RequestRunner::Execute(ownership::StartGrantDelay action) {
  grant_timer_.expires_at(action.time);
  grant_timer_.async_wait(
      [dispatch = MakeCallback<ownership::GrantDelayElapsed>()](
          boost::system::error_code /*error*/) { dispatch(); });
}

void RequestRunner::Execute(const ownership::WriteCheckpoint& action) {
  std::function<void()> on_commit;
  if (action.should_report_commit) {
    on_commit = std::bind_front(MakeCallback<ownership::PositionCommitted>(),
                                action.token_count);
  }
  context_.ledger.Checkpoint(action.ownership, GetTokens(action.token_count),
                             std::move(on_commit));
}

void RequestRunner::Execute(const ownership::WriteSettlement& action) {
  StopNotices();
  context_.ledger.Settle(
      action.ownership, GetTokens(action.token_count), action.settlement,
      [request_id = action.ownership.request_id,
       dispatch = MakeCallback<ownership::SettlementReturned>()](
          absl::StatusOr<Outcome> outcome) {
        if (!outcome.ok()) {
          spdlog::info("settlement is not confirmed: {}; request_id={}",
                       outcome.status().ToString(), request_id);
        }
        dispatch(std::move(outcome));
      });
}

void RequestRunner::Execute(ownership::CountSettlement action) {
  spdlog::debug("settled request_id={} status={}", content().header.id,
                GetStatusName(action.status));
  context_.metrics.RecordSettlement(tenant_report_, action.status,
                                    action.token_count, action.call_count,
                                    Clock::now() - arrival_time_);
}

void RequestRunner::Execute(const ownership::ReportBrokenInvariant& action) {
  spdlog::error("broken invariant: {}; request_id={}", action.description,
                content().header.id);
}

void DeliverOwnerNotice(const RequestContext& context,
                        const Ownership& ownership, OwnerNotice notice) {
  const auto owner =
      context.owners.find(std::pair(ownership.request_id, ownership.epoch));
  if (owner != context.owners.end()) owner->second->HandleNotice(notice);
}

}  // namespace moeserve
