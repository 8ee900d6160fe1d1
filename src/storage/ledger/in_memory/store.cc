#include "storage/ledger/in_memory/store.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve::in_memory {
namespace {

constexpr Duration kSupersededOwnerTimeout = std::chrono::seconds(5);

absl::Status MakeNotFoundError() {
  return absl::NotFoundError("no such request");
}

Usage GetBilledUsage(const RequestRow& row) {
  if (!row.billed_token_count) return {};
  return {.requests = 1,
          .prompt_tokens = row.request.prompt_token_count,
          .cached_tokens = row.request.cached_token_count,
          .completion_tokens =
              row.request.rates.CountCompletionTokens(*row.billed_token_count),
          .expert_calls = row.CountCalls(*row.billed_token_count)};
}

RequestRecord MakeRecord(const RequestRow& row, bool include_payload) {
  const NewRequest& request = row.request;
  return {.id = request.id,
          .tenant_id = request.tenant_id,
          .created_time = request.created_time,
          .body_hash = request.body_hash,
          .seed = request.seed,
          .model_fingerprint = request.model_fingerprint,
          .prompt_token_count = request.prompt_token_count,
          .cached_token_count = request.cached_token_count,
          .status = row.status,
          .error = row.error,
          .usage = GetBilledUsage(row),
          .has_content = true,
          .is_cancel_requested =
              row.is_cancel_requested && row.status == RequestStatus::kRunning,
          .tokens = row.tokens,
          .payload = include_payload ? request.payload : ""};
}

bool IsRunningOrFailed(const RequestRow& row) {
  return row.status == RequestStatus::kRunning ||
         row.status == RequestStatus::kFailed;
}

void MarkRunning(RequestRow& row) {
  row.has_ended = false;
  row.status = RequestStatus::kRunning;
  row.error = {};
}

void AppendTokens(RequestRow& row, const Progress& progress) {
  if (progress.tokens.size() > row.tokens.size()) {
    row.tokens.insert(row.tokens.end(),
                      progress.tokens.begin() + std::ssize(row.tokens),
                      progress.tokens.end());
  }
  row.reported_token_count =
      std::max(row.reported_token_count, progress.token_count);
}

}  // namespace

RequestRow* Store::FindRow(const std::string& request_id) {
  const auto row = std::ranges::find_if(requests_, [&](const RequestRow& row) {
    return row.request.id == request_id;
  });
  return row == requests_.end() ? nullptr : &*row;
}

RequestRow* Store::FindRow(const RequestQuery& query) {
  for (RequestRow& row : requests_) {
    if (row.request.tenant_id != query.tenant_id) continue;
    if (query.id.empty()
            ? !query.idempotency_key.empty() &&
                  row.request.idempotency_key == query.idempotency_key
            : row.request.id == query.id) {
      return &row;
    }
  }
  return nullptr;
}

std::vector<absl::StatusOr<Claim>> Store::AcceptRequests(
    std::span<const AcceptItem> items) {
  std::vector<absl::StatusOr<Claim>> claims;
  std::map<TenantId, std::optional<GrantDenial>> denials;
  for (const AcceptItem& item : items)
    claims.push_back(AcceptRequest(item, denials));
  return claims;
}

absl::StatusOr<Claim> Store::AcceptRequest(
    const AcceptItem& item,
    std::map<TenantId, std::optional<GrantDenial>>& denials) {
  const NewRequest& request = item.request;
  RETURN_IF_ERROR(tenants_.CheckAccess(request.tenant_id, request.key_id));
  if (const RequestRow* earlier =
          FindRow({.tenant_id = request.tenant_id,
                   .idempotency_key = request.idempotency_key})) {
    return Claim{.record = MakeRecord(*earlier, /*include_payload=*/true)};
  }
  RequestRow& row = requests_.emplace_back(
      RequestRow{request, item.claim_id, item.claim_id.lease_id});
  Claim claim{.ownership = Ownership{request.id, 1}};
  claim.grant = budgets_.OpenGrant(row);
  if (claim.grant.token_count == kUnlimitedGrant || is_budget_locked_)
    return claim;
  const GrantItem grant_item{&row, 1, request.max_tokens};
  const GrantDenial denial = budgets_.RaiseGrants({&grant_item, 1});
  claim.grant = budgets_.OpenGrant(row);
  // The tenant's first accept decides for all.
  const std::optional<GrantDenial> tenant_denial =
      denials
          .try_emplace(request.tenant_id, claim.grant.token_count == 0
                                              ? std::optional(denial)
                                              : std::nullopt)
          .first->second;
  if (!tenant_denial) return claim;
  requests_.pop_back();
  return Claim{.grant = {0, tenant_denial}};
}

