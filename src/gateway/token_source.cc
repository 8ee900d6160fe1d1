#include "gateway/token_source.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// A request that may stop early reserves at most this many output tokens, so
// that a generous max_tokens does not throttle its tenant. See
// journal/design/quota-enforcement.md.
constexpr int kMaxReservedTokenCount = 256;

}  // namespace

TokenSource::TokenSource(RequestContext& context, const Tenant& tenant,
                         const RequestContent& content,
                         std::function<void()> on_change)
    : context_(context),
      calls_per_token_(GetBillingRates(context.config).calls_per_output_token),
      tenant_id_(tenant.id),
      tenant_weight_(tenant.weight),
      content_(content),
      on_change_(std::move(on_change)),
      quota_(std::in_place, context.quotas, tenant.id) {}

int64_t TokenSource::CountPrefillCalls(int cached_token_count) const {
  // The last position belongs to the token that it samples.
  const BillingRates rates =
      GetBillingRates(context_.config, content_.generation);
  return rates.CountCalls(content_.generation.prompt.size() + tokens_.size(),
                          cached_token_count, 1) -
         rates.calls_per_output_token;
}

int64_t TokenSource::EstimateDecodeCalls() const {
  const GenerationRequest& request = content_.generation;
  int64_t token_count =
      request.GetMaxPositionCount() - static_cast<int>(tokens_.size());
  if (!request.ignore_eos) {
    token_count = std::min<int64_t>(
        token_count, request.choice_count * kMaxReservedTokenCount);
  }
  return token_count * calls_per_token_;
}

void TokenSource::ReserveQuota() {
  quota_->SetUnusedCalls(CountPrefillCalls(0) + EstimateDecodeCalls());
  AcquireSlots(content_.generation.choice_count);
}

void TokenSource::AcquireSlots(int slot_count) {
  if (!quota_) quota_.emplace(context_.quotas, tenant_id_);
  quota_->SetSlotCount(slot_count);
}

void TokenSource::UseAdmittedCalls() {
  if (quota_ && admitted_call_count_) quota_->UseCalls(*admitted_call_count_);
  admitted_call_count_.reset();
}

void TokenSource::MarkOwned() {
  UseAdmittedCalls();
  owned_hash_ = HashRequestId(content_.header.id);
  if (quota_) quota_->SetOwnedRequest(owned_hash_);
}

void TokenSource::StartNew(TimePoint arrival_time) {
  tokens_.clear();  // Of a record that was undone.
  sampled_tokens_.clear();
  recorded_token_count_ = 0;
  is_complete_ = false;
  cached_token_count_.reset();
  ReserveQuota();
  last_event_time_ = arrival_time;
  StartGeneration(wire::START_REASON_NEW);
}

void TokenSource::LoadRecordedTokens(std::span<const TokenId> recorded_tokens,
                                     int cached_token_count,
                                     int start_position) {
  Pause();
  failure_ = absl::OkStatus();
  has_ledger_failed_ = false;
  UseAdmittedCalls();
  if (quota_) quota_->SetUnusedCalls(0);
  cached_token_count_ = cached_token_count;
  start_position_ = start_position;
  const GenerationRequest& request = content_.generation;
  ChoiceDecoder decoder(context_.tokenizer, request, content_.options);
  tokens_.clear();
  sampled_tokens_.clear();
  for (const TokenId token : recorded_tokens.first(CountUsableTokens(
           request, recorded_tokens.size(), start_position))) {
    if (decoder.order().is_finished()) break;
    decoder.DecodeToken(token);
    tokens_.push_back(token);
    if (request.has_logprobs()) sampled_tokens_.push_back({.token = token});
  }
  is_complete_ = decoder.order().is_finished();
  recorded_token_count_ = tokens_.size();
}

void TokenSource::StartReplay() {
  Pause();
  ReserveQuota();
  quota_->UseCalls(CountPrefillCalls(0));
  is_replay_charged_ = true;
  Continue();
}

void TokenSource::SetGenerating(bool is_generating) {
  if (std::exchange(is_generating_, is_generating) == is_generating) return;
  context_.metrics.generating_stream_count += is_generating ? 1 : -1;
}

// A resume would otherwise decode all tokens after the last checkpoint again.
void TokenSource::KeepUncommittedTokens() {
  if (generation_ && context_.ledger.IsCommitStalled())
    generation_->KeepTokens();
}

void TokenSource::Pause() {
  KeepUncommittedTokens();
  generation_.reset();
  SetGenerating(false);
}

void TokenSource::Continue() {
  if (generation_ || is_complete_ || !quota_ || !failure_.ok()) return;
  last_event_time_.reset();
  StartGeneration(wire::START_REASON_RECOVERY);
}

