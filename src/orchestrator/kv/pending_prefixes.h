#ifndef MOESERVE_ORCHESTRATOR_KV_PENDING_PREFIXES_H_
#define MOESERVE_ORCHESTRATOR_KV_PENDING_PREFIXES_H_

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "orchestrator/execution/sequence.h"

namespace moeserve {

// The positions that a client may have seen, and that enter the prefix cache
// once the ledger has billed them. The client's next request can arrive before
// that. So their pages are reported as cached, and that request waits for them.
class PendingPrefixes {
 public:
  // About one commit. After it, the request computes the positions again, which
  // does not change its bill.
  static constexpr Duration kWaitTimeout = std::chrono::milliseconds(200);
  // For a prompt that extends the whole prompt of the pending positions. Its
  // gateway waits for the same commit, or bills by the hit if it is of 0.8.0.
  static constexpr Duration kNextTurnWaitTimeout = std::chrono::seconds(2);

  explicit PendingPrefixes(PrefixCache& cache) : cache_(cache) {}

  // Makes the first `position_count` positions of `sequence` pending.
  void Add(const std::shared_ptr<Sequence>& sequence, size_t position_count);
  void RecordPublication(const Sequence& sequence, size_t position_count);

  // Reports the hash of all current tokens of `sequence` until it is destroyed.
  // Only a next turn matches this marker, which leads it to the later pages
  // before they are reported. Requires at least one page of tokens.
  void AddMarker(const std::shared_ptr<Sequence>& sequence, TimePoint now);
  std::optional<TimePoint> FindMarkerTime(const Sequence& sequence) const;

  // Returns whether pending positions would raise the `cached_count` of the
  // reusable tokens of a `prompt`, and `wait_time` is below the timeout.
  bool ShouldWait(TenantId tenant, std::span<const TokenId> prompt,
                  int cached_count, Duration wait_time) const;
  bool ShouldWait(const Sequence& waiting, TimePoint now) const {
    if (waiting.IsScoringPrompt()) return false;
    const std::span<const TokenId> prompt = waiting.request.generation.prompt;
    return ShouldWait(waiting.request.tenant, prompt.first(prompt.size() - 1),
                      waiting.cached_token_count, now - waiting.arrival_time);
  }

  void RemoveDestroyedSequences();

 private:
  struct Marker {
    PageHash hash;  // Retained in `cache_`.
    TimePoint time;
  };

  struct Entry {
    std::weak_ptr<Sequence> sequence;  // Keeps the key from being reused.
    size_t position_count = 0;
    size_t published_count = 0;
    std::vector<PageHash> page_hashes;  // Retained in `cache_`.
    std::optional<Marker> marker;
  };

  void SetPageHashes(Entry& entry, std::vector<PageHash> page_hashes);

  PrefixCache& cache_;
  std::map<std::pair<TenantId, const Sequence*>, Entry> entries_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_PENDING_PREFIXES_H_