std::vector<absl::StatusOr<Grant>> Store::RenewGrants(
    std::span<const RenewalItem> items) {
  std::vector<RequestRow*> rows;
  std::map<int64_t, std::vector<GrantItem>> deliveries;
  for (const auto& [ownership, request, delivery_number] : items) {
    RequestRow* row = FindRow(ownership.request_id);
    if (row != nullptr && (row->epoch != ownership.epoch || !row->lease_id)) {
      if (const auto grant = row->grants.find(ownership.epoch);
          grant != row->grants.end()) {
        int& token_count = grant->second.token_count;
        token_count = std::min(token_count, request.sent_token_count);
      }
      row = nullptr;
    }
    rows.push_back(row);
    if (row == nullptr ||
        budgets_.OpenGrant(*row).token_count == kUnlimitedGrant) {
      continue;
    }
    budgets_.LowerGrant(*row, request);
    deliveries[delivery_number].push_back(
        {row, request.required_token_count, request.max_token_count});
  }
  std::map<int64_t, GrantDenial> denials;
  for (const auto& [number, delivery] : deliveries) {
    denials[number] = is_budget_locked_ ? GrantDenial::kCapReserved
                                        : budgets_.RaiseGrants(delivery);
  }
  std::vector<absl::StatusOr<Grant>> grants;
  for (size_t index = 0; index < items.size(); ++index) {
    if (rows[index] == nullptr) {
      grants.emplace_back(absl::AbortedError("the ownership has ended"));
      continue;
    }
    Grant grant = budgets_.OpenGrant(*rows[index]);
    if (grant.token_count < items[index].request.required_token_count)
      grant.denial = denials.at(items[index].delivery_number);
    grants.emplace_back(grant);
  }
  return grants;
}

absl::StatusOr<Claim> Store::TakeOverRequest(const TakeoverItem& item) {
  RequestRow* row =
      FindRow({.tenant_id = item.tenant_id, .id = item.request_id});
  if (row == nullptr) return MakeNotFoundError();
  RETURN_IF_ERROR(tenants_.CheckAccess(item.tenant_id, item.key_id));
  Claim claim;
  if (IsRunningOrFailed(*row) && !row->is_cancel_requested) {
    SupersedeOwner(*row);
    row->lease_id = item.claim_id.lease_id;
    row->claim_id = item.claim_id;
    MarkRunning(*row);
    claim.ownership = {item.request_id, row->epoch};
    claim.grant = budgets_.OpenGrant(*row);
  }
  claim.record = MakeRecord(*row, /*include_payload=*/false);
  return claim;
}

void Store::ReleaseClaim(const Undo& undo) {
  RequestRow* row = FindRow(undo.request_id);
  if (row == nullptr) return;
  std::erase_if(row->grants, [&undo](const auto& entry) {
    return entry.second.claim_id == undo.claim_id;
  });
  if (row->claim_id == undo.claim_id && row->lease_id) {
    if (row->epoch == 1 && !row->is_cancel_requested) {
      requests_.remove_if(
          [row](const RequestRow& other) { return &other == row; });
      return;
    }
    EndWithoutOwner(*row);
    row->lease_id.reset();
  }
  std::erase_if(row->superseded_owners, [&undo](const auto& owner) {
    return owner.second == undo.claim_id;
  });
}

