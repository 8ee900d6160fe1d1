#include "bench/request_simulation/ledger_checker.h"

#include <algorithm>

namespace moeserve::request_simulation {
namespace {

using in_memory::RequestRow;

bool IsRowOfPrompt(const RequestRow& row, const RequestHistory& request,
                   int prompt_index) {
  if (request.plan.omits_seed)
    return row.request.idempotency_key == std::to_string(request.seed);
  return row.request.seed == request.seed &&
         row.request.prompt_token_count ==
             request.plan.first_prompt_token_count + prompt_index;
}

}  // namespace

const RequestRow* FindRow(const in_memory::Store& store,
                          const RequestHistory& request, int prompt_index) {
  for (const RequestRow& row : store.requests()) {
    if (IsRowOfPrompt(row, request, prompt_index)) return &row;
  }
  return nullptr;
}

void LedgerChecker::CheckRows() {
  for (const RequestHistory& request : history_.requests) {
    RecordBodyGrant(request);
    for (int index = 0; index < request.plan.prompt_count; ++index)
      CheckPrompt(request, index);
  }
}

void LedgerChecker::CheckPrompt(const RequestHistory& request,
                                int prompt_index) {
  const PromptHistory& prompt = request.prompts[prompt_index];
  const RequestRow* row = nullptr;
  for (const RequestRow& candidate : store_.requests()) {
    if (!IsRowOfPrompt(candidate, request, prompt_index)) continue;
    environment_.Require(row == nullptr, "duplicate_request", "{} has two rows",
                         prompt.name);
    row = &candidate;
  }
  KnownRow& known = known_rows_[&prompt];
  if (!known.id.empty() && (row == nullptr || row->request.id != known.id)) {
    environment_.Trace("ledger {} is undone", prompt.name);
    environment_.Count("ledger: undone accept");
    environment_.Require(prompt.accepted_id != known.id, "lost_request",
                         "{} was accepted, and has no row", prompt.name);
    known = {};
  }
  if (row == nullptr) return;
  if (known.id.empty()) known.id = row->request.id;
  const RowState state{row->status, row->epoch, row->is_cancel_requested,
                       row->CountRecordedTokens(),
                       row->billed_token_count.value_or(0)};
  if (state != known.state)
    CheckChange(prompt, *row, std::exchange(known.state, state), state);
}

void LedgerChecker::CheckChange(const PromptHistory& prompt,
                                const RequestRow& row, const RowState& previous,
                                const RowState& state) {
  const std::string status =
      fmt::format("{}{}{}", GetStatusName(row.status),
                  row.error.code.empty() ? "" : " ", row.error.code);
  environment_.Trace(
      "ledger {} {}{} epoch={} recorded={} billed={}", prompt.name, status,
      state.is_cancel_requested ? " cancel_requested" : "", state.epoch,
      state.recorded_token_count, state.billed_token_count);
  if (previous.epoch == 0) {
    environment_.Count("ledger: accept");
  } else if (state.status == RequestStatus::kRunning &&
             state.epoch > previous.epoch) {
    environment_.Count(fmt::format("ledger: takeover of a {} request",
                                   GetStatusName(previous.status)));
  } else if (state.status != previous.status) {
    environment_.Count("ledger: " + status);
  }
  if (state.recorded_token_count >
      std::max<int>(previous.recorded_token_count, row.tokens.size())) {
    environment_.Count("ledger: tokens from a spool");
  }
  environment_.Require(
      state.recorded_token_count <= prompt.received_token_count, "overbilled",
      "{} has {} recorded tokens; its client has received {}", prompt.name,
      state.recorded_token_count, prompt.received_token_count);
  environment_.Require(
      std::ranges::mismatch(row.tokens, prompt.expected.tokens).in1 ==
          row.tokens.end(),
      "wrong_token", "{} has a wrong token in the ledger", prompt.name);
  environment_.Require(row.request.rates == prompt.expected.rates, "wrong_bill",
                       "{} has wrong rates", prompt.name);
  const int64_t call_count = row.CountCalls(state.billed_token_count);
  environment_.Require(
      call_count == prompt.final_call_count.value_or(call_count),
      "final_usage_changed", "{} has {} billed calls after a final usage of {}",
      prompt.name, call_count, prompt.final_call_count.value_or(0));
  const bool was_final = previous.status == RequestStatus::kCompleted ||
                         previous.status == RequestStatus::kCancelled;
  environment_.Require(!was_final || state.status == previous.status,
                       "outcome_changed", "{} was {}, and is {}", prompt.name,
                       GetStatusName(previous.status), status);
  environment_.Require(
      state.status == RequestStatus::kCompleted
          ? state.billed_token_count == std::ssize(prompt.expected.tokens)
          : state.status != RequestStatus::kCancelled || prompt.is_cancel_sent,
      "wrong_status", "{} is {} with {} of {} tokens; is_cancel_sent is {}",
      prompt.name, status, state.billed_token_count,
      prompt.expected.tokens.size(), prompt.is_cancel_sent);
  if (row.posted_calls.size() > 1)
    environment_.Count("ledger: bill in two months");
  CheckCap(row.request.tenant_id);
}

void LedgerChecker::CheckCap(TenantId tenant_id) {
  const TenantHistory& tenant = history_.tenants[tenant_id - 1];
  const int64_t cap =
      tenant.calls_at_lowered_cap ? tenant.min_cap : tenant.max_cap;
  std::map<int64_t, int64_t> calls_by_month;
  for (const RequestRow& row : store_.requests()) {
    if (row.request.tenant_id != tenant_id) continue;
    for (const auto& [month_start, call_count] : row.posted_calls) {
      calls_by_month[month_start] += call_count;
    }
  }
  const int64_t delivery_calls = CountLargestDelivery(tenant_id);
  for (const auto& [month_start, call_count] : calls_by_month) {
    environment_.Require(call_count < cap + delivery_calls ||
                             call_count <= tenant.calls_at_lowered_cap,
                         "cap_exceeded",
                         "tenant-{} is billed {} calls in a month; its cap is "
                         "{}, and its largest delivery has {}",
                         tenant_id, call_count, cap, delivery_calls);
  }
}

// Resumes can use the grant of a body that was never sent.
void LedgerChecker::RecordBodyGrant(const RequestHistory& request) {
  int64_t& largest_count = largest_body_grants_[request.plan.tenant_id];
  if (request.plan.is_stream) return;
  int64_t call_count = 0;
  for (int index = 0; index < request.plan.prompt_count; ++index) {
    const RequestRow* row = FindRow(store_, request, index);
    if (row == nullptr || !row->grants.contains(row->epoch)) continue;
    const int token_count = request.prompts[index].expected.tokens.size();
    if (row->grants.at(row->epoch).token_count >= token_count)
      call_count += row->CountCalls(token_count);
  }
  largest_count = std::max(largest_count, call_count);
}

// A delivery is a stream's token, the first with its prompt, or a whole body.
int64_t LedgerChecker::CountLargestDelivery(TenantId tenant_id) const {
  int64_t largest_count = largest_body_grants_.at(tenant_id);
  for (const RequestRow& row : store_.requests()) {
    if (row.request.tenant_id == tenant_id && row.CountRecordedTokens() > 0)
      largest_count = std::max(largest_count, row.CountCalls(1));
  }
  for (const Attempt& attempt : history_.attempts) {
    if (attempt.request->plan.tenant_id == tenant_id)
      largest_count = std::max(largest_count, attempt.body_call_count);
  }
  return largest_count;
}

void LedgerChecker::CheckPublication(uint64_t seed, int prompt_token_count,
                                     int token_count) {
  const RequestHistory& request = history_.requests[seed / kSeedStep];
  const int index = prompt_token_count - request.plan.first_prompt_token_count;
  const RequestRow* row = FindRow(store_, request, index);
  const int recorded_count = std::ranges::count(
      std::span(request.prompts[index].expected.positions)
          .first(row == nullptr ? 0 : row->CountRecordedTokens()),
      seed % kSeedStep, &ExpectedOutput::Position::choice_index);
  environment_.Count("orchestrator: published prefix");
  environment_.Require(token_count <= recorded_count, "unbilled_prefix",
                       "{} tokens of {} are published; {} are recorded",
                       token_count, request.prompts[index].name,
                       recorded_count);
}

void LedgerChecker::CheckFinalBills() {
  for (const Attempt& attempt : history_.attempts)
    CheckAcknowledgedTokens(attempt);
  for (const RequestHistory& request : history_.requests)
    CheckRefusals(request);
}

void LedgerChecker::CheckAcknowledgedTokens(const Attempt& attempt) {
  const std::optional<TimePoint> evidence_time =
      attempt.gateway->GetEvidenceTime(*attempt.connection, attempt.send_time);
  if (!evidence_time) return;
  const uint64_t offset =
      attempt.connection->GetAcknowledgedOffset(*evidence_time);
  for (const WrittenToken& token : attempt.tokens) {
    if (token.max_offset > offset) break;
    const RequestRow* row =
        FindRow(store_, *attempt.request, token.prompt_index);
    const int billed_count =
        row == nullptr ? 0 : row->billed_token_count.value_or(0);
    environment_.Require(
        token.position < billed_count, "underbilled",
        "{} has acknowledged position {} of {}, which has {} billed tokens",
        attempt.name, token.position,
        attempt.request->prompts[token.prompt_index].name, billed_count);
  }
}

// An undo is lost with its spool, and a resume or a cancel can precede it.
void LedgerChecker::CheckRefusals(const RequestHistory& request) {
  if (request.has_used_listing) return;
  for (const Attempt& attempt : history_.attempts) {
    if (attempt.request == &request &&
        (!attempt.is_fully_read || attempt.http_status == 200 ||
         !attempt.request_id.empty() || attempt.gateway->has_lost_disk())) {
      return;
    }
  }
  for (int index = 0; index < request.plan.prompt_count; ++index) {
    environment_.Require(
        FindRow(store_, request, index) == nullptr, "refused_but_recorded",
        "{} was refused, and has a row", request.prompts[index].name);
  }
}

}  // namespace moeserve::request_simulation
