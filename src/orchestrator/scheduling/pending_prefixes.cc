#include "orchestrator/scheduling/pending_prefixes.h"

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
  SetPageHashes(entry,
                ComputePageHashes(
                    tenant, std::span(sequence->tokens).first(position_count)));
}

void PendingPrefixes::RecordPublication(const Sequence& sequence,
                                        size_t position_count) {
  const auto item = entries_.find({sequence.request.tenant, &sequence});
  if (item == entries_.end()) return;
  Entry& entry = item->second;
  if (position_count <= entry.published_count) return;
  entry.published_count = position_count;
  entry.wait_deadline.reset();
  if (position_count >= entry.position_count) SetPageHashes(entry, {});
}

bool PendingPrefixes::ShouldWait(const Sequence& waiting, TimePoint now) {
  if (now >= waiting.arrival_time + kWaitTimeout) return false;
  const TenantId tenant = waiting.request.tenant;
  // The last prompt token is always computed.
  const auto prompt =
      std::span(waiting.tokens).first(waiting.tokens.size() - 1);
  bool should_wait = false;
  for (auto item = entries_.lower_bound({tenant, nullptr});
       item != entries_.end() && item->first.first == tenant; ++item) {
    Entry& entry = item->second;
    if (entry.published_count >= entry.position_count) continue;
    const std::shared_ptr<Sequence> sequence = entry.sequence.lock();
    if (!sequence || sequence->is_released) continue;
    const auto tokens = std::span(sequence->tokens).first(entry.position_count);
    size_t match_count =
        std::ranges::mismatch(prompt, tokens).in1 - prompt.begin();
    // A repeat of a stream's prompt does not wait for its next checkpoint.
    if (!sequence->is_stopped()) {
      match_count -= match_count % kKvPagePositionCount;
    }
    if (match_count <=
        std::max<size_t>(entry.published_count, waiting.cached_token_count)) {
      continue;
    }
    if (!entry.wait_deadline) entry.wait_deadline = now + kWaitTimeout;
    should_wait |= now < *entry.wait_deadline;
  }
  return should_wait;
}

void PendingPrefixes::RemoveDestroyedSequences() {
  for (auto& [key, entry] : entries_) {
    if (entry.sequence.expired()) SetPageHashes(entry, {});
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
