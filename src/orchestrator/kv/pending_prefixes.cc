#include "orchestrator/kv/pending_prefixes.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// `match_count` tokens of `prompt` equal those of `previous`. In text, the end
// of a prompt can merge with its answer, whose further tokens then follow.
bool IsNextTurn(std::span<const TokenId> prompt, size_t match_count,
                const Sequence& previous) {
  constexpr size_t kMaxMergedTokenCount = 4;
  const size_t previous_size = previous.request.generation.prompt.size();
  if (match_count >= previous_size) return true;
  if (match_count + kMaxMergedTokenCount < previous_size) return false;
  const auto take_first_tokens = [](std::span<const TokenId> tokens) {
    constexpr size_t kComparedTokenCount = 8;
    return tokens.first(std::min(tokens.size(), kComparedTokenCount));
  };
  const auto rest = take_first_tokens(prompt.subspan(match_count));
  const auto output =
      take_first_tokens(std::span(previous.tokens).subspan(previous_size));
  // A single common token can be a coincidence.
  constexpr size_t kMaxShortOutputSize = 4;
  return std::ranges::count_if(rest, [output](TokenId token) {
           return std::ranges::find(output, token) != output.end();
         }) >= (output.size() > kMaxShortOutputSize ? 2 : 1);
}

}  // namespace

void PendingPrefixes::Add(const std::shared_ptr<Sequence>& sequence,
                          size_t position_count) {
  if (position_count < kKvPagePositionCount) return;  // It is never cached.
  const TenantId tenant = sequence->request.tenant;
  Entry& entry = entries_[{tenant, sequence.get()}];
  if (position_count <= entry.position_count) return;
  entry.sequence = sequence;
  entry.position_count = position_count;
  const auto tokens = std::span(sequence->tokens).first(position_count);
  // The partial page of a running stream changes with each token.
  SetPageHashes(entry, sequence->is_stopped()
                           ? ComputeAllPageHashes(tenant, tokens)
                           : ComputePageHashes(tenant, tokens));
}

void PendingPrefixes::RecordPublication(const Sequence& sequence,
                                        size_t position_count) {
  const auto item = entries_.find({sequence.request.tenant, &sequence});
  if (item == entries_.end()) return;
  Entry& entry = item->second;
  if (position_count <= entry.published_count) return;
  entry.published_count = position_count;
  if (position_count >= entry.position_count) SetPageHashes(entry, {});
}

void PendingPrefixes::AddMarker(const std::shared_ptr<Sequence>& sequence,
                                TimePoint now) {
  const TenantId tenant = sequence->request.tenant;
  Entry& entry = entries_[{tenant, sequence.get()}];
  if (entry.marker) return;
  entry.sequence = sequence;
  entry.marker = {ComputeAllPageHashes(tenant, sequence->tokens).back(), now};
  cache_.RetainPageHash(entry.marker->hash);
}

std::optional<TimePoint> PendingPrefixes::FindMarkerTime(
    const Sequence& sequence) const {
  const auto item = entries_.find({sequence.request.tenant, &sequence});
  if (item == entries_.end()) return std::nullopt;
  const std::optional<Marker>& marker = item->second.marker;
  return marker ? std::optional(marker->time) : std::nullopt;
}

bool PendingPrefixes::ShouldWait(TenantId tenant,
                                 std::span<const TokenId> prompt,
                                 int cached_count, Duration wait_time) const {
  // A shorter prompt cannot contain a history that is cached.
  if (prompt.size() < kKvPagePositionCount) return false;
  for (auto item = entries_.lower_bound({tenant, nullptr});
       item != entries_.end() && item->first.first == tenant; ++item) {
    const Entry& entry = item->second;
    if (entry.published_count >= entry.position_count) continue;
    const std::shared_ptr<Sequence> sequence = entry.sequence.lock();
    if (!sequence || sequence->is_released()) continue;
    const auto tokens = std::span(sequence->tokens).first(entry.position_count);
    size_t match_count =
        std::ranges::mismatch(prompt, tokens).in1 - prompt.begin();
    const Duration timeout = IsNextTurn(prompt, match_count, *sequence)
                                 ? kWaitTimeout
                                 : kSharedPrefixWaitTimeout;
    // A repeat of a stream's prompt does not wait for its next checkpoint.
    if (!sequence->is_stopped()) {
      match_count -= match_count % kKvPagePositionCount;
    }
    match_count = std::min(
        match_count, size_t{kKvPagePositionCount} * cache_.page_capacity());
    if (match_count <= std::max<size_t>(entry.published_count, cached_count)) {
      continue;
    }
    if (wait_time < timeout) return true;
  }
  return false;
}

void PendingPrefixes::RemoveDestroyedSequences() {
  for (auto& [key, entry] : entries_) {
    if (!entry.sequence.expired()) continue;
    SetPageHashes(entry, {});
    if (entry.marker) cache_.ReleasePageHash(entry.marker->hash);
  }
  std::erase_if(entries_, [](const auto& item) {
    return item.second.sequence.expired();
  });
}

void PendingPrefixes::SetPageHashes(Entry& entry,
                                    std::vector<PageHash> page_hashes) {
  for (const PageHash hash : page_hashes) cache_.RetainPageHash(hash);
  for (const PageHash hash : entry.page_hashes) cache_.ReleasePageHash(hash);
  entry.page_hashes = std::move(page_hashes);
}

}  // namespace moeserve
