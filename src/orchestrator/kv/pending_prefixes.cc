#include "orchestrator/kv/pending_prefixes.h"

#include <algorithm>
#include <utility>

namespace moeserve {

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
  if (prompt.size() < kKvPagePositionCount || wait_time >= kNextTurnWaitTimeout)
    return false;
  for (auto item = entries_.lower_bound({tenant, nullptr});
       item != entries_.end() && item->first.first == tenant; ++item) {
    const Entry& entry = item->second;
    if (entry.published_count >= entry.position_count) continue;
    const std::shared_ptr<Sequence> sequence = entry.sequence.lock();
    if (!sequence || sequence->is_released()) continue;
    const auto tokens = std::span(sequence->tokens).first(entry.position_count);
    size_t match_count =
        std::ranges::mismatch(prompt, tokens).in1 - prompt.begin();
    const size_t previous_size = sequence->request.generation.prompt.size();
    const bool is_next_turn =
        prompt.size() > previous_size &&
        std::ranges::equal(prompt.first(previous_size),
                           sequence->request.generation.prompt);
    if (!is_next_turn && wait_time >= kWaitTimeout) continue;
    // A repeat of a stream's prompt does not wait for its next checkpoint.
    if (!sequence->is_stopped()) {
      match_count -= match_count % kKvPagePositionCount;
    }
    match_count = std::min(
        match_count, size_t{kKvPagePositionCount} * cache_.page_capacity());
    if (match_count > std::max<size_t>(entry.published_count, cached_count))
      return true;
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
