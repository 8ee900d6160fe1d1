#include "gateway/session_client/orchestrator_view.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

// An expert with less than one call in this many rows of a cohort costs a whole
// weight read for each call, however rare it is.
constexpr float kCohortRowCount = 64;

ExpertSignature ComputeSurprisals(ExpertSignature fractions) {
  const float min_fraction =
      1 / (kCohortRowCount * kPresetExpertsPerToken * kSignatureLayerCount);
  for (float& value : fractions) value = -std::log(value + min_fraction);
  return fractions;
}

}  // namespace

void OrchestratorView::ApplyEvents(const wire::SessionEvents& events,
                                   int own_session_count) {
  received_session_id_ =
      std::max(received_session_id_, events.received_session_id());
  if (events.has_routing()) ApplyReport(events.routing());
  if (!events.has_load()) return;
  load_ = events.load();
  has_load_ = true;
  while (!unreported_starts_.empty() &&
         unreported_starts_.front().session_id <= received_session_id_) {
    unreported_token_count_ -= unreported_starts_.front().uncached_token_count;
    unreported_position_count_ -= unreported_starts_.front().position_count;
    unreported_starts_.pop_front();
  }
  foreign_session_count_ =
      std::max(0, load_.session_count() - own_session_count);
}

void OrchestratorView::ApplyReport(const wire::RoutingReport& report) {
  has_routing_reports_ = true;
  for (const uint32_t change : report.page_changes()) {
    if ((change & kPageRemovedBit) != 0) {
      cached_pages_.erase(change & ~kPageRemovedBit);
    } else {
      cached_pages_.insert(change);
    }
  }
  if (report.expert_profile().empty()) return;
  surprisals_ = ComputeSurprisals(DecodeSignature(report.expert_profile()));
}

void OrchestratorView::RecordStart(uint64_t session_id,
                                   const RoutingRequest& request) {
  const int token_count = request.token_count - CountCachedTokens(request);
  unreported_starts_.push_back({session_id, token_count, request.token_count});
  unreported_token_count_ += token_count;
  unreported_position_count_ += request.token_count;
}

bool OrchestratorView::LacksMemory(int position_count) const {
  return load_.has_free_position_count() &&
         load_.free_position_count() <
             unreported_position_count_ + position_count;
}

// A cache that has a page also has the pages before it.
int OrchestratorView::CountCachedTokens(const RoutingRequest& request) const {
  const auto is_cached = [this](PageHash hash) {
    return cached_pages_.contains(hash);
  };
  // Most orchestrators lack the first page, and each lookup is a cache miss.
  if (request.page_hashes.empty() || !is_cached(request.page_hashes[0]))
    return 0;
  const auto first_missing =
      std::ranges::partition_point(request.page_hashes, is_cached);
  const int token_count =
      kHashedPageTokenCount * (first_missing - request.page_hashes.begin());
  // The last prompt token is always computed.
  int length = std::min<int>(kHashedPageTokenCount,
                             std::ssize(request.prompt) - token_count);
  while (--length > 0) {
    if (cached_pages_.contains(ComputePartialPageHash(
            first_missing[-1], request.prompt.subspan(token_count, length)))) {
      return token_count + length;
    }
  }
  return token_count;
}

OrchestratorCandidate OrchestratorView::MakeCandidate(
    const RoutingRequest& request, int own_session_count) const {
  const double seconds_per_token = load_.prefill_seconds_per_token();
  OrchestratorCandidate candidate{
      .thread_count = std::max(1, load_.thread_count()),
      .session_count = foreign_session_count_ + own_session_count,
      .own_session_count = own_session_count,
      .session_capacity = load_.session_capacity(),
      .min_gap_fraction = load_.min_gap_fraction(),
      .prefill_delay_seconds = load_.prefill_delay_seconds() +
                               unreported_token_count_ * seconds_per_token,
      .prefill_seconds_per_token = seconds_per_token,
      .is_full = load_.is_full(),
      .full_fraction = load_.full_fraction(),
      .lacks_memory = LacksMemory(request.token_count),
      .cached_token_count = CountCachedTokens(request)};
  if (request.signature && surprisals_) {
    candidate.expert_cross_entropy =
        ComputeDotProduct(*request.signature, *surprisals_);
  }
  return candidate;
}

}  // namespace moeserve