void TokenSource::StartGeneration(wire::StartReason reason) {
  SetGenerating(true);
  generation_.emplace(
      context_, content_.options,
      Generation::Task{
          .request_id = content_.header.id,
          .tenant_id = tenant_id_,
          .tenant_weight = tenant_weight_,
          .request = &content_.generation,
          .known_tokens = tokens_,
          .billed_token_count = static_cast<int>(recorded_token_count_),
          .reason = reason,
          .client_token_count = start_position_,
          .is_tenant_flooding =
              context_.quotas.IsFlooding(tenant_id_, Clock::now()),
          .group = group_,
          .publication_time =
              content_.options.stream && reason == wire::START_REASON_NEW
                  ? wire::PUBLICATION_TIME_EVERY_TOKEN
                  : wire::PUBLICATION_TIME_LAST_TOKEN},
      static_cast<ChoiceGenerator::Observer&>(*this));
}

void TokenSource::Release() {
  cached_token_lookup_.reset();
  UseAdmittedCalls();
  quota_.reset();
  KeepUncommittedTokens();
  SetGenerating(false);
  if (is_complete_ || !generation_) return;
  if (const auto time = std::exchange(last_event_time_, std::nullopt)) {
    UpdateLatencyLimits();
    latency_.RecordWait(tokens_.empty(), Clock::now() - *time);
  }
  generation_->Stop();
}

void TokenSource::UpdateLatencyLimits() {
  if (const wire::OrchestratorLoad* load = generation_->GetOrchestratorLoad()) {
    latency_.SetLimits(FromSeconds(load->first_token_limit_seconds()),
                       FromSeconds(load->gap_limit_seconds()));
  }
}

std::optional<RequestVerdict> TokenSource::GetLatencyVerdict() const {
  return latency_.GetVerdict(
      std::max<int>(content_.generation.prompt.size(), group_.token_count));
}

void TokenSource::PublishPrefix(int billed_token_count) {
  if (generation_) generation_->PublishPrefix(billed_token_count);
}

SampledToken TokenSource::GetToken(int position) const {
  if (sampled_tokens_.empty()) return {.token = tokens_[position]};
  return sampled_tokens_[position];
}

void TokenSource::HandleAdmission(int cached_token_count) {
  // The quota counts the work that runs, whatever the bill.
  admitted_call_count_ = CountPrefillCalls(cached_token_count);
  if (cached_token_count > 0)
    quota_->SetUnusedCalls(*admitted_call_count_ + EstimateDecodeCalls());
  if (!CachedTokenLookup::IsNeeded(content_.generation, cached_token_count))
    return HandleCachedTokenCount(cached_token_count);
  cached_token_lookup_.emplace(
      context_, tenant_id_, content_.generation.prompt, cached_token_count,
      std::bind_front(&TokenSource::HandleCachedTokenCount, this));
}

void TokenSource::HandleCachedTokenCount(absl::StatusOr<int> token_count) {
  cached_token_lookup_.reset();
  has_ledger_failed_ = !token_count.ok();
  if (has_ledger_failed_) return HandleGenerationFailure(token_count.status());
  cached_token_count_ = *token_count;
  on_change_();
}

void TokenSource::HandleReplayAdmission(int cached_token_count) {
  if (!std::exchange(is_replay_charged_, false) || !quota_) return;
  quota_->UseCalls(CountPrefillCalls(cached_token_count) -
                   CountPrefillCalls(0));
  quota_->SetUnusedCalls(EstimateDecodeCalls());
}

void TokenSource::HandleTokens(std::span<SampledToken> tokens, bool is_last) {
  GatewayMetrics& metrics = context_.metrics;
  const TimePoint now = Clock::now();
  if (const auto previous_time = std::exchange(last_event_time_, now)) {
    (tokens_.empty() ? metrics.first_token_seconds : metrics.token_gap_seconds)
        .Observe(ToSeconds(now - *previous_time));
    UpdateLatencyLimits();
    latency_.RecordToken(tokens_.empty(), now - *previous_time);
    if (tokens_.empty() &&
        GetLatencyVerdict() == RequestVerdict::kLateFirstToken) {
      ++metrics.late_first_token_count;
    }
  }
  metrics.completion_tokens.Increment();
  if (admitted_call_count_) {
    *admitted_call_count_ += calls_per_token_;
  } else {
    quota_->UseCalls(calls_per_token_);
  }
  if (tokens.empty()) return;
  for (SampledToken& token : tokens) {
    tokens_.push_back(token.token);
    if (content_.generation.has_logprobs())
      sampled_tokens_.push_back(std::move(token));
  }
  is_complete_ = is_last;
  if (is_last) SetGenerating(false);
  if (!cached_token_lookup_) on_change_();
}

void TokenSource::HandleGenerationFailure(const absl::Status& error) {
  failure_ = error;
  cached_token_lookup_.reset();
  Pause();
  on_change_();
}

}  // namespace moeserve
