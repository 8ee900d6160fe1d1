#include "orchestrator/kv/prefix_credits.h"

#include <algorithm>

namespace moeserve {

void PrefixCredits::Add(TenantId tenant, std::span<const TokenId> tokens,
                        TimePoint now) {
  if (tokens.size() < kKvPagePositionCount) return;  // It is never cached.
  // A bill that grows replaces its earlier credit.
  for (auto [entry, end] = credits_.equal_range(tenant); entry != end;) {
    const std::vector<TokenId>& history = entry->second.tokens;
    entry = std::ranges::mismatch(history, tokens).in1 == history.end()
                ? Remove(entry)
                : std::next(entry);
  }
  for (const PageHash hash : ComputeAllPageHashes(tenant, tokens))
    cache_.RetainPageHash(hash);
  credits_.emplace(tenant, Credit{{tokens.begin(), tokens.end()},
                                  now + PrefixCache::kPageLifetime});
}

int PrefixCredits::Take(TenantId tenant, std::span<const TokenId> tokens,
                        int cached_count) {
  const auto [begin, end] = credits_.equal_range(tenant);
  auto best_entry = end;
  int max_count = cached_count;
  for (auto entry = begin; entry != end; ++entry) {
    const std::vector<TokenId>& history = entry->second.tokens;
    const int count =
        std::ranges::mismatch(history, tokens).in1 - history.begin();
    if (count > max_count &&
        count + kKvPagePositionCount > std::ssize(history)) {
      best_entry = entry;
      max_count = count;
    }
  }
  if (best_entry == end) return 0;
  Remove(best_entry);
  return max_count;
}

std::vector<PrefixCache::History> PrefixCredits::ListAddedAfter(
    TimePoint time) const {
  std::vector<PrefixCache::History> histories;
  for (const auto& [tenant, credit] : credits_) {
    const TimePoint add_time = credit.expiry_time - PrefixCache::kPageLifetime;
    if (add_time <= time) continue;
    histories.push_back({.tenant = tenant,
                         .tokens = credit.tokens,
                         .last_use_time = add_time,
                         .is_credit = true});
  }
  return histories;
}

void PrefixCredits::RemoveExpired(TimePoint now) {
  for (auto entry = credits_.begin(); entry != credits_.end();) {
    entry = entry->second.expiry_time <= now ? Remove(entry) : std::next(entry);
  }
}

PrefixCredits::CreditMap::iterator PrefixCredits::Remove(
    CreditMap::iterator entry) {
  for (const PageHash hash :
       ComputeAllPageHashes(entry->first, entry->second.tokens)) {
    cache_.ReleasePageHash(hash);
  }
  return credits_.erase(entry);
}

}  // namespace moeserve