void Store::NotifyOwner(const RequestRow& row, OwnerNotice kind) {
  if (row.lease_id)
    leases_.AddNotice(*row.lease_id, {{row.request.id, row.epoch}, kind});
}

void Store::SupersedeOwner(RequestRow& row) {
  NotifyOwner(row, OwnerNotice::kSuperseded);
  if (row.lease_id) row.superseded_owners[row.epoch] = row.claim_id;
  ++row.epoch;
  row.lease_id.reset();
}

bool Store::IsUsageFinal(const RequestRow& row) const {
  if (row.status != RequestStatus::kCancelled)
    return row.status == RequestStatus::kCompleted;
  return std::ranges::all_of(row.superseded_owners, [this](const auto& owner) {
    return leases_.IsReplayed(owner.second.lease_id);
  });
}

void Store::BillRequest(RequestRow& row, RequestStatus status,
                        RequestError error) {
  if (row.status == RequestStatus::kCompleted) {
    status = RequestStatus::kCompleted;
  } else if (status == RequestStatus::kFailed && row.is_cancel_requested) {
    status = RequestStatus::kCancelled;
  }
  row.status = status;
  row.error =
      status == RequestStatus::kFailed ? std::move(error) : RequestError();
  row.posted_calls[budgets_.GetPostingMonth(row)] +=
      row.CountCalls(row.CountRecordedTokens()) -
      row.CountCalls(row.billed_token_count.value_or(0));
  row.billed_token_count = row.CountRecordedTokens();
}

void Store::EndWithoutOwner(RequestRow& row) {
  row.has_ended = true;
  if (row.is_cancel_requested) SupersedeOwner(row);
  BillRequest(
      row, RequestStatus::kFailed,
      {"gateway_lost", "the gateway of this request stopped responding"});
}

void Store::RecordDelivery(RequestRow& row, const Progress& progress) {
  AppendTokens(row, progress);
  if (progress.settlement &&
      progress.settlement->status == RequestStatus::kCompleted &&
      !row.is_cancel_requested && row.status != RequestStatus::kCancelled) {
    BillRequest(row, RequestStatus::kCompleted, {});
  } else if (row.has_ended) {
    BillRequest(row, row.status, row.error);
  }
}

std::optional<Outcome> Store::RecordProgress(const Progress& progress) {
  const int epoch = progress.ownership.epoch;
  RequestRow* row = FindRow(progress.ownership.request_id);
  if (row == nullptr) return std::nullopt;
  if (progress.settlement) row->grants.erase(epoch);
  if (epoch != row->epoch || !row->lease_id) {
    RecordDelivery(*row, progress);
    if (progress.settlement) row->superseded_owners.erase(epoch);
  } else if (progress.settlement) {
    AppendTokens(*row, progress);
    row->lease_id.reset();
    row->has_ended = true;
    BillRequest(*row, progress.settlement->status, progress.settlement->error);
  } else {
    AppendTokens(*row, progress);
    if (row->has_ended) EndWithoutOwner(*row);
  }
  if (!progress.settlement || epoch != row->epoch) return std::nullopt;
  return Outcome{row->status, GetBilledUsage(*row)};
}

void Store::ReplayProgress(const Progress& progress) {
  if (progress.settlement) {
    RecordProgress(progress);
  } else if (RequestRow* row = FindRow(progress.ownership.request_id)) {
    const auto grant = row->grants.find(progress.ownership.epoch);
    if (grant != row->grants.end()) grant->second.token_count = 0;
    RecordDelivery(*row, progress);
  }
}

