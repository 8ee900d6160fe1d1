#ifndef MOESERVE_ORCHESTRATOR_KV_PREFIX_CREDITS_H_
#define MOESERVE_ORCHESTRATOR_KV_PREFIX_CREDITS_H_

#include <map>
#include <span>
#include <vector>

#include "orchestrator/kv/prefix_cache.h"

namespace moeserve {

// The histories that were billed only after their pages were freed, as after a
// slow delivery. The next turn computes such a history again, like a replay,
// and is not billed for it. Each credit is used once.
class PrefixCredits {
 public:
  // Gateways see the pages of a credit as those of `cache`.
  explicit PrefixCredits(PrefixCache& cache) : cache_(cache) {}

  void Add(TenantId tenant, std::span<const TokenId> tokens, TimePoint now);

  // Removes a credit that `tokens` match into its last 64 positions, and for
  // over `cached_count` positions. Returns the length of the match, or 0.
  int Take(TenantId tenant, std::span<const TokenId> tokens, int cached_count);

  std::vector<PrefixCache::History> ListAddedAfter(TimePoint time) const;

  void RemoveExpired(TimePoint now);

 private:
  struct Credit {
    std::vector<TokenId> tokens;
    TimePoint expiry_time;
  };
  using CreditMap = std::multimap<TenantId, Credit>;

  CreditMap::iterator Remove(CreditMap::iterator entry);

  PrefixCache& cache_;
  CreditMap credits_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_PREFIX_CREDITS_H_
