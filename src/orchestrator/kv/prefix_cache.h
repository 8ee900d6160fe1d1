#ifndef MOESERVE_ORCHESTRATOR_KV_PREFIX_CACHE_H_
#define MOESERVE_ORCHESTRATOR_KV_PREFIX_CACHE_H_

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/clock.h"
#include "model/decoder.h"
#include "orchestrator/kv/kv_page_pool.h"
#include "protocol/session/page_hash.h"

namespace moeserve {

using TenantId = int64_t;

// Keeps the KV pages of recent prompts and outputs in one trie per tenant.
//
// Most pages are never reused, so eviction is segmented LRU: pages that
// had a hit are protected, and outlive those on probation, which get only
// a quarter of the capacity. Not thread-safe.
class PrefixCache {
 public:
  struct Match {
    int token_count = 0;
    // The pages that hold those tokens. If the last one matches only in part,
    // the caller must copy it before appending.
    std::vector<KvPage> pages;
  };

  // The tokens of a path from a root to a leaf.
  struct History {
    TenantId tenant = 0;
    std::vector<TokenId> tokens;
    TimePoint last_use_time;
    int reused_page_count = 0;  // The leading pages that have had a hit.
  };

  // Bounds the memory of traffic without reuse. See
  // journal/design/conversations.md.
  static constexpr double kProbationFraction = 0.25;

  // A page expires this long after its last use.
  static constexpr Duration kPageLifetime = std::chrono::minutes(5);

  explicit PrefixCache(int page_capacity);
  ~PrefixCache();

  // Returns the longest cached prefix of `tokens`.
  Match FindPrefix(TenantId tenant, std::span<const TokenId> tokens,
                   TimePoint now);

  // The same, without counting as a use.
  Match PeekPrefix(TenantId tenant, std::span<const TokenId> tokens) const {
    return MatchPath(tenant, tokens).first;
  }

  // Returns them in the order of their last use.
  std::vector<History> ListHistoriesUsedAfter(TimePoint time) const;

  // Adds the pages of `tokens`, which must never be written again. The last
  // may be partial, unless it is also the first. The first
  // `reused_page_count` have had a hit in another cache.
  void Insert(TenantId tenant, std::span<const TokenId> tokens,
              std::span<const KvPage> pages, TimePoint use_time,
              int reused_page_count = 0);

  // Drops the least valuable page. Returns false if the cache is empty.
  bool EvictPage();

  void EvictPagesUnusedSince(TimePoint time);

  int page_capacity() const { return page_capacity_; }
  int GetPageCount() const { return probation_.size() + protected_.size(); }

  // A hash is reported to gateways while it is retained, as that of each cached
  // page is.
  void RetainPageHash(PageHash hash);
  void ReleasePageHash(PageHash hash);

  std::vector<PageHash> ListPageHashes() const;

  // Returns the changes since the last call, as in wire::RoutingReport.
  std::vector<uint32_t> TakePageChanges();

 private:
  struct Node;
  struct Key {
    // NOLINTNEXTLINE(modernize-use-nullptr): a false positive.
    friend auto operator<=>(const Key&, const Key&) = default;

    int CountCommonTokens(const Key& other) const;
    bool IsPrefixOf(const Key& other) const {
      return CountCommonTokens(other) == CountCommonTokens(*this);
    }

    TenantId tenant;
    std::array<TokenId, kKvPagePositionCount> tokens;
  };
  using Children = std::map<Key, std::unique_ptr<Node>>;
  using LruList = std::list<Node*>;  // Least recently used first.

  static Key MakeKey(TenantId tenant, std::span<const TokenId> tokens);
  // Also returns the last node of the match, or null.
  std::pair<Match, Node*> MatchPath(TenantId tenant,
                                    std::span<const TokenId> tokens) const;
  Node* InsertChild(Node* parent, const Key& key, const KvPage& page,
                    bool is_protected);
  void MarkPathUsed(Node* last_node, TimePoint time);
  LruList& GetList(const Node& node);
  void RemoveSubtree(Node* node);

  const int page_capacity_;
  Children roots_;
  LruList probation_;
  LruList protected_;
  absl::flat_hash_map<PageHash, int> hash_reference_counts_;
  std::vector<uint32_t> page_changes_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_PREFIX_CACHE_H_