absl::StatusOr<RequestRecord> Store::CancelRequest(
    TenantId tenant_id, const std::string& request_id, bool can_supersede) {
  RequestRow* row = FindRow({.tenant_id = tenant_id, .id = request_id});
  if (row == nullptr) return MakeNotFoundError();
  if (IsRunningOrFailed(*row)) {
    // An owner that has come back after its lease expired can still settle.
    if (row->lease_id && leases_.IsRecentlyRenewed(*row->lease_id))
      MarkRunning(*row);
    if (!std::exchange(row->is_cancel_requested, true))
      NotifyOwner(*row, OwnerNotice::kCancelRequested);
    if (row->has_ended || (can_supersede && leases_.IsSilent(*row->lease_id)))
      EndWithoutOwner(*row);
  }
  RequestRecord record = MakeRecord(*row, /*include_payload=*/false);
  record.tokens.clear();
  record.is_usage_final = IsUsageFinal(*row);
  if (row->status == RequestStatus::kCancelled && !can_supersede) {
    record.is_cancel_requested =
        std::ranges::any_of(row->superseded_owners, [this](const auto& owner) {
          return !leases_.IsExpired(owner.second.lease_id,
                                    kSupersededOwnerTimeout);
        });
  }
  return record;
}

absl::StatusOr<RequestRecord> Store::FindRequest(const RequestQuery& query) {
  const RequestRow* row = FindRow(query);
  if (row == nullptr) return MakeNotFoundError();
  RequestRecord record = MakeRecord(*row, query.include_payload);
  if (!query.include_tokens) record.tokens.clear();
  record.is_usage_final = IsUsageFinal(*row);
  return record;
}

absl::StatusOr<std::vector<PrefixMatch>> Store::MatchPrompt(
    const PrefixQuery& query) {
  std::vector<PrefixMatch> matches;
  for (const RequestRow& row : requests_) {
    const NewRequest& request = row.request;
    if (request.tenant_id != query.tenant_id || request.paid_prompt.empty() ||
        request.model_fingerprint != query.model_fingerprint) {
      continue;
    }
    std::vector<TokenId> history = request.paid_prompt;
    const int prompt_count = static_cast<int>(history.size());
    if (request.choice_count == 1)
      history.insert(history.end(), row.tokens.begin(), row.tokens.end());
    const int matched_count = static_cast<int>(
        std::ranges::mismatch(history, query.prompt).in1 - history.begin());
    PrefixMatch match{prompt_count, matched_count, row.CountRecordedTokens()};
    if (matched_count < prompt_count - CountSuffixTokens(prompt_count)) {
      match.matched_token_count -= matched_count % kPrefixPageTokenCount;
      match.prompt_token_count = match.matched_token_count;
      if (match.matched_token_count == 0) continue;
      if (match.recorded_token_count == 0) {
        if (row.has_ended) continue;
        match.prompt_token_count = static_cast<int>(query.prompt.size());
        match.renewal_age = Duration::zero();
      }
    } else if (!row.has_ended && !leases_.IsReplayed(*row.lease_id)) {
      match.renewal_age = leases_.GetRenewalAge(*row.lease_id);
    }
    if (request.choice_count > 1 && matched_count == prompt_count &&
        std::ssize(query.prompt) > prompt_count) {
      match.tokens = row.tokens;
      match.payload = request.payload;
    }
    matches.push_back(std::move(match));
  }
  return matches;
}

PeriodUsage Store::GetUsage(TenantId tenant_id, const Period& period) const {
  PeriodUsage usage;
  for (const RequestRow& row : requests_) {
    const int64_t time = row.request.created_time;
    if (row.request.tenant_id == tenant_id &&
        time >= period.start_time.value_or(time) &&
        time < period.end_time.value_or(time + 1)) {
      usage += GetBilledUsage(row);
    }
  }
  return usage;
}

PutTenantResult Store::PutTenant(const TenantUpdate& update) {
  PutTenantResult result = tenants_.PutTenant(update);
  for (RequestRow& row : requests_) {
    if (!row.has_ended) budgets_.OpenGrant(row);
  }
  budgets_.UpdateCaps();
  return result;
}

void Store::RunMaintenance(Duration lease_duration) {
  for (RequestRow& row : requests_) {
    if (!row.has_ended && leases_.IsExpired(*row.lease_id, lease_duration))
      EndWithoutOwner(row);
  }
  budgets_.UpdateCaps();
}

}  // namespace moeserve::in_memory
